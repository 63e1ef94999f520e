import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";

/** The certificate authorities in a PEM file. */
export class TrustStore {
  readonly #path: string;
  #pem: string;

  constructor(path: string) {
    this.#path = resolve(path);
    this.#pem = this.#readFile();
  }

  /** Reads the file again, so that it can be rotated. */
  loadAuthorities(): string {
    try {
      this.#pem = this.#readFile();
    } catch {
      // While the file is missing or invalid, its last valid content applies.
    }
    return this.#pem;
  }

  #readFile(): string {
    const pem = readFileSync(this.#path, "utf8").replaceAll("\uFEFF", "");
    try {
      // The TLS module would ignore an invalid file.
      new X509Certificate(pem);
    } catch (cause) {
      throw new TypeError(`caCertificate ${this.#path} has no valid PEM certificate`, { cause });
    }
    return pem;
  }
}
