/** One gRPC call, whose failures become `LogkvError`. It always reads, so it blocks no other. */

import http2 from "node:http2";
import {
  LogkvError,
  PermissionDeniedError,
  UnauthenticatedError,
  UnavailableError,
} from "../errors.js";
import { StatusDetails } from "../generated/logkv/v1/logkv.js";
import { decodeError } from "../results.js";
import type { ChannelContext } from "./channel.js";
import { type CallPosition, CLUSTER_HEADER, POSITION_HEADER } from "./position.js";
import { decodeMessage, FrameParser, frameMessage } from "./wire.js";

const ERROR_CLASSES_BY_STATUS: Record<string, typeof LogkvError> = {
  "gRPC status 7": PermissionDeniedError,
  "gRPC status 16": UnauthenticatedError,
  "HTTP status 401": UnauthenticatedError,
  "HTTP status 403": PermissionDeniedError,
};

export interface CallHandlers {
  /** An exception ends the call. */
  onMessage(message: Buffer): void;
  /** Runs once. Every caller ends its call after the last message, so any end is an error. */
  onEnd(error: LogkvError): void;
}

export class Call {
  /** Whether a byte has arrived since the last `countSilentTick`. */
  hasNewBytes = false;
  readonly #context: ChannelContext;
  readonly #stream: http2.ClientHttp2Stream;
  readonly #handlers: CallHandlers;
  readonly #position: CallPosition;
  readonly #parser = new FrameParser();
  /** The response's headers and trailers. */
  readonly #metadata: http2.IncomingHttpHeaders = {};
  #finalClaim: string | undefined;
  #hasEnded = false;
  #silentTickCount = 0;

  constructor(context: ChannelContext, stream: http2.ClientHttp2Stream, handlers: CallHandlers) {
    this.#context = context;
    this.#stream = stream;
    this.#handlers = handlers;
    this.#position = context.position.startCall();
    stream.on("response", (headers) => this.#handleHeaders(headers));
    stream.on("trailers", (trailers) => {
      Object.assign(this.#metadata, trailers);
      this.#finalClaim = trailers[POSITION_HEADER]?.toString();
    });
    stream.on("data", (chunk: Buffer) => this.#handleChunk(chunk));
    stream.on("error", (error) => this.#handleEnd(error));
    stream.on("end", () => this.#handleEnd());
    stream.on("close", () => this.#handleEnd());
  }

  /** `onWritten` runs once flow control has let the message pass. */
  sendMessage(message: Uint8Array, onWritten?: () => void): void {
    if (this.#stream.writable) this.#stream.write(frameMessage(message), onWritten);
  }

  sendLastMessage(message: Uint8Array): void {
    this.#stream.end(frameMessage(message));
  }

  /**
   * Returns how often it was called since the last received byte. Silence is counted in ticks and
   * not in time, so a blocked event loop does not look like a failed node.
   */
  countSilentTick(): number {
    this.hasNewBytes = false;
    return ++this.#silentTickCount;
  }

  resetSilence(): void {
    this.#silentTickCount = 0;
  }

  endWith(error: LogkvError): void {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    this.#stream.close(http2.constants.NGHTTP2_CANCEL);
    this.#handlers.onEnd(error);
  }

  #handleHeaders(headers: http2.IncomingHttpHeaders): void {
    Object.assign(this.#metadata, headers);
    // A refusal counts too: that of a fenced node names the claim that only the promoted copy has.
    const claim = headers[POSITION_HEADER];
    if (typeof claim !== "string") return;
    try {
      const { url, position } = this.#context;
      position.recordClaim(url, this.#position, BigInt(claim), CLUSTER_HEADER in headers);
    } catch (error) {
      this.endWith(this.#convertError(error));
    }
  }

  #handleChunk(chunk: Buffer): void {
    this.hasNewBytes = true;
    this.#silentTickCount = 0;
    // The body of a proxy's error page holds no messages.
    if (!this.#metadata["content-type"]?.startsWith("application/grpc")) return;
    try {
      for (const message of this.#parser.parseChunk(chunk)) {
        this.#context.position.requireCurrentCluster(this.#position);
        if (!this.#hasEnded) this.#handlers.onMessage(message);
      }
    } catch (error) {
      this.endWith(this.#convertError(error));
    }
  }

  #handleEnd(cause?: Error): void {
    if (this.#hasEnded) return;
    try {
      if (this.#finalClaim !== undefined) {
        this.#context.position.recordFinalClaim(this.#position, BigInt(this.#finalClaim));
      }
      this.endWith(this.#decodeStatus() ?? this.#convertError(cause ?? "it closed the stream"));
    } catch (error) {
      this.endWith(this.#convertError(error));
    }
  }

  #decodeStatus(): LogkvError | undefined {
    const { url, config, position } = this.#context;
    const error = decodeNodeError(this.#metadata) ?? decodeProxyError(this.#metadata, url);
    if (error === undefined || config.endpoints.includes(url)) return error;
    if (error.isPositionRefused) position.refusingUrl = url;
    // From the client's network, an advertised URL may lead to another server. A node of the
    // client's own cluster names its claim in its refusal.
    if (error instanceof UnauthenticatedError && !(POSITION_HEADER in this.#metadata)) {
      return new UnavailableError(`${url} refused the token: ${error.message}`);
    }
    return error;
  }

  #convertError(cause: unknown): LogkvError {
    if (cause instanceof LogkvError) return cause;
    const { url, position } = this.#context;
    return new UnavailableError(`${url} failed: ${cause}${position.describeRefusal()}`);
  }
}

function decodeNodeError(metadata: http2.IncomingHttpHeaders): LogkvError | undefined {
  const bytes = Buffer.from(String(metadata["grpc-status-details-bin"] ?? ""), "base64");
  const { details } = decodeMessage(StatusDetails, bytes);
  const error = details.find(({ typeUrl }) => typeUrl.endsWith("/logkv.v1.Error"))?.error;
  return error && decodeError(error);
}

function decodeProxyError(
  metadata: http2.IncomingHttpHeaders,
  url: string,
): LogkvError | undefined {
  const { "grpc-status": grpcStatus = "0", ":status": httpStatus = 200 } = metadata;
  if (grpcStatus === "0" && httpStatus === 200) return undefined;
  const status = grpcStatus === "0" ? `HTTP status ${httpStatus}` : `gRPC status ${grpcStatus}`;
  const message = `${url} failed with ${status} ${metadata["grpc-message"] ?? ""}`;
  return new (ERROR_CLASSES_BY_STATUS[status] ?? UnavailableError)(message.trim());
}
