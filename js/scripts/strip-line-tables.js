import { Buffer } from 'node:buffer';

// The layouts are those of pcHeader and _func in the Go runtime, since Go 1.20.
export const HEADER_START = Buffer.from([0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8]);
export const HEADER = { functionCount: 8, functionNames: 32, unitTable: 40, valueTables: 56, functionTable: 64 };
const FUNCTION = { stackTable: 16, fileTable: 20, lineTable: 24, dataTableCount: 28, unit: 32, startLine: 36, dataTables: 44 };

/** Returns the end of a table of (value delta, program counter delta) varints, which a later value delta of zero terminates. */
function findTableEnd(tables, start) {
  let position = start;
  do {
    for (let count = 0; count < 2; count++) while (tables[position++] & 0x80);
  } while (tables[position] !== 0);
  return position + 1;
}

/**
 * Removes, in place, the file names and line numbers from a module whose data is one segment. The runtime reads an
 * offset of zero as "unknown", so a panic still names its functions. The tables for unwinding and collection stay.
 */
export function stripLineTables(module) {
  const header = module.indexOf(HEADER_START);
  // A later Go release with another layout gives a larger module that is still correct.
  if (header < 0) return module;
  const readHeader = (name) => module.readUInt32LE(header + HEADER[name]);
  const functionTable = header + readHeader('functionTable');
  const tables = module.subarray(header + readHeader('valueTables'), functionTable);
  const original = Buffer.from(tables);
  module.fill(0, header + readHeader('unitTable'), functionTable);

  const movedOffsets = new Map([[0, 0]]);
  let size = 1;
  const keepTable = (field) => {
    const offset = module.readUInt32LE(field);
    if (!movedOffsets.has(offset)) {
      movedOffsets.set(offset, size);
      size += original.copy(tables, size, offset, findTableEnd(original, offset));
    }
    module.writeUInt32LE(movedOffsets.get(offset), field);
  };
  for (let index = 0; index < readHeader('functionCount'); index++) {
    const start = functionTable + module.readUInt32LE(functionTable + 8 * index + 4);
    for (const name of ['fileTable', 'lineTable', 'unit', 'startLine']) module.writeUInt32LE(0, start + FUNCTION[name]);
    keepTable(start + FUNCTION.stackTable);
    for (let table = 0; table < module.readUInt32LE(start + FUNCTION.dataTableCount); table++) keepTable(start + FUNCTION.dataTables + 4 * table);
  }
  return module;
}
