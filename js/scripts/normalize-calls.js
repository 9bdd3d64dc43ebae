// Around each call Go emits a return address that contains the caller's index, and a branch whose depth depends on the call's position.
// Both keep brotli from matching one call with another. These equivalent instructions are longer, and compress 100 KB better.
import { Buffer } from 'node:buffer';
import { BLOCK, BR_IF, EMPTY_TYPE, encodeLocals, END, GLOBAL_SET, I32_CONST, I32_TYPE, I64_ADD, I64_CONST, I64_STORE, I64_TYPE, IF, LOCAL_GET, LOCAL_SET, LOCAL_TEE, opensBlock, readFunction, replaceFunctions, RETURN } from './instructions.js';
import { encodeInteger } from './module-reader.js';

/** The added local, which holds the part that the function's return addresses have in common. */
const BASE_LOCAL = 2;
const ADDRESSES_PER_FUNCTION = 0x10000;
/** The end of a function that returns 1, to unwind the stack, after a branch out of its outermost block. */
const UNWIND_EXIT = Buffer.from([END, I32_CONST, 1, END]);

/** Reports whether the instruction at `index` is a positive constant that is stored at a new stack pointer. */
function isReturnAddress(instructions, index) {
  const { opcode, immediate, bytes } = instructions[index];
  return opcode === I64_CONST && immediate < 2 ** 32 && bytes.at(-1) < 0x40 && instructions[index - 2]?.opcode === GLOBAL_SET && instructions[index + 1]?.opcode === I64_STORE;
}

function normalizeFunction(body) {
  const { locals: [firstLocals, ...otherLocals], instructions } = readFunction(body);
  const firstAddress = instructions.find((_, index) => isReturnAddress(instructions, index))?.immediate;
  if (!firstAddress || firstLocals?.[0] !== 1 || firstLocals[1] !== I32_TYPE || !body.subarray(-UNWIND_EXIT.length).equals(UNWIND_EXIT)) return body;

  const base = firstAddress - (firstAddress % ADDRESSES_PER_FUNCTION);
  const output = [...encodeLocals([firstLocals, [1, I64_TYPE], ...otherLocals]), I64_CONST, ...encodeInteger(base), LOCAL_SET, BASE_LOCAL];
  const exitBlockIndex = instructions.findLastIndex(({ opcode, depth }) => depth === 0 && opensBlock(opcode));
  instructions.forEach(({ opcode, immediate, bytes, depth }, index) => {
    const isUnwind = opcode === BR_IF && immediate === depth - 1 && index > exitBlockIndex && instructions[exitBlockIndex].opcode === BLOCK;
    if (isUnwind) output.push(IF, EMPTY_TYPE, I32_CONST, 1, RETURN, END);
    else if (isReturnAddress(instructions, index) && immediate >= base) output.push(LOCAL_GET, BASE_LOCAL, I64_CONST, ...encodeInteger(immediate - base), I64_ADD);
    else if (opcode >= LOCAL_GET && opcode <= LOCAL_TEE && immediate >= BASE_LOCAL) output.push(opcode, ...encodeInteger(immediate + 1));
    else output.push(...bytes);
  });
  return Buffer.from(output);
}

/** Returns an equivalent module in which the instructions around all calls are alike. */
export function normalizeCalls(module) {
  return replaceFunctions(module, normalizeFunction);
}
