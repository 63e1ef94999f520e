/** Aggregates, whose pages are added up without rounding. */

import type * as v1 from "../generated/logkv/v1/logkv.js";
import type { Aggregate } from "../types.js";

/** `readPage` takes a cursor, which is empty for the first page. */
export async function addUpPages(
  readPage: (cursor: string) => Promise<v1.AggregateResponse>,
): Promise<Aggregate> {
  let { nextCursor, readTxid, count, sizeBytes, sum, skippedCount } = await readPage("");
  while (nextCursor) {
    const page = await readPage(nextCursor);
    count += page.count;
    sizeBytes += page.sizeBytes;
    skippedCount += page.skippedCount;
    sum = sum && page.sum && addDecimals([sum, page.sum]);
    nextCursor = page.nextCursor;
  }
  return { readTxid, count, sizeBytes, sum, skippedCount };
}

/** The terms and the result have no exponent and no trailing zeros. */
function addDecimals(terms: string[]): string {
  const parts = terms.map((term) => term.split("."));
  const scale = Math.max(...parts.map(([, fraction = ""]) => fraction.length));
  const integers = parts.map(([whole, fraction = ""]) =>
    BigInt(whole + fraction.padEnd(scale, "0")),
  );
  const total = integers.reduce((left, right) => left + right);
  const digits = String(total < 0n ? -total : total).padStart(scale + 1, "0");
  const pointIndex = digits.length - scale;
  const text = `${digits.slice(0, pointIndex)}.${digits.slice(pointIndex)}`.replace(/\.?0*$/, "");
  return total < 0n ? `-${text}` : text;
}
