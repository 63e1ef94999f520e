/** One `History` or `Changes` call. */

import { SilentNodeError, StreamRestartError } from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { createTimeoutError } from "../requests/pipeline.js";
import type { Connection, SideCallHandlers } from "../routing/connection.js";
import { extendTickLimit, HEARTBEAT_TICK_LIMIT } from "../transport/ticks.js";
import { encodeMessage } from "../transport/wire.js";
import { Subscription } from "./subscription.js";

/**
 * With this much unread, the call ends, and the reader later resumes it. Leaving it unread instead
 * would make HAProxy hold back the node's other calls.
 */
const MAX_QUEUED_BYTES = 8 << 20;

/** The request of a stream of transactions. A watch's has no `through`. */
export type ChangeCall =
  | { method: "Watch" | "History"; request: v1.HistoryRequest }
  | { method: "Changes"; request: v1.ChangesRequest };

/** `deadline` applies to the first batch. */
export function openReplay(
  connection: Connection,
  { method, request }: ChangeCall,
  deadline: number,
  silenceCount: number,
): Subscription {
  const { context } = connection;
  const silentTickLimit = extendTickLimit(HEARTBEAT_TICK_LIMIT, silenceCount);
  const subscription = new Subscription({ onEnd: (error) => call.endWith(error) });
  const handlers: SideCallHandlers = {
    getSilenceCount: () => silenceCount,
    isIncomplete: () => !subscription.hasLastBatch,
    onMessage: (message) => {
      subscription.addBatch(message);
      if (subscription.queuedBytes >= MAX_QUEUED_BYTES) {
        call.endWith(new StreamRestartError(`the replay from ${context.url} was not read`));
      }
    },
    onEnd: (error) => subscription.endWith(error),
    onTick: (now) => {
      if (!subscription.hasResponse && now >= deadline) {
        call.endWith(createTimeoutError(context));
      } else if (call.countSilentTick() > silentTickLimit) {
        call.endWith(new SilentNodeError(`the node behind ${context.url} does not respond`));
      }
    },
  };
  const call = connection.openSideCall(`KeyValue/${method}`, handlers, {
    "logkv-heartbeat-ms": "1000",
  });
  call.sendLastMessage(
    method === "Changes"
      ? encodeMessage(v1.ChangesRequest, request)
      : encodeMessage(v1.HistoryRequest, request),
  );
  return subscription;
}
