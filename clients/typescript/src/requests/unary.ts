/** One attempt of a unary call, which is an admin call or `GetTopology`. */

import { isNodeFailure, isTransientError, type LogkvError, UnavailableError } from "../errors.js";
import type { Connection } from "../routing/connection.js";
import type { Call } from "../transport/call.js";
import { TICKS_PER_SECOND } from "../transport/ticks.js";
import { type Codec, decodeMessage, encodeMessage } from "../transport/wire.js";
import { createTimeoutError } from "./pipeline.js";

const REPEAT_TICK_COUNT = 2 * TICKS_PER_SECOND;
const MAX_CONCURRENT_CALLS = 8;

export interface UnaryMethod<Request, Response> {
  /** `Service/Method`. */
  name: string;
  requestCodec: Codec<Request>;
  responseCodec: Codec<Response>;
  effect: "none" | "idempotent";
}

/**
 * Before its response, a slow node cannot be told from a silent one behind a proxy. So a slow call
 * is repeated, and the first response counts. A call with an effect
 * is refused only if every repetition is.
 */
export function sendUnaryCall<Request, Response>(
  connection: Connection,
  method: UnaryMethod<Request, Response>,
  request: Request,
  deadline: number,
  silenceCount: number,
): Promise<Response> {
  const bytes = encodeMessage(method.requestCodec, request);
  const calls = new Set<Call>();
  const errors: LogkvError[] = [];
  const mayRepeat = () =>
    calls.size < MAX_CONCURRENT_CALLS &&
    errors.every(isTransientError) &&
    connection.context.mayBeProxy();
  const endCalls = (error: LogkvError) => {
    for (const call of calls) call.endWith(error);
  };

  return new Promise(function startCall(resolve, reject) {
    const call = connection.openSideCall(method.name, {
      getSilenceCount: () => silenceCount,
      onMessage: (message) => {
        resolve(decodeMessage(method.responseCodec, message));
        // The node ends this call. Resetting every call would look like an attack on a proxy.
        calls.delete(call);
        endCalls(new UnavailableError("another call has the response"));
      },
      onEnd: (error) => {
        calls.delete(call);
        errors.push(error);
        if (method.effect === "none" && !isTransientError(error)) {
          reject(error);
          endCalls(error);
        } else if (calls.size === 0) {
          reject(errors.find(isNodeFailure) ?? error);
        }
      },
      onTick: (now) => {
        if (now >= deadline) {
          connection.retireSideChannel(call);
          call.endWith(createTimeoutError(connection.context));
        } else if (call.countSilentTick() === REPEAT_TICK_COUNT && calls.has(call) && mayRepeat()) {
          connection.retireSideChannel(call);
          startCall(resolve, reject);
        }
      },
    });
    calls.add(call);
    call.sendLastMessage(bytes);
  });
}
