// The fields `export` and `export_end`, with which an export describes itself.

const CRC32_TABLE = Uint32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  return crc;
});

function updateCrc32(previousCrc, bytes) {
  let crc = ~previousCrc;
  for (const byte of bytes) crc = (crc >>> 8) ^ CRC32_TABLE[(crc ^ byte) & 0xff];
  return ~crc >>> 0;
}

/** Returns the encoded `rows` and `lastLines`, with `start` in the first and the digest in the last. */
export function addManifest(start, rows, lastLines, signedDigest) {
  const lines = [...rows, ...lastLines];
  if (lines.length === 0) return lines;
  const encoder = new TextEncoder();
  const crc = rows.reduce((previousCrc, row) => updateCrc32(previousCrc, encoder.encode(row)), 0);
  const addFields = (index, fields) => {
    lines[index] = `${JSON.stringify({ ...JSON.parse(lines[index]), ...fields })}\n`;
  };
  const digest = `crc32:${crc.toString(16).padStart(8, "0")}`;
  addFields(0, { export: start });
  const end = { row_count: rows.length, digest, signed_digest: signedDigest };
  addFields(lines.length - 1, { export_end: end });
  return lines;
}
