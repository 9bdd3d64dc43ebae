import { afterEach, expect, test, vi } from 'vitest';
import { TrackerSockets } from '../src/worker/tracker-sockets.ts';
import type { WasmPeer } from '../src/worker/wasm-peer.ts';

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

test('a lost tracker is dialed again until the disconnection, and each failure is reported once', () => {
  vi.useFakeTimers();
  const sockets: FakeSocket[] = [];
  class FakeSocket {
    onopen?: () => void;
    onerror?: () => void;
    onclose?: () => void;
    close = vi.fn();

    constructor() {
      sockets.push(this);
    }
  }
  vi.stubGlobal('WebSocket', FakeSocket);
  const call = vi.fn();
  const trackers = new TrackerSockets(['ws://a.test', 'ws://b.test'], { call } as unknown as WasmPeer);
  trackers.connect();
  sockets[1]?.onopen?.();
  sockets[0]?.onerror?.();
  trackers.redial(0, 1000);
  sockets[0]?.onclose?.();
  vi.advanceTimersByTime(1000);
  sockets[2]?.onopen?.();
  vi.advanceTimersByTime(60_000);
  expect(call.mock.calls.map(([, numbers]) => numbers as unknown)).toEqual([[1, true], [0, false], [0, true]]);
  expect(sockets.map(({ close }) => close.mock.calls.length)).toEqual([0, 0, 0]);

  sockets[2]?.onclose?.();
  trackers.redial(0, 1000);
  trackers.disconnect();
  vi.advanceTimersByTime(60_000);
  expect(sockets).toHaveLength(3);
});
