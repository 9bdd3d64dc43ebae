import { Buffer } from 'node:buffer';

const HEADER_BYTES = 8;

/** Returns the non-negative `value` as LEB128 that is valid as an unsigned integer and, unless `isUnsigned`, as a signed one. */
export function encodeInteger(value, isUnsigned = false) {
  return value < (isUnsigned ? 0x80 : 0x40) ? [value] : [(value % 0x80) | 0x80, ...encodeInteger(Math.floor(value / 0x80), isUnsigned)];
}

/** Reads the binary format of WebAssembly. */
export class ModuleReader {
  position = 0;

  constructor(bytes) {
    this.bytes = bytes;
  }

  readBytes(count) {
    if (this.position + count > this.bytes.length) throw new Error(`${count} bytes at offset ${this.position} exceed the length ${this.bytes.length}`);
    return this.bytes.subarray(this.position, (this.position += count));
  }

  readByte() {
    return this.readBytes(1)[0];
  }

  /** Reads unsigned LEB128. */
  readInteger() {
    let value = 0;
    for (let shift = 0, byte = 0x80; byte & 0x80; shift += 7) {
      byte = this.readByte();
      value += (byte & 0x7f) * 2 ** shift;
    }
    return value;
  }

  readVector(readElement) {
    return Array.from({ length: this.readInteger() }, readElement);
  }
}

/** Returns a reader of the section `id` of `module`, and the function that builds a module with other parts as that section. */
export function openSection(module, id) {
  const reader = new ModuleReader(module);
  reader.readBytes(HEADER_BYTES);
  while (reader.position < module.length) {
    const [start, sectionId, content] = [reader.position, reader.readByte(), reader.readBytes(reader.readInteger())];
    if (sectionId !== id) continue;
    const replaceSection = (parts) => {
      const replacement = Buffer.concat(parts);
      return Buffer.concat([module.subarray(0, start), Buffer.from([id, ...encodeInteger(replacement.length)]), replacement, module.subarray(reader.position)]);
    };
    return { reader: new ModuleReader(content), replaceSection };
  }
  throw new Error(`module has no section ${id}`);
}
