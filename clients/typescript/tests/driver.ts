/**
 * Runs one client for `tests/python/client_drivers.py`. Each input line is a JSON command, which an
 * output line with its `id` answers. Commands run concurrently.
 */

import { createInterface } from "node:readline";
import { Client, type Entry, LogkvError, type Stream, type Transaction } from "logkv";

const client = new Client(JSON.parse(process.argv[2] as string));
const streams: Stream<Entry | Transaction>[] = [];

const commands = {
  async putValue(key: string, value: string, requestId: string | null) {
    return (await client.put(key, value, { requestId: requestId ?? undefined })).txid;
  },
  async incrementValue(key: string) {
    return Number(await client.add(key));
  },
  async getValue(key: string) {
    return (await client.get(key))?.value.toString() ?? null;
  },
  async createToken() {
    return client.createToken("read");
  },
  async openStream(kind: "scan" | "history" | "watch", after: number) {
    return streams.push(await (kind === "scan" ? client.scan() : client[kind]({ after }))) - 1;
  },
  async readItem(streamIndex: number) {
    const item = (await streams[streamIndex]?.next())?.value;
    return item ? [item.txid, "key" in item ? item.key : item.changes[0]?.key] : null;
  },
};

async function runCommand(line: string): Promise<void> {
  const { id, name, values } = JSON.parse(line);
  try {
    const result = await Reflect.apply(commands[name as keyof typeof commands], commands, values);
    console.log(JSON.stringify({ id, result }));
  } catch (error) {
    if (!(error instanceof LogkvError)) throw error;
    console.log(JSON.stringify({ id, error: { ...error, message: error.message } }));
  }
}

for await (const line of createInterface(process.stdin)) void runCommand(line);
client.close();
