import { Buffer } from 'node:buffer';
import { findFunctionTable } from './function-table.js';

// A program counter in WebAssembly is a function's index times 65,536, so each function has 16 of the runtime's findfuncbuckets.
const BUCKET_BYTES = 20;
const BUCKETS_PER_FUNCTION = 16;

/**
 * Zeroes, in place, the index from program counters to functions in a module whose data is one segment. It takes 2 MB, both in
 * the browser's copy of the module and in its memory. The runtime's findfunc searches forward from a bucket's function, so it stays
 * correct, and only the scan of a stack calls it. A module with another layout stays as it is.
 */
export function clearFunctionBuckets(module) {
  const table = findFunctionTable(module);
  if (table === undefined) return module;
  const expected = Buffer.alloc(BUCKET_BYTES * BUCKETS_PER_FUNCTION * (table.functions.length - 1));
  for (let offset = 0; offset < expected.length; offset += BUCKET_BYTES) expected.writeUInt32LE(Math.floor(offset / BUCKET_BYTES / BUCKETS_PER_FUNCTION), offset);
  // A search for all of it would compare the long runs of zeros at its start many times.
  const probeOffset = BUCKET_BYTES * BUCKETS_PER_FUNCTION;
  const start = module.indexOf(expected.subarray(probeOffset, 4 * probeOffset), table.functions.at(-1)) - probeOffset;
  const isFound = start >= 0 && expected.equals(module.subarray(start, start + expected.length));
  return isFound ? module.fill(0, start, start + expected.length) : module;
}
