/** Checks and encodes arguments. A JavaScript caller has no compiler that checks them. */

import { inspect, types } from "node:util";
import type * as v1 from "./generated/logkv/v1/logkv.js";
import type { Add, KeyMap, Mutations, Point, Value, WatchOptions } from "./types.js";

export const NO_REQUEST_ID = Buffer.alloc(0);

const UUID_PATTERN = /^[0-9a-f]{8}(-?[0-9a-f]{4}){4}[0-9a-f]{8}$/i;

export function createArgumentError(name: string, value: unknown, expected: string): TypeError {
  const text = inspect(value, { depth: 0, maxStringLength: 100, maxArrayLength: 5 });
  return new TypeError(`${name} is ${text}; expected ${expected}`);
}

/** A date, a promise or a collection holds its content elsewhere than in its properties. */
function isRecord(value: unknown): boolean {
  if (Object.prototype.toString.call(value) !== "[object Object]") return false;
  const { then, [Symbol.iterator]: iterate } = value as Record<string | symbol, unknown>;
  return typeof then !== "function" && iterate === undefined;
}

/** Returns whether `Object.entries` has the content of `value`, which may be of another realm. */
function hasListableEntries(value: object): boolean {
  if (!isRecord(value)) return false;
  const prototype = Object.getPrototypeOf(value);
  return !(prototype && Object.getPrototypeOf(prototype)) || Object.keys(value).length > 0;
}

/** Refuses unknown properties: ignoring a misspelled `ifTxid` would overwrite a value. */
export function checkProperties<T extends object>(
  name: string,
  object: T,
  allowedNames: readonly (keyof T)[],
): void {
  if (!isRecord(object)) throw createArgumentError(name, object, "a plain object");
  for (const property in object) {
    if (!allowedNames.includes(property)) {
      throw new TypeError(`${name} has "${property}"; expected only ${allowedNames.join(", ")}`);
    }
  }
  // As for `fetch`, null is no signal.
  const { signal } = object as { signal?: AbortSignal | null };
  if (signal !== undefined && signal !== null && typeof signal.throwIfAborted !== "function") {
    throw createArgumentError("signal", signal, "an AbortSignal");
  }
}

/** UTF-8 would replace an unpaired surrogate, and so map different keys to one. */
export function requireText(name: string, text: string): string {
  if (typeof text === "string" && text.isWellFormed()) return text;
  throw createArgumentError(name, text, "a string without unpaired surrogates");
}

export function requireBoolean(name: string, flag: boolean): boolean {
  if (typeof flag === "boolean") return flag;
  throw createArgumentError(name, flag, "true or false");
}

export function requireInteger(
  name: string,
  value: number,
  min = 0,
  max = Number.MAX_SAFE_INTEGER,
): number {
  if (Number.isInteger(value) && value >= min && value <= max) return value;
  throw createArgumentError(name, value, `an integer from ${min} to ${max}`);
}

export function listKeys(name: string, keys: Iterable<string>): string[] {
  if (typeof keys !== "object" || !keys?.[Symbol.iterator]) {
    throw createArgumentError(name, keys, "an array of keys");
  }
  return Array.from(keys, (key) => requireText(`a key of ${name}`, key));
}

export function listEntries<T>(name: string, map: KeyMap<T>): [string, T][] {
  if (!types.isMap(map) && !hasListableEntries(map)) {
    throw createArgumentError(name, map, "a plain object or a Map");
  }
  const entries = types.isMap(map) ? [...(map as Map<string, T>)] : Object.entries(map);
  for (const [key] of entries) requireText(`a key of ${name}`, key);
  return entries;
}

export function encodeTime(name: string, time: string | Date): string {
  if (typeof time === "string") return time;
  if (types.isDate(time) && !Number.isNaN(time.getTime())) return time.toISOString();
  throw createArgumentError(name, time, "a valid Date or a string");
}

export function encodePoint(name: string, point: Point | undefined): v1.Point | undefined {
  if (point === undefined) return undefined;
  if (typeof point === "string" || types.isDate(point)) return { time: encodeTime(name, point) };
  return { txid: requireInteger(name, point) };
}

