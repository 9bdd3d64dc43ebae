// Go emits every jump as an assignment to the resume point and a branch to the function's dispatch, and computes 32-bit
// addresses and conditions in 64 bits. The equivalent instructions here are fewer, and compress better.
import { Buffer } from 'node:buffer';
import { BLOCK, BR, BR_IF, BR_TABLE, EMPTY_TYPE, encodeLocals, END, I32_ADD, I32_CONST, I32_EQZ, I32_LOAD, I32_STORE, I32_WRAP, I64_ADD, I64_CONST, I64_EQZ, I64_EXTEND32_S } from './instructions.js';
import { I64_EXTEND_U, I64_ROTR, I64_STORE32, IF, LOCAL_GET, LOCAL_SET, LOOP, opensBlock, readFunction, replaceFunctions, RESUME_LOCAL, STACK_LOCAL } from './instructions.js';
import { encodeInteger } from './module-reader.js';

/** Returns the loop that begins with the function's dispatch, and the block whose end each resume point follows. Nothing else may read the resume point. */
function findDispatch(instructions) {
  const reads = instructions.filter(({ opcode, immediate }) => opcode === LOCAL_GET && immediate === RESUME_LOCAL);
  const [index, loopIndex] = [instructions.indexOf(reads[0]), instructions.findIndex(({ opcode }) => opcode === LOOP)];
  const blocks = instructions.slice(loopIndex + 1, index).reverse();
  if (reads.length !== 1 || loopIndex < 0 || loopIndex > index || instructions[index + 1].opcode !== BR_TABLE || blocks.some(({ opcode }) => opcode !== BLOCK)) return undefined;
  return { loop: instructions[loopIndex], targets: instructions[index + 1].immediates.map((label) => blocks[label]) };
}

/** Returns the load or store whose address is on top of the stack before `start`, if only instructions with one result lie between them. */
function findAccess(instructions, start) {
  for (let index = start, valueCount = 0; ; index++) {
    const { opcode } = instructions[index];
    const isBetween = (first, last) => opcode >= first && opcode <= last;
    const isLoad = isBetween(I32_LOAD, I32_STORE - 1);
    if (isLoad ? valueCount === 0 : isBetween(I32_STORE, I64_STORE32) && valueCount === 1) return instructions[index];
    const operandCount = opcode === LOCAL_GET || isBetween(I32_CONST, I64_CONST) ? 0 : isLoad || isBetween(I32_WRAP, I64_EXTEND32_S) ? 1 : isBetween(I64_ADD, I64_ROTR) ? 2 : Infinity;
    if (operandCount > valueCount) return undefined;
    valueCount += 1 - operandCount;
  }
}

function simplifyFunction(body) {
  const { locals, instructions } = readFunction(body);
  const dispatch = findDispatch(instructions);
  const output = encodeLocals(locals);
  /** The instructions that have opened the blocks around the current one, by depth. */
  const openBlocks = [];
  const hasOpcodes = (start, ...opcodes) => opcodes.every((opcode, offset) => instructions[start + offset]?.opcode === opcode);
  /** Returns the block whose end the jump at `start` leads to, if that is still open. */
  const findForwardTarget = (start) => {
    if (!dispatch || !hasOpcodes(start, I32_CONST, LOCAL_SET, BR) || instructions[start + 1].immediate !== RESUME_LOCAL) return undefined;
    const [target, { depth, immediate }] = [dispatch.targets[instructions[start].immediate], instructions[start + 2]];
    return openBlocks[depth - 1 - immediate] === dispatch.loop && target && openBlocks[target.depth] === target ? target : undefined;
  };
  for (let index = 0; index < instructions.length; ) {
    const instruction = instructions[index];
    const replace = (count, ...bytes) => ((index += count), output.push(...bytes));
    const branchTo = (target) => encodeInteger(instruction.depth - 1 - target.depth);
    openBlocks.length = instruction.depth;
    const conditionalTarget = hasOpcodes(index, IF, I32_CONST, LOCAL_SET, BR, END) && instruction.bytes[1] === EMPTY_TYPE && findForwardTarget(index + 1);
    const target = findForwardTarget(index);
    // A constant of up to four bytes has the same encoding in both widths.
    const addend = hasOpcodes(index, I64_EXTEND_U, I64_CONST, I64_ADD, I32_WRAP) && instructions[index + 1].bytes.length <= 5 ? instructions[index + 1] : undefined;
    // An address in a stack frame does not overflow.
    const isInFrame = addend && addend.bytes.at(-1) < 0x40 && hasOpcodes(index - 1, LOCAL_GET) && instructions[index - 1].immediate === STACK_LOCAL;
    const access = isInFrame && findAccess(instructions, index + 4);
    if (access) access.bytes = [access.opcode, access.immediate, ...encodeInteger(access.immediates[1] + addend.immediate, true)];
    if (conditionalTarget) replace(5, BR_IF, ...branchTo(conditionalTarget));
    else if (target) replace(3, BR, ...branchTo(target));
    else if (access) replace(4);
    else if (addend) replace(4, I32_CONST, ...addend.bytes.subarray(1), I32_ADD);
    else if (hasOpcodes(index, I64_EXTEND_U, I64_EQZ)) replace(2, I32_EQZ);
    else if (hasOpcodes(index, I64_EXTEND_U, I32_WRAP)) replace(2);
    else replace(1, ...instruction.bytes);
    if (opensBlock(instruction.opcode)) openBlocks.push(instruction);
  }
  return Buffer.from(output);
}

/** Returns an equivalent module with direct forward jumps, and without conversions that have no effect. */
export function simplifyInstructions(module) {
  return replaceFunctions(module, simplifyFunction);
}
