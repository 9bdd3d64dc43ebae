import { Buffer } from 'node:buffer';
import { findFunctionTable, FUNCTION } from './function-table.js';

// The indexes are the PCDATA and FUNCDATA constants of Go's internal/abi. WebAssembly has no asynchronous preemption.
const UNUSED_TABLES = { unsafePoint: 0, inliningTreeIndex: 2, argumentLivenessIndex: 3 };
const UNUSED_DATA = { inliningTree: 3, argumentInfo: 5, argumentLiveness: 6 };
const NO_DATA = 0xffffffff;
const MODULE_DATA = { header: 0, functionNamesLength: 16, functionData: 320 };
// A function's entry, with its offsets and padding.
const MAX_ENTRY_BYTES = 160;

/** Returns the end of a table of (value delta, program counter delta) varints, which a later value delta of zero terminates. */
function findTableEnd(tables, start) {
  let position = start;
  do {
    for (let count = 0; count < 2; count++) while (tables[position++] & 0x80);
  } while (tables[position] !== 0);
  return position + 1;
}

/** Returns the offsets of `count` fields of four bytes from `start` on. */
const listFields = (start, count) => Array.from({ length: count }, (_, index) => start + 4 * index);

const listTableFields = (module, start) => listFields(start + FUNCTION.dataTables, module.readUInt32LE(start + FUNCTION.dataTableCount));

const listDataFields = (module, start) => listFields(start + FUNCTION.dataTables + 4 * listTableFields(module, start).length, module[start + FUNCTION.dataCount]);

/** Removes the file names, and the tables by program counter that only a traceback reads. An offset of zero means "unknown". */
function stripValueTables(module, { unitTable, valueTables, functionTable, functions }) {
  const tables = module.subarray(valueTables, functionTable);
  const original = Buffer.from(tables);
  module.fill(0, unitTable, functionTable);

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
  for (const start of functions) {
    for (const name of ['fileTable', 'lineTable', 'unit', 'startLine']) module.writeUInt32LE(0, start + FUNCTION[name]);
    keepTable(start + FUNCTION.stackTable);
    for (const [index, field] of listTableFields(module, start).entries()) {
      if (Object.values(UNUSED_TABLES).includes(index)) module.writeUInt32LE(0, field);
      else keepTable(field);
    }
  }
}

/** Unlinks the data that only a traceback reads, and returns the offset of every item with whether it is still in use. */
function unlinkFunctionData(module, functions) {
  const isUsed = new Map();
  for (const start of functions) {
    for (const [index, field] of listDataFields(module, start).entries()) {
      const offset = module.readUInt32LE(field);
      const isKept = !Object.values(UNUSED_DATA).includes(index);
      if (offset !== NO_DATA) isUsed.set(offset, isKept || isUsed.get(offset) === true);
      if (!isKept) module.writeUInt32LE(NO_DATA, field);
    }
  }
  return isUsed;
}

/**
 * Returns where the functions' data start, from the runtime's moduledata. It returns undefined unless
 * they directly follow the last function's entry, which confirms that the layout is that of Go 1.26.
 */
function findFunctionData(module, { header, functionNames, unitTable, functions }) {
  const lengthAndCapacity = Buffer.from(new BigUint64Array(2).fill(BigInt(unitTable - functionNames)).buffer);
  const match = module.indexOf(lengthAndCapacity, header);
  if (match < 0) return undefined;
  const readField = (name) => module.readUInt32LE(match - MODULE_DATA.functionNamesLength + MODULE_DATA[name]);
  const start = header + readField('functionData') - readField('header');
  return start > functions.at(-1) && start < functions.at(-1) + MAX_ENTRY_BYTES ? start : undefined;
}

/**
 * Removes, in place, the file names, line numbers, inlined calls and arguments from the tracebacks of a module whose
 * data is one segment. A panic still names its functions. The tables for unwinding and collection stay.
 */
export function stripTracebackTables(module) {
  const table = findFunctionTable(module);
  if (table === undefined) return module;
  stripValueTables(module, table);
  const isUsed = unlinkFunctionData(module, table.functions);
  const dataStart = findFunctionData(module, table);
  if (dataStart === undefined) return module;
  const offsets = [...isUsed.keys()].sort((a, b) => a - b);
  for (const [index, offset] of offsets.slice(0, -1).entries()) {
    if (!isUsed.get(offset)) module.fill(0, dataStart + offset, dataStart + offsets[index + 1]);
  }
  return module;
}
