/** Protocol Buffers encoding, and gRPC's message framing. */

import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";

export const MAX_MESSAGE_BYTES = 8 << 20;
/** A batch ends at the first item that takes it past this size. */
export const BATCH_SIZE_BYTES = 256 << 10;

const HEADER_BYTES = 5;

export interface Codec<T> {
  encode(message: T, writer?: BinaryWriter): BinaryWriter;
  decode(input: BinaryReader, length?: number): T;
}

class MessageReader extends BinaryReader {
  readonly #buffer: Buffer;

  constructor(buffer: Buffer) {
    super(buffer);
    this.#buffer = buffer;
  }

  /** Keeps a leading U+FEFF of a key, which `TextDecoder` would remove. */
  override string(): string {
    const length = this.uint32();
    this.pos += length;
    if (this.pos > this.len) throw new RangeError("a string ends after its message");
    return this.#buffer.toString("utf8", this.pos - length, this.pos);
  }
}

export function encodeMessage<T>(codec: Codec<T>, message: T): Uint8Array {
  return codec.encode(message, new BinaryWriter()).finish();
}

export function decodeMessage<T>(codec: Codec<T>, bytes: Buffer): T {
  return codec.decode(new MessageReader(bytes));
}

export function frameMessage(message: Uint8Array): Buffer {
  const frame = Buffer.allocUnsafe(HEADER_BYTES + message.length);
  frame[0] = 0;
  frame.writeUInt32BE(message.length, 1);
  frame.set(message, HEADER_BYTES);
  return frame;
}

/** Divides the bytes of a response into messages. */
export class FrameParser {
  #chunks: Buffer[] = [];
  #sizeBytes = 0;
  /** The size at which the next header or message is complete. */
  #requiredBytes = HEADER_BYTES;

  /** Returns the messages that `chunk` completes. */
  parseChunk(chunk: Buffer): Buffer[] {
    this.#chunks.push(chunk);
    this.#sizeBytes += chunk.length;
    if (this.#sizeBytes < this.#requiredBytes) return [];
    const messages: Buffer[] = [];
    let rest = this.#chunks.length === 1 ? chunk : Buffer.concat(this.#chunks);
    this.#requiredBytes = getFrameSize(rest);
    while (rest.length >= this.#requiredBytes) {
      messages.push(rest.subarray(HEADER_BYTES, this.#requiredBytes));
      rest = rest.subarray(this.#requiredBytes);
      this.#requiredBytes = getFrameSize(rest);
    }
    this.#chunks = rest.length > 0 ? [rest] : [];
    this.#sizeBytes = rest.length;
    return messages;
  }
}

/** Returns the size of a header if `bytes` has no complete one. */
function getFrameSize(bytes: Buffer): number {
  if (bytes.length < HEADER_BYTES) return HEADER_BYTES;
  const length = bytes.readUInt32BE(1);
  if (bytes[0] !== 0 || length > MAX_MESSAGE_BYTES) {
    throw new RangeError(`a gRPC message has flags ${bytes[0]} and length ${length}`);
  }
  return HEADER_BYTES + length;
}
