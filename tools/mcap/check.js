// Reads a file from `leash log export --mcap` with the format's own library, by its index as
// Foxglove does and again as a stream, and checks each message against its schema.
//   npm install --no-package-lock && node check.js FILE
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { McapIndexedReader, McapStreamReader } from "@mcap/core";
import { decompress } from "fzstd";

const bytes = new Uint8Array(readFileSync(process.argv[2]));
const decompressHandlers = { zstd: (packed) => decompress(packed) };
const parse = (data) => JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(data));

function check(value, schema) {
  if (schema.type === "object") {
    assert.deepEqual(Object.keys(value).sort(), Object.keys(schema.properties).sort());
    for (const key in value) check(value[key], schema.properties[key]);
  } else if (schema.type === "array") {
    for (const item of value) check(item, schema.items);
  } else {
    assert(schema.type === "integer" ? Number.isInteger(value) : typeof value === schema.type);
  }
}

const reader = await McapIndexedReader.Initialize({
  readable: {
    size: async () => BigInt(bytes.length),
    read: async (offset, size) => bytes.slice(Number(offset), Number(offset + size)),
  },
  decompressHandlers,
});
const schemas = new Map([...reader.schemasById].map(([id, schema]) => [id, parse(schema.data)]));
const counts = new Map([...reader.channelsById.keys()].map((id) => [id, 0n]));
let time = reader.statistics.messageStartTime;
for await (const message of reader.readMessages({ validateCrcs: true })) {
  assert(message.logTime >= time);
  time = message.logTime;
  check(parse(message.data), schemas.get(reader.channelsById.get(message.channelId).schemaId));
  counts.set(message.channelId, counts.get(message.channelId) + 1n);
}
assert.equal(time, reader.statistics.messageEndTime);
assert.deepEqual(counts, reader.statistics.channelMessageCounts);

const stream = new McapStreamReader({ decompressHandlers, validateCrcs: true });
stream.append(bytes);
let streamed = 0n;
for (let record; (record = stream.nextRecord()); ) if (record.type === "Message") ++streamed;
assert(stream.done());
assert.equal(streamed, reader.statistics.messageCount);

for (const [id, count] of counts) console.log(`${reader.channelsById.get(id).topic} ${count}`);
