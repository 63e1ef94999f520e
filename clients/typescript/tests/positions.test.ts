import assert from "node:assert/strict";
import { test } from "node:test";
import { PositionTracker } from "#internal/transport/position.js";

test("a call to the previous cluster delivers no answer after the client has moved", () => {
  const tracker = new PositionTracker();
  const pipeline = tracker.startCall();
  tracker.recordClaim("source", pipeline, 3n, true);
  // A failover within the cluster ends no call.
  tracker.recordClaim("source", tracker.startCall(), 4n, false);
  tracker.requireCurrentCluster(pipeline);
  const earlyCall = tracker.startCall();
  tracker.recordTxid(10);
  assert.throws(() => tracker.recordClaim("copy", earlyCall, 7n, true), /another store/);
  const call = tracker.startCall();
  tracker.recordClaim("copy", call, 7n, true);
  tracker.requireCurrentCluster(call);
  assert.throws(() => tracker.requireCurrentCluster(pipeline), /joined another cluster/);
});
