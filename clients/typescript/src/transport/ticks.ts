/** The period of the client's one timer, and the limits on silence in that unit. */

export const TICK_INTERVAL_MS = 100;
export const TICKS_PER_SECOND = 1000 / TICK_INTERVAL_MS;
/** For a call on which the node sends a heartbeat each second. */
export const HEARTBEAT_TICK_LIMIT = 3 * TICKS_PER_SECOND;
export const MAX_PROBE_DOUBLINGS = 4;

/**
 * Doubles `tickLimit` with `silenceCount`, the result of `Router.countSilences`,
 * so that a call on a slow link is not abandoned forever.
 */
export function extendTickLimit(
  tickLimit: number,
  silenceCount: number,
  maxDoublings = MAX_PROBE_DOUBLINGS,
): number {
  return tickLimit << Math.min(silenceCount, maxDoublings);
}
