import { Buffer } from 'node:buffer';
import { encodeInteger, openSection } from './module-reader.js';

const DATA_SECTION = 11;
const OPCODE_I32_CONST = 0x41;
const OPCODE_END = 0x0b;
const PAGE_BYTES = 4096;

/** Returns the data segments of `module`, and the function that builds a module with others. */
function readDataSection(module) {
  const { reader, replaceSection } = openSection(module, DATA_SECTION);
  const expectByte = (expected) => {
    const byte = reader.readByte();
    if (byte !== expected) throw new Error(`byte at offset ${reader.position - 1} of the data section is ${byte}, expected ${expected}`);
  };
  const segments = reader.readVector(() => {
    expectByte(0); // An active segment of memory 0.
    expectByte(OPCODE_I32_CONST);
    const address = reader.readInteger();
    expectByte(OPCODE_END);
    return { address, bytes: reader.readBytes(reader.readInteger()) };
  });

  const replaceSegments = (replacements) => {
    const parts = replacements.flatMap(({ address, bytes }) => [Buffer.from([0, OPCODE_I32_CONST, ...encodeInteger(address), OPCODE_END, ...encodeInteger(bytes.length)]), bytes]);
    return replaceSection([Buffer.from(encodeInteger(replacements.length)), ...parts]);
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