export function encodeValue(value: Value): Buffer {
  if (typeof value === "string") return Buffer.from(requireText("value", value));
  if (types.isUint8Array(value)) return Buffer.from(value.buffer, value.byteOffset, value.length);
  throw new TypeError(`value has type ${typeof value}; expected a string or a Uint8Array`);
}

/** Rounds up to whole milliseconds. */
export function encodeDuration(name: string, durationMs: number | undefined): number | undefined {
  if (durationMs === undefined) return undefined;
  const isFraction = typeof durationMs === "number" && durationMs > 0;
  return requireInteger(name, isFraction ? Math.ceil(durationMs) : durationMs, 1);
}

export function encodeRequestId(requestId: string | undefined): Buffer {
  if (requestId === undefined) return NO_REQUEST_ID;
  if (typeof requestId !== "string" || !UUID_PATTERN.test(requestId)) {
    throw createArgumentError("requestId", requestId, "the UUID of an OutcomeUnknownError");
  }
  return Buffer.from(requestId.replaceAll("-", ""), "hex");
}

export function encodeSelector({ prefix, key }: WatchOptions): v1.Selector {
  if (key === undefined)
    return { prefix: prefix === undefined ? "" : requireText("prefix", prefix) };
  if (prefix !== undefined) throw createArgumentError("prefix", prefix, "none together with key");
  return { key: requireText("key", key) };
}

export function encodeMutations(
  transaction: Mutations,
): Pick<v1.TransactRequest, "conditions" | "mutations"> {
  checkProperties("transaction", transaction, [
    "puts",
    "deletes",
    "adds",
    "conditions",
    "unchangedSince",
    "ttlMs",
  ]);
  const { puts = {}, deletes = [], adds = {}, ttlMs } = transaction;
  const { conditions = {}, unchangedSince = {} } = transaction;
  const [putEntries, addEntries] = [listEntries("puts", puts), listEntries("adds", adds)];
  const keys = new Set([...putEntries, ...addEntries].map(([key]) => key));
  const ttlsByKey = new Map(typeof ttlMs === "object" ? listEntries("ttlMs", ttlMs) : []);
  for (const key of ttlsByKey.keys()) {
    if (!keys.has(key)) throw createArgumentError("a key of ttlMs", key, "a key of puts or adds");
  }
  const getTtl = (key: string) =>
    encodeDuration("ttlMs", typeof ttlMs === "object" ? ttlsByKey.get(key) : ttlMs);
  return {
    conditions: [
      ...listEntries("conditions", conditions).map(([key, txid]) => ({
        key,
        txid: requireInteger(`the required txid of ${JSON.stringify(key)}`, txid),
      })),
      ...listEntries("unchangedSince", unchangedSince).map(([prefix, txid]) => ({
        key: "",
        txid: 0,
        prefix,
        unchangedSince: requireInteger(`the txid of prefix ${JSON.stringify(prefix)}`, txid),
      })),
    ],
    mutations: [
      ...putEntries.map(([key, value]) => ({ key, value: encodeValue(value), ttlMs: getTtl(key) })),
      ...addEntries.map(([key, add]) => ({
        key: "",
        add: encodeAdd(key, add),
        ttlMs: getTtl(key),
      })),
      ...listKeys("deletes", deletes).map((key) => ({ key })),
    ],
  };
}

function encodeAdd(key: string, deltaOrAdd: number | bigint | Add): v1.Add {
  const add: Add = typeof deltaOrAdd === "object" ? deltaOrAdd : { delta: deltaOrAdd };
  checkProperties("add", add, ["delta", "min", "max"]);
  return {
    key,
    delta: encodeInt64("delta", add.delta),
    min: add.min === undefined ? undefined : encodeInt64("min", add.min),
    max: add.max === undefined ? undefined : encodeInt64("max", add.max),
  };
}

function encodeInt64(name: string, value: number | bigint): string {
  const isExact =
    typeof value === "bigint" ? BigInt.asIntN(64, value) === value : Number.isSafeInteger(value);
  if (isExact) return String(value);
  throw createArgumentError(name, value, "a safe integer, or a bigint of 64 signed bits");
}
