/** One HTTP/2 connection to a node. It never uses a proxy, nor keeps the process running. */

import http2 from "node:http2";
import net from "node:net";
import tls from "node:tls";
import type { Config } from "../config.js";
import { type LogkvError, TlsMismatchError, UnavailableError } from "../errors.js";
import type { AddressCache } from "./addresses.js";
import { Call, type CallHandlers } from "./call.js";
import { POSITION_HEADER, type PositionTracker } from "./position.js";

const STREAM_WINDOW_BYTES = 4 << 20;
const CONNECTION_WINDOW_BYTES = 16 << 20;
/** Above this size of unsent and unread data, Node.js resets new streams. */
const MAX_SESSION_MEMORY_MB = 1024;
const NEXT_ADDRESS_DELAY_MS = 400;
/** The answer of a TLS server to plain text. Any HTTP/2 frame is longer. */
const TLS_ALERT_BYTES = 7;

/** What the channels to one URL share. */
export interface ChannelContext {
  url: string;
  config: Config;
  position: PositionTracker;
  addressCache: AddressCache;
  /** Returns whether another node is available, unless that has named no claim. */
  hasAlternative(): boolean;
}

export class Channel {
  readonly #context: ChannelContext;
  readonly #socket: net.Socket;
  readonly #session: http2.ClientHttp2Session;
  readonly #calls = new Set<Call>();
  #peerAddress: string | undefined;
  #isRetired = false;

  constructor(context: ChannelContext) {
    this.#context = context;
    this.#socket = connectSocket(context).setNoDelay().unref();
    // The socket gets a new handle for each further address.
    this.#socket.on("connectionAttempt", () => this.#socket.unref());
    this.#socket.once("connect", () => {
      this.#peerAddress = this.#socket.remoteAddress;
    });
    this.#socket.on("error", (error) => this.closeWith(this.#convertError(error)));
    this.#session = http2.connect(context.url, {
      createConnection: () => this.#socket,
      maxSessionMemory: MAX_SESSION_MEMORY_MB,
      settings: { enablePush: false, initialWindowSize: STREAM_WINDOW_BYTES },
    });
    this.#session.on("error", (error) => this.closeWith(this.#convertError(error)));
    this.#session.once("connect", () => {
      if (!this.#session.destroyed) this.#session.setLocalWindowSize(CONNECTION_WINDOW_BYTES);
    });
  }

  get acceptsCalls(): boolean {
    return !(this.#isRetired || this.#session.closed || this.#session.destroyed);
  }

  get isConnecting(): boolean {
    return this.#socket.connecting;
  }

  /** Requires `acceptsCalls`. `method` has the form `Service/Method`. */
  openCall(method: string, handlers: CallHandlers, headers?: Record<string, string>): Call {
    const { url, config, position, hasAlternative } = this.#context;
    const stream = this.#session.request({
      ":method": "POST",
      // The default lacks the brackets of an IPv6 address.
      ":authority": url.slice(url.indexOf("//") + 2),
      ":path": `/logkv.v1.${method}`,
      "content-type": "application/grpc",
      te: "trailers",
      authorization: `Bearer ${config.token}`,
      [POSITION_HEADER]: position.formatHeader(config.endpoints.includes(url) && !hasAlternative()),
      ...(config.zone && { "logkv-zone": config.zone }),
      ...headers,
    });
    const call = new Call(this.#context, stream, {
      onMessage: handlers.onMessage,
      onEnd: (error) => {
        this.#calls.delete(call);
        handlers.onEnd(this.#detectTlsAlert() ?? error);
        if (this.#isRetired) this.closeWhenUnused();
      },
    });
    this.#calls.add(call);
    return call;
  }

  /** Makes later connections try the host's other addresses before this one's. */
  recordFailure(): void {
    if (this.#peerAddress) this.#context.addressCache.recordFailure(this.#peerAddress);
  }

  /** Accepts no further call, and closes the connection after the last open one. */
  closeWhenUnused(): void {
    this.#isRetired = true;
    if (this.#calls.size > 0) return;
    this.#session.destroy();
    // The session only ends its side of the socket, which a silent peer would keep open.
    this.#socket.destroy();
  }

  /** Fails every call with `error`. */
  closeWith(error: LogkvError): void {
    this.closeWhenUnused();
    for (const call of this.#calls) call.endWith(error);
  }

  /** The session reads the socket natively, so only the size of the answer is known. */
  #detectTlsAlert(): LogkvError | undefined {
    if (this.#socket instanceof tls.TLSSocket || this.#socket.bytesRead !== TLS_ALERT_BYTES)
      return undefined;
    return this.#createMismatch("it requires TLS; use an https:// endpoint");
  }

  #createMismatch(reason: string): LogkvError {
    return new TlsMismatchError(`cannot connect to ${this.#context.url}: ${reason}`);
  }

  #convertError(cause: NodeJS.ErrnoException): LogkvError {
    const { url, position } = this.#context;
    if (this.#socket instanceof tls.TLSSocket && this.#socket.authorizationError) {
      const remedy = "check the host name and the CA certificate (caCertificate)";
      return this.#createMismatch(`its certificate is refused: ${cause.message}; ${remedy}`);
    }
    if (cause.code === "ERR_SSL_WRONG_VERSION_NUMBER") {
      return this.#createMismatch("it does not use TLS; use an http:// endpoint");
    }
    const reason = `${cause.message || cause.code}${position.describeRefusal()}`;
    return new UnavailableError(`${url} failed: ${reason}`, { cause });
  }
}

function connectSocket({ url, config, addressCache }: ChannelContext): net.Socket {
  const host = new URL(url).hostname.replace(/^\[|\]$/g, "");
  const options: net.TcpNetConnectOpts = {
    host,
    port: Number(url.slice(url.lastIndexOf(":") + 1)),
    autoSelectFamily: true,
    autoSelectFamilyAttemptTimeout: NEXT_ADDRESS_DELAY_MS,
    lookup: (name, _options, callback) => {
      addressCache.resolveHost(name).then(
        (addresses) => callback(null, addresses),
        (error) => callback(error, []),
      );
    },
  };
  if (url.startsWith("http:")) return net.connect(options);
  return tls.connect({
    ...options,
    ALPNProtocols: ["h2"],
    ca: config.trustStore?.loadAuthorities(),
    // As in the cluster, each certificate of the file is trusted, also without its root.
    allowPartialTrustChain: config.trustStore !== undefined,
    servername: net.isIP(host) ? undefined : host,
  });
}
