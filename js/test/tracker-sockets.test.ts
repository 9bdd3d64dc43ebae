import { afterEach, expect, test, vi } from 'vitest';
import { TrackerSockets } from '../src/worker/tracker-sockets.ts';
import type { WasmPeer } from '../src/worker/wasm-peer.ts';

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

test('each failure of a socket is reported once, and nothing after the disconnection', () => {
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
  trackers.dial(7, 0);
  trackers.dial(7, 1);
  sockets[1]?.onopen?.();
  sockets[0]?.onerror?.();
  trackers.dial(7, 0);
  sockets[0]?.onclose?.();
  sockets[2]?.onopen?.();
  vi.advanceTimersByTime(60_000);
  expect(call.mock.calls.map(([, numbers]) => numbers as unknown)).toEqual([[7, 1, true], [7, 0, false], [7, 0, true]]);
  expect(sockets.map(({ close }) => close.mock.calls.length)).toEqual([0, 0, 0]);

  trackers.disconnect();
  sockets[2]?.onclose?.();
  expect([call.mock.calls.length, ...sockets.map(({ close }) => close.mock.calls.length)]).toEqual([3, 0, 1, 1]);
});
