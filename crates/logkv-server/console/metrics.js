// Latency quantiles from the Prometheus histogram of the node that served the page.

import { fetchText } from "./http.js";

const BUCKET_LINE =
  /^logkv_request_duration_seconds_bucket\{operation="(\w+)",le="(.+)"\} (\S+)$/gm;

/** Returns the cumulative buckets, each `{operation, upperBound, count}`, in increasing order. */
export async function fetchLatencyBuckets(signal) {
  const text = await fetchText("/metrics", {}, signal);
  return [...text.matchAll(BUCKET_LINE)].map(([, operation, bound, count]) => ({
    operation,
    upperBound: bound === "+Inf" ? Infinity : Number(bound),
    count: Number(count),
  }));
}

/** Returns the `fraction` quantile of the requests between two fetches, or null without any. */
export function estimateQuantile(oldBuckets, newBuckets, operation, fraction) {
  const [before, after] = [oldBuckets, newBuckets].map((buckets) =>
    buckets.filter((bucket) => bucket.operation === operation),
  );
  const counts = after.map(({ count }, index) => count - (before[index]?.count ?? 0));
  // A count decreases when the node restarts, or when a load balancer selects another node.
  if (!counts.at(-1) || counts.some((count) => count < 0)) return null;
  const rank = fraction * counts.at(-1);
  const index = counts.findIndex((count) => count >= rank);
  const [lowerBound, lowerCount] = [after[index - 1]?.upperBound ?? 0, counts[index - 1] ?? 0];
  if (after[index].upperBound === Infinity) return lowerBound;
  const position = (rank - lowerCount) / (counts[index] - lowerCount);
  return lowerBound + position * (after[index].upperBound - lowerBound);
}
