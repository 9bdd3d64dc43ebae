import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { scheduleGarbageCollection } from '../src/garbage-collection.ts';

const allocateBuffer = vi.fn();

beforeEach(() => {
  vi.useFakeTimers();
  allocateBuffer.mockClear();
});
afterEach(() => {
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

function countAllocations(durationMs: number): number {
  const original = ArrayBuffer;
  vi.stubGlobal('ArrayBuffer', allocateBuffer);
  const stop = scheduleGarbageCollection();
  vi.advanceTimersByTime(durationMs);
  stop();
  vi.advanceTimersByTime(durationMs);
  vi.stubGlobal('ArrayBuffer', original);
  return allocateBuffer.mock.calls.length;
}

test.each([
  { thread: 'a Worker', document: undefined, memory: undefined, expectedCount: 3 },
  { thread: 'a page with a small heap', document: {}, memory: { usedJSHeapSize: 5e6 }, expectedCount: 3 },
  { thread: 'a page with a large heap', document: {}, memory: { usedJSHeapSize: 50e6 }, expectedCount: 0 },
  { thread: 'a page outside Chromium', document: {}, memory: undefined, expectedCount: 0 },
])('$thread forces $expectedCount collections in a minute, and none after it stops', ({ document, memory, expectedCount }) => {
  vi.stubGlobal('document', document);
  vi.stubGlobal('performance', { memory });
  expect(countAllocations(60_000)).toBe(expectedCount);
});
