import { Buffer } from 'node:buffer';

// The layouts are those of pcHeader and _func in the Go runtime, since Go 1.20.
const HEADER_START = Buffer.from([0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8]);
const HEADER = { functionCount: 8, functionNames: 32, unitTable: 40, valueTables: 56, functionTable: 64 };
export const FUNCTION = { name: 4, stackTable: 16, fileTable: 20, lineTable: 24, dataTableCount: 28, unit: 32, startLine: 36, dataCount: 43, dataTables: 44 };

/**
 * Returns the offsets of the runtime's tables and of each function's entry in a module whose data is one segment.
 * It returns undefined for a later Go release with another layout, whose module stays larger and correct.
 */
export function findFunctionTable(module) {
  const header = module.indexOf(HEADER_START);
  if (header < 0) return undefined;
  const findTable = (name) => header + module.readUInt32LE(header + HEADER[name]);
  const functionTable = findTable('functionTable');
  const functions = Array.from({ length: module.readUInt32LE(header + HEADER.functionCount) }, (_, index) => functionTable + module.readUInt32LE(functionTable + 8 * index + 4));
  return { header, functionNames: findTable('functionNames'), unitTable: findTable('unitTable'), valueTables: findTable('valueTables'), functionTable, functions };
}
