/** Arguments that the compiler would refuse, as a JavaScript caller may pass them. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type ClientOptions } from "logkv";
import { parseEndpoint } from "#internal/config.js";
import { ScriptedNode } from "./scripted-node.js";

class CustomMap {
  *[Symbol.iterator]() {
    yield ["ifTxid", 0];
  }
}

class Accessors {
  get ifTxid() {
    return 0;
  }
}

const INVALID_CALLS: [RegExp, (client: Client) => Promise<unknown>][] = [
  [/key is undefined/, (client) => client.get(undefined as never)],
  [/unpaired surrogates/, (client) => client.get("\ud800")],
  [/unpaired surrogates/, (client) => client.put("key", "\ud800")],
  [/asOf is NaN/, (client) => client.get("key", { asOf: Number.NaN })],
  [/asOf is Invalid Date/, (client) => client.get("key", { asOf: new Date("noon") })],
  [/options is 5/, (client) => client.get("key", 5 as never)],
  [/options is 1970/, (client) => client.get("key", new Date(0) as never)],
  [/options is Map/, (client) => client.put("key", "", new Map([["ifTxid", 0]]) as never)],
  [/options is Promise/, (client) => client.delete("key", Promise.resolve({}) as never)],
  [/options is \[\]/, (client) => client.listTokens([] as never)],
  [/options is CustomMap/, (client) => client.put("key", "", new CustomMap() as never)],
  [/transaction is Promise/, (client) => client.transact(Promise.resolve({}) as never)],
  [
    /conditions is CustomMap/,
    (client) => client.transact({ conditions: new CustomMap() as never }),
  ],
  [
    /conditions is Accessors/,
    (client) => client.transact({ conditions: new Accessors() as never }),
  ],
  [/signal is 0/, (client) => client.get("key", { signal: 0 as never })],
  [
    /signal is AbortController/,
    (client) => client.watch({ signal: new AbortController() as never }),
  ],
  [/value has type object/, (client) => client.put("key", {} as never)],
  [/options has "if_txid"/, (client) => client.put("key", "", { if_txid: 1 } as never)],
  [/ifTxid is null/, (client) => client.put("key", "", { ifTxid: null as never })],
  [/ifTxid is undefined/, (client) => client.put("key", "", { ifTxid: undefined })],
  [/ifTxid is undefined/, (client) => client.delete("key", { ifTxid: undefined })],
  [/ttlMs is NaN/, (client) => client.put("key", "", { ttlMs: Number.NaN })],
  [/ttlMs is 0/, (client) => client.put("key", "", { ttlMs: 0 })],
  [/ttlMs is 1970/, (client) => client.put("key", "", { ttlMs: new Date(0) as never })],
  [/requestId is 'id'/, (client) => client.put("key", "", { requestId: "id" })],
  [/delta is 0.5/, (client) => client.add("key", 0.5)],
  [/min is 9223372036854775808n/, (client) => client.add("key", 1, { min: 2n ** 63n })],
  [/deletes is 'key'/, (client) => client.transact({ deletes: "key" })],
  [/puts is \[/, (client) => client.transact({ puts: [["key", ""]] as never })],
  [
    /txid of "a" is undefined/,
    (client) => client.transact({ conditions: { a: undefined as never } }),
  ],
  [/a key of ttlMs is 'b'/, (client) => client.transact({ puts: { a: "" }, ttlMs: { b: 1 } })],
  [/keys is 'key'/, (client) => client.getMany("key")],
  [/pageSize is 0/, (client) => client.scan("", { pageSize: 0 })],
  [/prefix is \{/, (client) => client.scan({ prefix: "a" } as never)],
  [/options is 'users\/'/, (client) => client.watch("users/" as never)],
  [/together with key/, (client) => client.watch({ prefix: "a", key: "b" })],
  [/limits is \{\}/, (client) => client.setTenantLimits({})],
  [/tokenId is 5/, (client) => client.listTokens({ tokenId: 5 as never })],
  [/scope is 'all'/, (client) => client.createToken("all" as never)],
  [
    /destroyHistory is 'false'/,
    (client) => client.deleteTenant({ destroyHistory: "false" as never }),
  ],
];

const INVALID_OPTIONS: [RegExp, ClientOptions][] = [
  [/endpoint is \[\]/, { endpoint: [] }],
  [/token is empty or has/, { token: "first\nsecond" }],
  [/timeoutMs is 0/, { timeoutMs: 0 }],
  [/zone is 'a,b'/, { zone: "a,b" }],
  [/has no valid PEM certificate/, { caCertificate: import.meta.filename }],
  [/options has "timeout"/, { timeout: 5 } as never],
];

test("an invalid argument is named, and nothing is sent", async (t) => {
  const node = await ScriptedNode.start(t);
  const client = node.createClient();
  for (const [message, sendCall] of INVALID_CALLS) {
    await assert.rejects(sendCall(client), { name: "TypeError", message });
  }
  assert.equal(node.requests.length, 0);
});

test("options may be an instance of a class", async (t) => {
  const node = await ScriptedNode.start(t);
  await node.createClient().put("key", "", new Accessors());
  assert.deepEqual(node.requests[0]?.transact?.conditions, [
    { key: "key", txid: 0, prefix: undefined, unchangedSince: undefined },
  ]);
});

test("a read's timeout must be a number", async (t) => {
  const node = await ScriptedNode.start(t);
  node.createResponse = () => ({ scan: {} });
  const scan = await node.createClient().scan();
  await assert.rejects(scan.readBatch({ timeoutMs: null as never }), /timeoutMs is null/);
});

test("an invalid setting is named", () => {
  for (const [message, options] of INVALID_OPTIONS) {
    const defaults = { endpoint: "127.0.0.1:1", token: "token", tenant: "acme" };
    assert.throws(() => new Client({ ...defaults, ...options }), { name: "TypeError", message });
  }
});

test("the spellings of an endpoint are equal, and only loopback may omit the scheme", () => {
  assert.equal(parseEndpoint(" HTTPS://Node/\r\n"), "https://node:443");
  assert.equal(parseEndpoint("[::1]:7480"), "http://[::1]:7480");
  assert.equal(parseEndpoint("localhost:80"), "http://localhost:80");
  for (const text of ["", "node:7480", "ftp://node", "http://node/path", "http://user@node"]) {
    assert.equal(parseEndpoint(text), undefined);
  }
});
