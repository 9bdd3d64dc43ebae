// A quarter of all calls are those of runtime.sigpanic after a nil check, each with a return address of its own. Such a call never returns,
// and the runtime takes no stack map from its address (unwinder.resolveInternal). Without line numbers, it yields only the function and its frame's size.
import { Buffer } from 'node:buffer';
import { findFunctionTable, FUNCTION } from './function-table.js';
import { CALL, encodeLocals, I32_CONST, I64_CONST, I64_STORE, readFunction, replaceFunctions } from './instructions.js';
import { encodeInteger, ModuleReader } from './module-reader.js';

const ADDRESSES_PER_FUNCTION = 0x10000;
const CALL_OPCODES = [I64_CONST, I64_STORE, I32_CONST, CALL];

/** Returns the first offset in a function that has the frame size of `offset`. `stackTable` has pairs of a change of that size and a number of offsets. */
function findFrameStart(stackTable, offset) {
  const reader = new ModuleReader(stackTable);
  for (let start = 0; ; ) {
    if (reader.readInteger() === 0) throw new Error(`offset ${offset} is outside the function's stack table, which ends at ${start}`);
    const end = start + reader.readInteger();
    if (offset < end) return start;
    start = end;
  }
}

/** Returns a module in which the nil checks of a function have one return address. The data of `module` is one segment, with all function names. */
export function mergeNilCheckAddresses(module) {
  const table = findFunctionTable(module);
  if (table === undefined) return module;
  const nameOffset = module.indexOf('\0runtime.sigpanic\0', table.functionNames) + 1 - table.functionNames;
  const panicIndex = table.functions.findIndex((start) => module.readUInt32LE(start + FUNCTION.name) === nameOffset);
  if (panicIndex < 0) return module;
  const importCount = globalThis.WebAssembly.Module.imports(new globalThis.WebAssembly.Module(module)).length;
  return replaceFunctions(module, (body, functionIndex) => {
    const { locals, instructions } = readFunction(body);
    const stackTable = module.subarray(table.valueTables + module.readUInt32LE(table.functions[functionIndex] + FUNCTION.stackTable));
    const parts = instructions.map(({ immediate, bytes }, index) => {
      const isNilCheck = CALL_OPCODES.every((opcode, distance) => instructions[index + distance]?.opcode === opcode) && instructions[index + 3].immediate === importCount + panicIndex;
      if (!isNilCheck) return bytes;
      const offset = immediate % ADDRESSES_PER_FUNCTION;
      // The runtime takes an offset of zero for a function that has not started.
      return Buffer.from([I64_CONST, ...encodeInteger(immediate - offset + Math.min(offset, findFrameStart(stackTable, offset) || 1))]);
    });
    return Buffer.concat([Buffer.from(encodeLocals(locals)), ...parts]);
  });
}
