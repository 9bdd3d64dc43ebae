import { expect, test } from 'vitest';
// @ts-expect-error The build's scripts have no type declarations.
import { normalizeCalls } from '../scripts/normalize-calls.js';
// @ts-expect-error It has none either.
import { simplifyInstructions } from '../scripts/simplify-instructions.js';

const encodeSize = ({ length }: number[]): number[] => [(length & 0x7f) | 0x80, length >> 7];
const buildSection = (id: number, content: number[]): number[] => [id, ...encodeSize(content), ...content];
const buildExport = (name: string, kind: number): number[] => [name.length, ...Buffer.from(name), kind, 0];

/** Returns a module with a memory, a global and the function `run`, which has Go's type and first local, and an i64 local. */
function buildModule(instructions: number[]): Buffer {
  const body = [2, 1, 0x7f, 1, 0x7e, ...instructions];
  return Buffer.from([
    ...[0, 0x61, 0x73, 0x6d, 1, 0, 0, 0],
    ...buildSection(1, [1, 0x60, 1, 0x7f, 1, 0x7f]),
    ...buildSection(3, [1, 0]),
    ...buildSection(5, [1, 0, 1]),
    ...buildSection(6, [1, 0x7f, 1, 0x41, 0, 0x0b]),
    ...buildSection(7, [2, ...buildExport('run', 0), ...buildExport('memory', 2)]),
    ...buildSection(10, [1, ...encodeSize(body), ...body]),
  ]);
}

function runModule(bytes: Buffer, argument: number): unknown[] {
  const { run, memory } = new WebAssembly.Instance(new WebAssembly.Module(Uint8Array.from(bytes))).exports as { run(argument: number): number; memory: WebAssembly.Memory };
  return [run(argument), ...new BigUint64Array(memory.buffer, 0, 3)];
}

const storeReturnAddress = (low: number, offset: number): number[] => [0x20, 1, 0x24, 0, 0x20, 1, 0x42, 0x80 | low, 0x80, 0xb0, 0xfd, 0x01, 0x37, 3, offset];

test.each([0, 1, 2])('a normalized function stores and returns the same for the argument %i', (argument) => {
  const module = buildModule([
    ...[0x42, 9, 0x21, 2, 0x02, 0x40, 0x02, 0x40], // local 2 = 9; block; block
    ...storeReturnAddress(2, 0),
    ...[0x20, 0, 0x41, 1, 0x46, 0x0d, 1], // 1 unwinds
    ...[0x20, 0, 0x41, 2, 0x46, 0x0d, 0], // 2 leaves the inner block
    ...storeReturnAddress(0x45, 8),
    ...[0x0b, 0x20, 1, 0x20, 2, 0x37, 3, 16, 0x41, 0, 0x0f], // end; store local 2; return 0
    ...[0x0b, 0x41, 1, 0x0b],
  ]);
  const normalized = normalizeCalls(module) as Buffer;
  expect(normalized).not.toEqual(module);
  expect(runModule(normalized, argument)).toEqual(runModule(module, argument));
});

test.each([0, 1, 2, 3, 4])('a simplified function stores and returns the same from the resume point %i', (argument) => {
  const jump = (point: number, label: number): number[] => [0x41, point, 0x21, 0, 0x0c, label];
  const addToStackPointer = (offset: number): number[] => [0x20, 1, 0xad, 0x42, offset, 0x7c, 0xa7];
  const increment = (offset: number): number[] => [...addToStackPointer(offset), ...addToStackPointer(offset), 0x29, 3, 0, 0x42, 1, 0x7c, 0x37, 3, 0];
  const module = buildModule([
    ...[0x03, 0x40, 0x02, 0x40, 0x02, 0x40, 0x02, 0x40, 0x02, 0x40, 0x20, 0, 0x0e, 4, 0, 0, 1, 2, 3, 0x0b], // loop; four blocks; the dispatch
    ...[...increment(0), ...jump(3, 3), 0x0b], // points 0 and 1 skip point 2
    ...[...increment(8), 0x20, 1, 0x29, 3, 8, 0x50, 0xad, 0x50, 0x04, 0x40, ...jump(4, 3), 0x0b, 0x0b], // point 2 skips point 3 unless its count is zero
    ...[...increment(16), ...jump(2, 1), 0x0b], // point 3 jumps back
    ...[...addToStackPointer(0x7f), 0xad, 0xa7, 0x0f, 0x0b, 0x00, 0x0b], // return the stack pointer minus one
  ]);
  const simplified = simplifyInstructions(module) as Buffer;
  expect(simplified.length).toBeLessThanOrEqual(module.length - 40);
  expect(runModule(simplified, argument)).toEqual(runModule(module, argument));
});

test('an unknown opcode fails the build', () => {
  expect(() => normalizeCalls(buildModule([0xfd, 0, 0x0b]))).toThrow('opcode 0xfd is unknown');
});
