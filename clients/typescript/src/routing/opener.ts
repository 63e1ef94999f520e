/**
 * Opens the connection to one URL.
 *
 * A silent node cannot be told from a slow link, and behind a proxy each connection may reach
 * another node. So the callers wait for a round of 1 s, each round adds a candidate, and the earlier
 * candidates stay until one has a response.
 */

import { type LogkvError, requireLogkvError, SilentNodeError } from "../errors.js";
import { createTimeoutError } from "../requests/pipeline.js";
import { MAX_PROBE_DOUBLINGS, TICKS_PER_SECOND } from "../transport/ticks.js";
import type { Connection } from "./connection.js";

/** Beyond this, the second oldest is closed. The oldest stays, so that a slow one can open. */
const MAX_CANDIDATES = 4;

export interface OpenerHandlers {
  createConnection(): Connection;
  onOpen(connection: Connection): void;
  onFailure(error: LogkvError): void;
}

interface Waiter {
  deadline: number;
  resolve(connection: Connection): void;
  reject(error: LogkvError): void;
}

export class ConnectionOpener {
  readonly #handlers: OpenerHandlers;
  readonly #waiters = new Set<Waiter>();
  /** Oldest first. */
  readonly #candidates = new Set<Connection>();
  #round: { candidate: Connection; tickCount: number } | undefined;

  constructor(handlers: OpenerHandlers) {
    this.#handlers = handlers;
  }

  get isIdle(): boolean {
    return this.#candidates.size === 0 && !this.#round;
  }

  /** Returns a connection on which the node has responded. */
  openConnection(deadline: number): Promise<Connection> {
    this.#round ??= { candidate: this.#addCandidate(), tickCount: 0 };
    return new Promise((resolve, reject) => this.#waiters.add({ deadline, resolve, reject }));
  }

  handleTick(now: number, hasActiveCall: boolean): void {
    for (const candidate of this.#candidates) candidate.handleTick(now);
    if (this.#round) this.#checkRound(this.#round.candidate, ++this.#round.tickCount, now);
    if (this.#round || hasActiveCall) return;
    // An unanswered SYN keeps the process running, even on a socket without a reference.
    for (const candidate of this.#candidates) {
      if (candidate.isConnecting) this.#closeCandidate(candidate);
    }
  }

  closeWith(error: LogkvError): void {
    for (const candidate of this.#candidates) this.#closeCandidate(candidate);
    for (const waiter of this.#endRound()) waiter.reject(error);
  }

  #checkRound(candidate: Connection, tickCount: number, now: number): void {
    for (const waiter of this.#waiters) {
      if (waiter.deadline <= now && this.#waiters.delete(waiter)) {
        waiter.reject(createTimeoutError(candidate.context));
      }
    }
    if (tickCount <= TICKS_PER_SECOND) return;
    candidate.recordFailure();
    this.#failRound(new SilentNodeError(`${candidate.context.url} does not respond`));
  }

  #addCandidate(): Connection {
    const [, secondOldest] = this.#candidates;
    if (secondOldest && this.#candidates.size >= MAX_CANDIDATES) this.#closeCandidate(secondOldest);
    const candidate = this.#handlers.createConnection();
    this.#candidates.add(candidate);
    candidate.probeNode(Number.POSITIVE_INFINITY, MAX_PROBE_DOUBLINGS).then(
      () => this.#candidates.delete(candidate) && this.#handleOpen(candidate),
      (error) => {
        if (this.#candidates.delete(candidate) && !(error instanceof SilentNodeError)) {
          this.#failRound(requireLogkvError(error));
        }
      },
    );
    return candidate;
  }

  #closeCandidate(candidate: Connection): void {
    this.#candidates.delete(candidate);
    candidate.closeWith(new SilentNodeError(`${candidate.context.url} does not respond`));
  }

  #handleOpen(connection: Connection): void {
    for (const candidate of this.#candidates) this.#closeCandidate(candidate);
    this.#handlers.onOpen(connection);
    for (const waiter of this.#endRound()) waiter.resolve(connection);
  }

  #failRound(error: LogkvError): void {
    // The handler may join this round, so that the next does not start without a delay.
    this.#handlers.onFailure(error);
    for (const waiter of this.#endRound()) waiter.reject(error);
  }

  #endRound(): Waiter[] {
    const waiters = [...this.#waiters];
    this.#waiters.clear();
    this.#round = undefined;
    return waiters;
  }
}
