# WA6: a value that is not sent is billed

Status: fixed, except for an answer that its client abandons in transit

**Found by** an independent model test of the usage.

**Symptom.** A 304, a 412 and a HEAD were billed the whole value. `logkv scan` of 50 keys was billed 38 reads.

**Cause.** The node counted a read before the HTTP handler had decided on the response. The command read the keys first and then the values, in ranges that start with one row.

**Fix.** The HTTP server counts an answer last, once it has admitted the response: nothing for an error, and no bytes for a 304 or for a HEAD of any read. `scan` and `export` start with a plain page,
and use concurrent ranges only for what follows it.

**Cost.** Two small allocations for each HTTP read, whose time was not measured.

**Repeated reads.** The libraries send a read to a second node only after they have left the first, or cancel the slower attempt. With 100 gets during each of four pauses of a node, three of which made the Python client leave it,
release 0.4 billed 401 of 401 calls. A read counts twice if a node sends its answer and the client leaves before that arrives. No node can tell this from a delivered answer: a flag on the repeat, or a missing acknowledgement,
would let a tenant make any read free. Matching the attempts by an ID needs a cluster-wide record of every read, and was not built.

**Why no server can bill exactly the answers that arrive.** Take a client behind a proxy, and two runs.

1. The node answers a get, and the proxy takes the answer and loses it. The client repeats the get, and receives that answer. The exact bill is 1.
2. The proxy delivers the first answer. The client sends the same bytes at the same time as in the first run, and receives the second answer too. The exact bill is 2.

Every server and the bucket receive the same bytes at the same times in both runs, TCP's acknowledgements included, so they compute the same bill, which is wrong in one. That holds for any protocol: in the second run the client sends whatever ID,
flag or acknowledgement it sends in the first. With plain HTTP it need not even cheat, since a poll and a repeat are the same request. So the choice is between billing each answer that is sent, and answers that a tenant can have for nothing.
A read ID would make the second choice for clients that send one. The proof does not exclude that, but it needs a cluster-wide record of every read, and is another price list.

**Tests.** `test_response_without_the_value_is_billed_no_bytes` and `test_scan_command_of_one_page_is_billed_one_read` in `tests/python/test_usage.py`.
`test_read_whose_first_answer_is_lost_is_billed_once` in `tests/known_issues` is an expected failure.

## The attempt with read IDs

An independent model review proposed a read ID that is billed once, with a bound on its repeats and its age. A prototype was built and not kept. The Python client gave each pipelined read a random ID of 40 bits, and kept it in every attempt. The node stored the ID of each local answer in a direct-mapped table of 8 MiB, with one load and one store,
and did not bill the first repeat of an ID that it found there. Three times in each run, a proxy dropped one direction of every open connection while 100 gets were sent. One run each, on the running programs:

| Case | Answers received | Billed without IDs | Billed with IDs |
|---|---|---|---|
| Answers are lost, and the client knows one node | 600 | 900 | 600 |
| Answers are lost, and it knows two | 600 | 1,100 | 900 |
| Requests are lost, and it knows two | 600 | 600 | 600 |
| No fault, and the client uses each ID for two reads | 1,000 | 1,000 | 500 |

- **A table on each node does not fix a cluster.** The libraries repeat on another node, because they have just found the first one silent.
- **The review's bound on an ID's repeats is not small.** With one free repeat, any tenant halves its bill by changing one line of its client. An age limit does not change that. The bug costs an honest tenant only the reads that were in flight at a fault.
- **A flag without a lookup is wrong too.** In the third row it would have made 300 answers free that are billed exactly today.

So that prototype harms more than the bug. Its cost in speed was not measured. A sound design still needs two parts, which were not built:

1. A lookup at the first node, which must wait until that is reachable again, and then a credit. The totals only grow and a final hour cannot change, so the credit must reduce later reads, and be lost with a crash or be stored.
2. An allowance of free repeats for each tenant and hour, across all nodes and takeovers. By the proof above, a cheater gets all of it, and an honest client's repeats beyond it are still billed twice.

Both need the sequencer, and a stored counter needs format 5. The bug stays open, and is not shown to be impossible to fix within such an allowance.

## Verdict of an independent model review

**A real attempt has failed, and the proof does not cover all that remains.** The proof holds for plain HTTP, and for an exact bill of a client that may cheat. It does not cover a library's own repeat.
The prototype is not in the repository, so the review could not check its figures. **A fix is left to try:** the lookup at the first node with a credit, within an allowance for each tenant, as described above.

## The lookup with a credit was not built

It was designed once more, without a prototype. The client would name its abandoned pipeline and the answers that it has received, and the first node would deduct the rest from later reads, within an allowance.

- A client that reports too few answers sends the same bytes as a library that has lost them. So every tenant can have its whole allowance of delivered answers for nothing, against the promise that each answered read counts ([WA32](WA32-empty-reads-are-not-billed.md)).
  The allowance must cover the reads in flight and their bytes, on each node, or it does not fix the bug.
- Behind a proxy the client cannot address the first node, and after a crash that node has no record. Plain HTTP has no pipeline, so the expected failure would stay.

So it would exchange a bill that is too high by the reads in flight at a fault for one that any tenant can lower every hour. That is a choice of price list, and needs the protocol and all three clients. The bug stays open.
