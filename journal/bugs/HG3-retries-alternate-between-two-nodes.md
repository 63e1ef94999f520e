# HG3: calls failed beside a working endpoint

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** With the endpoints of a source and its copy, a quarter of the tenants could not write, without any fault. With `is_direct` and two of five endpoints cut off from the sequencer, a fifth could not. All three clients had both.
- **Cause.** A retry avoided only the last node, so it alternated between two. A node without a sequencer answers probes and holds each request for 10 s, and only the topology moved requests off it.
- **Fix.** Each call keeps the nodes on which it has failed, and selects an untried one, or else the one that failed first. When an endpoint that the topology does not list has reported no sequencer for 1 s, the client probes the other
  endpoints. If one has a sequencer 0.6 s later, the first becomes the last choice and its calls move. A probe each second ends that.
- **Rejected.** Only the list of failed nodes: two waits of 10 s exceed the timeout. Counting an isolated node as unavailable: a client may join another cluster once every node is, and a failover would make all of them so.
- **Cost.** In a long outage, a call's retries reach nodes that are no replicas and forward it. A write that moves has been sent, so if every later attempt fails too, it ends with `outcome_unknown`.
- **Tests.** `test_write_finds_the_only_working_endpoint` for each client, and `call_tries_every_node_before_it_repeats_one`.
