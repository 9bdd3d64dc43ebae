import { Buffer } from 'node:buffer';

const HEADER_BYTES = 8;
const DATA_SECTION = 11;
const OPCODE_I32_CONST = 0x41;
const OPCODE_END = 0x0b;
const PAGE_BYTES = 4096;

/** Returns `value` as five bytes of LEB128, which is valid as a signed and as an unsigned 32-bit integer. */
function encodeInteger(value) {
  return [0, 7, 14, 21, 28].map((shift) => ((value >>> shift) & 0x7f) | (shift < 28 ? 0x80 : 0));
}

/** Returns the data segments of `module`, and the function that builds a module with others. */
function readDataSection(module) {
  let position = HEADER_BYTES;
  const readInteger = () => {
    let value = 0;
    for (let shift = 0, byte = 0x80; byte & 0x80; shift += 7) {
      byte = module[position++];
      value += (byte & 0x7f) * 2 ** shift;
    }
    return value;
  };
  const expectByte = (expected) => {
    if (module[position++] !== expected) throw new Error(`byte at offset ${position - 1} is ${module[position - 1]}, expected ${expected}`);
  };

  let sectionStart = position;
  while (module[position++] !== DATA_SECTION) {
    if (position > module.length) throw new Error('module has no data section');
    const size = readInteger();
    sectionStart = position += size;
  }
  readInteger();
  const segments = Array.from({ length: readInteger() }, () => {
    expectByte(0); // An active segment of memory 0.
    expectByte(OPCODE_I32_CONST);
    const address = readInteger();
    expectByte(OPCODE_END);
    const size = readInteger();
    return { address, bytes: module.subarray(position, (position += size)) };
  });

  const replaceSegments = (replacements) => {
    const parts = replacements.flatMap(({ address, bytes }) => [Buffer.from([0, OPCODE_I32_CONST, ...encodeInteger(address), OPCODE_END, ...encodeInteger(bytes.length)]), bytes]);
    const body = Buffer.concat([Buffer.from(encodeInteger(replacements.length)), ...parts]);
    return Buffer.concat([module.subarray(0, sectionStart), Buffer.from([DATA_SECTION, ...encodeInteger(body.length)]), body, module.subarray(position)]);
  };
  return { segments, replaceSegments };
}

/**
 * Returns an equivalent module with one data segment. The Go linker starts a new segment after each
 * run of zeros, and the headers of those 47,000 segments compress 54 KB worse than the zeros.
 */
export function mergeDataSegments(module) {
  const { segments, replaceSegments } = readDataSection(module);
  const start = segments.reduce((lowest, { address }) => Math.min(lowest, address), Infinity);
  const end = segments.reduce((highest, { address, bytes }) => Math.max(highest, address + bytes.length), 0);
  const memory = Buffer.alloc(end - start);
  for (const { address, bytes } of segments) memory.set(bytes, address - start);
  return replaceSegments([{ address: start, bytes: memory }]);
}

/** Returns an equivalent module whose segments omit long runs of zeros. A page of memory that no segment writes is not resident. */
export function omitZeroPages(module) {
  const { segments, replaceSegments } = readDataSection(module);
  const zeroPage = Buffer.alloc(PAGE_BYTES);
  const parts = [];
  for (const { address, bytes } of segments) {
    for (let start = 0, end; start < bytes.length; start = end) {
      end = bytes.indexOf(zeroPage, start);
      if (end < 0) end = bytes.length;
      parts.push({ address: address + start, bytes: bytes.subarray(start, end) });
      while (bytes[end] === 0) end++;
    }
  }
  return replaceSegments(parts);
}
