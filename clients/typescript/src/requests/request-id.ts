import { randomUUID } from "node:crypto";

export const REQUEST_ID_BYTES = 16;

/** Returns a UUIDv7. */
export function createRequestId(clusterTimeMs: number): Buffer {
  const requestId = Buffer.from(randomUUID().replaceAll("-", ""), "hex");
  requestId.writeUIntBE(Math.max(Math.floor(clusterTimeMs), 0), 0, 6);
  requestId[6] = 0x70 | (requestId.readUInt8(6) & 0x0f);
  return requestId;
}

export function getRequestTimeMs(requestId: Buffer): number {
  return requestId.readUIntBE(0, 6);
}
