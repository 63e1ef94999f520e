/** Runs `logkv up` for the tests of one file. The fault scenarios of all clients are in Python. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions, type Stream } from "logkv";

export const REPOSITORY = resolve(import.meta.dirname, "../../../..");
export const TIMEOUT_MS = 60_000;
const TARGET_DIRECTORY = process.env.CARGO_TARGET_DIR ?? join(REPOSITORY, "target");
const BINARY = process.env.LOGKV_TEST_BINARY ?? join(TARGET_DIRECTORY, "debug/logkv");

// The developer's own settings must not reach the processes under test.
for (const name of Object.keys(process.env)) {
  if (/^(LOGKV|AWS)_/.test(name)) delete process.env[name];
}

export interface Cluster {
  urls: string[];
  adminToken: string;
  /** Returns a client of a new tenant, which is closed after the test. */
  createClient(test: TestContext, options?: ClientOptions): Client;
  sendRequest(method: string, path: string, body?: unknown): Promise<unknown>;
}

export async function waitUntil(isReached: () => unknown, description: string): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await isReached())) {
    assert(performance.now() < deadline, `timed out waiting until ${description}`);
    await sleep(20);
  }
}

/** Returns at least `itemCount` items. */
export async function readItems<T>(stream: Stream<T>, itemCount: number): Promise<T[]> {
  const items: T[] = [];
  while (items.length < itemCount) {
    assert(!stream.isFinished, `the stream ended after ${items.length} of ${itemCount} items`);
    items.push(...(await stream.readBatch()));
  }
  return items;
}

export async function startCluster(...options: string[]): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "logkv-"));
  const command = ["up", "--data-dir", directory, "--port=0", "--threads=2"];
  const child = spawn(BINARY, [...command, "--bucket-profile=instant", ...options], {
    stdio: "ignore",
  });
  // The hook runs only once nothing keeps the process running.
  child.unref();
  after(async () => {
    child.ref();
    if (child.kill()) await once(child, "exit");
    rmSync(directory, { recursive: true });
  });
  const path = join(directory, "cluster.json");
  await waitUntil(() => existsSync(path) || child.exitCode !== null, `${path} exists`);
  const description = JSON.parse(readFileSync(path, "utf8"));
  const urls: string[] = description.compute_nodes.map(({ url }: { url: string }) => url);
  const adminToken: string = description.admin_token;
  return {
    urls,
    adminToken,
    createClient(test, clientOptions) {
      const tenant = `test-${randomBytes(6).toString("hex")}`;
      const defaults = { endpoint: urls, token: adminToken, tenant, timeoutMs: TIMEOUT_MS };
      const client = new Client({ ...defaults, ...clientOptions });
      test.after(() => client.close());
      return client;
    },
    async sendRequest(method, requestPath, body) {
      const headers = { authorization: `Bearer ${adminToken}` };
      const response = await fetch(urls[0] + requestPath, {
        method,
        headers,
        body: JSON.stringify(body),
      });
      const text = await response.text();
      assert(response.ok, text);
      return text && JSON.parse(text);
    },
  };
}
