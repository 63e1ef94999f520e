/**
 * Decodes a `WatchUpdateBatch`, but leaves each `ChangeBatch` encoded: its exact length is the
 * credit to return, and each watch that shares it needs buffers of its own.
 */

import { BinaryReader, WireType } from "@bufbuild/protobuf/wire";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { decodeMessage } from "../transport/wire.js";

const BATCH_FIELDS = { updates: 1, lacksSequencer: 2 };
const UPDATE_FIELDS = { watchId: 1, batch: 2, error: 3, otherWatchIds: 4 };

export interface Update {
  watchIds: number[];
  batch?: Buffer;
  error?: v1.Error;
}

export interface UpdateBatch {
  updates: Update[];
  lacksSequencer: boolean;
}

export function decodeUpdateBatch(message: Buffer): UpdateBatch {
  const reader = new BinaryReader(message);
  const batch: UpdateBatch = { updates: [], lacksSequencer: false };
  while (reader.pos < reader.len) {
    const [field, wireType] = reader.tag();
    if (field === BATCH_FIELDS.updates) batch.updates.push(readUpdate(reader));
    else if (field === BATCH_FIELDS.lacksSequencer) batch.lacksSequencer = reader.bool();
    else reader.skip(wireType);
  }
  return batch;
}

function readUpdate(reader: BinaryReader): Update {
  const update: Update = { watchIds: [] };
  const end = reader.uint32() + reader.pos;
  while (reader.pos < end) {
    const [field, wireType] = reader.tag();
    if (field === UPDATE_FIELDS.batch) {
      update.batch = reader.bytes() as Buffer;
    } else if (field === UPDATE_FIELDS.error) {
      update.error = decodeMessage(v1.Error, reader.bytes() as Buffer);
    } else if (field !== UPDATE_FIELDS.watchId && field !== UPDATE_FIELDS.otherWatchIds) {
      reader.skip(wireType);
    } else if (wireType === WireType.Varint) {
      update.watchIds.push(Number(reader.uint64()));
    } else {
      const listEnd = reader.uint32() + reader.pos;
      while (reader.pos < listEnd) update.watchIds.push(Number(reader.uint64()));
    }
  }
  return update;
}
