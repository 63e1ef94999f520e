import { isNodeFailure, type LogkvError, SilentNodeError } from "../errors.js";

/** The failed attempts of one call, from which the node and the limit of its next one follow. */
export class FailedAttempts {
  /** Without repeats, the latest last. */
  urls: string[] = [];
  /** The URLs whose latest failure was that no connection opened. */
  readonly unopenedUrls = new Set<string>();
  /** The URL of each attempt that was sent, and ended with `SilentNodeError`. */
  readonly silentUrls: string[] = [];

  /** After an error that is not the node's, the call returns to its preferred node. */
  recordErrors(url: string, errors: LogkvError[], isSent: boolean): void {
    if (errors.some(isNodeFailure)) {
      this.avoidUrl(url);
      if (!isSent) this.unopenedUrls.add(url);
    } else {
      this.urls = [];
    }
    if (isSent && errors.some((error) => error instanceof SilentNodeError))
      this.silentUrls.push(url);
  }

  avoidUrl(url: string): void {
    this.urls = [...this.urls.filter((other) => other !== url), url];
    this.unopenedUrls.delete(url);
  }
}
