// Around each call Go emits a return address that contains the caller's index, and a branch whose depth depends on the call's position.
// Both keep brotli from matching one call with another. These equivalent instructions are longer, and compress 100 KB better.
import { Buffer } from 'node:buffer';
import { encodeInteger, ModuleReader, openSection } from './module-reader.js';

const [FUNCTION_SECTION, CODE_SECTION] = [3, 10];
const [BLOCK, IF, END, BR, BR_IF, BR_TABLE, RETURN, CALL, CALL_INDIRECT, SELECT] = [0x02, 0x04, 0x0b, 0x0c, 0x0d, 0x0e, 0x0f, 0x10, 0x11, 0x1b];
const [LOCAL_GET, LOCAL_SET, LOCAL_TEE, GLOBAL_SET, I32_LOAD, I64_STORE, I64_STORE32] = [0x20, 0x21, 0x22, 0x24, 0x28, 0x37, 0x3e];
const [I32_CONST, I64_CONST, F32_CONST, F64_CONST, I64_ADD, I64_EXTEND32_S, PREFIX] = [0x41, 0x42, 0x43, 0x44, 0x7c, 0xc4, 0xfc];
const [EMPTY_TYPE, I64_TYPE, I32_TYPE] = [0x40, 0x7e, 0x7f];
/** The number of immediates of memory.copy and memory.fill, by the integer after PREFIX. The conversions from 0 to 7 have none. */
const PREFIXED_IMMEDIATE_COUNTS = [0, 0, 0, 0, 0, 0, 0, 0, undefined, undefined, 2, 1];
/** Go's functions have the first type. Their parameter is the point at which they resume, and their first local the stack pointer. */
const GO_FUNCTION_TYPE = 0;
/** The added local, which holds the part that the function's return addresses have in common. */
const BASE_LOCAL = 2;
const ADDRESSES_PER_FUNCTION = 0x10000;
/** The end of a function that returns 1, to unwind the stack, after a branch out of its outermost block. */
const UNWIND_EXIT = Buffer.from([END, I32_CONST, 1, END]);

const opensBlock = (opcode) => opcode >= BLOCK && opcode <= IF;

function countImmediates(opcode, reader) {
  if (opcode === BR_TABLE) return reader.readInteger() + 1;
  if (opcode === PREFIX) return PREFIXED_IMMEDIATE_COUNTS[reader.readInteger()];
  const isBetween = (first, last) => opcode >= first && opcode <= last;
  if (opcode === CALL_INDIRECT || isBetween(I32_LOAD, I64_STORE32)) return 2;
  if (opcode === CALL || opensBlock(opcode) || isBetween(BR, BR_IF) || isBetween(LOCAL_GET, GLOBAL_SET) || isBetween(I64_STORE32 + 1, I64_CONST)) return 1;
  return opcode <= IF + 1 || opcode === END || opcode === RETURN || isBetween(SELECT - 1, SELECT) || isBetween(F32_CONST, I64_EXTEND32_S) ? 0 : undefined;
}

/** `immediate` is the first one, read as unsigned. */
function readInstruction(reader) {
  const [start, opcode] = [reader.position, reader.readByte()];
  const count = countImmediates(opcode, reader);
  if (count === undefined) throw new Error(`opcode 0x${opcode.toString(16)} is unknown`);
  const [immediate] = Array.from({ length: count }, () => reader.readInteger());
  reader.readBytes({ [F32_CONST]: 4, [F64_CONST]: 8 }[opcode] ?? 0);
  return { opcode, immediate, bytes: reader.bytes.subarray(start, reader.position) };
}

/** Reports whether the instruction at `index` is a positive constant that is stored at a new stack pointer. */
function isReturnAddress(instructions, index) {
  const { opcode, immediate, bytes } = instructions[index];
  return opcode === I64_CONST && immediate < 2 ** 32 && bytes.at(-1) < 0x40 && instructions[index - 2]?.opcode === GLOBAL_SET && instructions[index + 1]?.opcode === I64_STORE;
}

function normalizeFunction(body) {
  const reader = new ModuleReader(body);
  const [firstLocals, ...otherLocals] = reader.readVector(() => [reader.readInteger(), reader.readByte()]);
  const instructions = [];
  for (let depth = 0; reader.position < body.length; ) {
    const instruction = readInstruction(reader);
    instructions.push({ ...instruction, depth });
    depth += opensBlock(instruction.opcode) ? 1 : instruction.opcode === END ? -1 : 0;
  }
  const firstAddress = instructions.find((_, index) => isReturnAddress(instructions, index))?.immediate;
  if (!firstAddress || firstLocals?.[0] !== 1 || firstLocals[1] !== I32_TYPE || !body.subarray(-UNWIND_EXIT.length).equals(UNWIND_EXIT)) return body;

  const base = firstAddress - (firstAddress % ADDRESSES_PER_FUNCTION);
  const locals = [firstLocals, [1, I64_TYPE], ...otherLocals];
  const output = [...encodeInteger(locals.length), ...locals.flatMap(([count, type]) => [...encodeInteger(count), type]), I64_CONST, ...encodeInteger(base), LOCAL_SET, BASE_LOCAL];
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
  const functions = openSection(module, FUNCTION_SECTION).reader;
  const types = functions.readVector(() => functions.readInteger());
  const { reader, replaceSection } = openSection(module, CODE_SECTION);
  const bodies = reader.readVector(() => reader.readBytes(reader.readInteger())).map((body, index) => (types[index] === GO_FUNCTION_TYPE ? normalizeFunction(body) : body));
  return replaceSection([Buffer.from(encodeInteger(bodies.length)), ...bodies.flatMap((body) => [Buffer.from(encodeInteger(body.length)), body])]);
}
