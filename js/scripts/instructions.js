// Reads and replaces the instructions of a module's Go functions.
import { Buffer } from 'node:buffer';
import { encodeInteger, ModuleReader, openSection } from './module-reader.js';

const [FUNCTION_SECTION, CODE_SECTION] = [3, 10];
export const [BLOCK, LOOP, IF, END, BR, BR_IF, BR_TABLE, RETURN, CALL, CALL_INDIRECT, SELECT] = [0x02, 0x03, 0x04, 0x0b, 0x0c, 0x0d, 0x0e, 0x0f, 0x10, 0x11, 0x1b];
export const [LOCAL_GET, LOCAL_SET, LOCAL_TEE, GLOBAL_SET, I32_LOAD, I32_STORE, I64_STORE, I64_STORE32] = [0x20, 0x21, 0x22, 0x24, 0x28, 0x36, 0x37, 0x3e];
export const [I32_CONST, I64_CONST, F32_CONST, F64_CONST, I32_EQZ, I64_EQZ, I32_ADD, I64_ADD, I64_ROTR] = [0x41, 0x42, 0x43, 0x44, 0x45, 0x50, 0x6a, 0x7c, 0x8a];
export const [I32_WRAP, I64_EXTEND_U, I64_EXTEND32_S, PREFIX] = [0xa7, 0xad, 0xc4, 0xfc];
export const [EMPTY_TYPE, I64_TYPE, I32_TYPE] = [0x40, 0x7e, 0x7f];
/** The number of immediates of memory.copy and memory.fill, by the integer after PREFIX. The conversions from 0 to 7 have none. */
const PREFIXED_IMMEDIATE_COUNTS = [0, 0, 0, 0, 0, 0, 0, 0, undefined, undefined, 2, 1];
/** Go's functions have the first type. Their parameter is the point at which they resume, and their first local the stack pointer. */
const GO_FUNCTION_TYPE = 0;
export const [RESUME_LOCAL, STACK_LOCAL] = [0, 1];

export const opensBlock = (opcode) => opcode >= BLOCK && opcode <= IF;

function countImmediates(opcode, reader) {
  if (opcode === BR_TABLE) return reader.readInteger() + 1;
  if (opcode === PREFIX) return PREFIXED_IMMEDIATE_COUNTS[reader.readInteger()];
  const isBetween = (first, last) => opcode >= first && opcode <= last;
  if (opcode === CALL_INDIRECT || isBetween(I32_LOAD, I64_STORE32)) return 2;
  if (opcode === CALL || opensBlock(opcode) || isBetween(BR, BR_IF) || isBetween(LOCAL_GET, GLOBAL_SET) || isBetween(I64_STORE32 + 1, I64_CONST)) return 1;
  return opcode <= IF + 1 || opcode === END || opcode === RETURN || isBetween(SELECT - 1, SELECT) || isBetween(F32_CONST, I64_EXTEND32_S) ? 0 : undefined;
}

/** The immediates are read as unsigned, and `immediate` is the first. */
function readInstruction(reader) {
  const [start, opcode] = [reader.position, reader.readByte()];
  const count = countImmediates(opcode, reader);
  if (count === undefined) throw new Error(`opcode 0x${opcode.toString(16)} is unknown`);
  const immediates = Array.from({ length: count }, () => reader.readInteger());
  reader.readBytes({ [F32_CONST]: 4, [F64_CONST]: 8 }[opcode] ?? 0);
  return { opcode, immediate: immediates[0], immediates, bytes: reader.bytes.subarray(start, reader.position) };
}

/** Returns a function's declarations of locals, as pairs of a count and a type, and its instructions with the number of blocks around each. */
export function readFunction(body) {
  const reader = new ModuleReader(body);
  const locals = reader.readVector(() => [reader.readInteger(), reader.readByte()]);
  const instructions = [];
  for (let depth = 0; reader.position < body.length; ) {
    const instruction = Object.assign(readInstruction(reader), { depth });
    instructions.push(instruction);
    depth += opensBlock(instruction.opcode) ? 1 : instruction.opcode === END ? -1 : 0;
  }
  return { locals, instructions };
}

export const encodeLocals = (locals) => [...encodeInteger(locals.length), ...locals.flatMap(([count, type]) => [...encodeInteger(count), type])];

/** Returns `module` with the result of `replaceBody` for each Go function and its index in the code section. */
export function replaceFunctions(module, replaceBody) {
  const functions = openSection(module, FUNCTION_SECTION).reader;
  const types = functions.readVector(() => functions.readInteger());
  const { reader, replaceSection } = openSection(module, CODE_SECTION);
  const bodies = reader.readVector(() => reader.readBytes(reader.readInteger())).map((body, index) => (types[index] === GO_FUNCTION_TYPE ? replaceBody(body, index) : body));
  return replaceSection([Buffer.from(encodeInteger(bodies.length)), ...bodies.flatMap((body) => [Buffer.from(encodeInteger(body.length)), body])]);
}
