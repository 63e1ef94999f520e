# Writes behind proxies

nginx repeats a PUT whose node dies. Each node generated its own request ID, so the write committed twice.

| Option | Result |
|---|---|
| Derive the ID from the content | Rejected. Two intended writes of one value would become one |
| Always require an ID | Rejected. The first `curl` beside `logkv up` would need a UUIDv7 |
| Require it beyond loopback, or with a proxy's header | Not enough: a default nginx adds no header |
| Also when HTTP/1.0 or HTTP/2 names another host | Chosen. nginx sends the name of its upstream group |

At first, HTTP/1.1 with another host counted as direct, because small scripts send any `Host`. A test that killed the node then committed a PUT twice through an nginx with
`proxy_http_version 1.1`, and through one with `Host $host`. HTTP libraries derive `Host` from the URL, and send `User-Agent` or `Accept-Encoding`, which nginx passes on. With one of
those, another host or a missing port now counts. A local proxy that names the node's own address, and adds nothing, cannot be told from a client.

Limits, retention and revocations set a value, and a token is not stored, so their repeats are harmless. A repeated handoff would end a second epoch,
so it names the epoch. A request ID would have needed a stored record.

nginx's `client_max_body_size` covers a whole pipeline. Reopening the stream below 1 MiB would fit a constant to one proxy and still fail on a large value,
so the Rust client names the setting instead.
