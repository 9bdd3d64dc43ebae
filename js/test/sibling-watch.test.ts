import { readFileSync } from 'node:fs';
import { IDBFactory, IDBKeyRange } from 'fake-indexeddb';
import { expect, onTestFinished, test, vi, type Mock } from 'vitest';
import type { WorkerMessage } from '../src/engine/messages.ts';
import { Driver } from '../src/worker/driver.ts';
import { HeldStore } from '../src/worker/held-store.ts';
import { SiblingWatch } from '../src/worker/sibling-watch.ts';
import { WasmPeer } from '../src/worker/wasm-peer.ts';

/** Delivers each message at once to the other open channels of its name. */
class FakeChannel {
  static readonly instances = new Set<FakeChannel>();
  onmessage: ((event: { data: unknown }) => void) | undefined;
  readonly name: string;

  constructor(name: string) {
    this.name = name;
    FakeChannel.instances.add(this);
  }

  postMessage(data: unknown): void {
    for (const other of FakeChannel.instances) if (other !== this && other.name === this.name) other.onmessage?.({ data });
  }

  close(): void {
    FakeChannel.instances.delete(this);
  }
}

const OPTIONS = { namespace: 'shop', trackers: ['ws://tracker.test'], device: 8, isMobile: false, isReceiveOnly: false, hasDirectFallback: false, curveUrl: '', signers: '{}' };

function createBridge(): { isMirroring: boolean; synchronize: Mock<(hasWriter: boolean) => Promise<void>> } {
  const bridge = { isMirroring: false, synchronize: vi.fn((hasWriter: boolean): Promise<void> => ((bridge.isMirroring = hasWriter), Promise.resolve())) };
  return bridge;
}

function stubBrowser(): void {
  for (const [name, value] of Object.entries({ BroadcastChannel: FakeChannel, indexedDB: new IDBFactory(), IDBKeyRange, WebSocket: class { close(): void {} } })) vi.stubGlobal(name, value);
}

async function startDriver(postMessages: (messages: WorkerMessage[]) => void = () => undefined): Promise<void> {
  const driver = new Driver(OPTIONS, postMessages);
  onTestFinished(() => driver.handleMessage({ type: 'close' }));
  await driver.start(await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url))));
}

test("a Worker starts with the database's device id, and reads the held rows again when a tab that wrote some stops", async () => {
  stubBrowser();
  vi.useFakeTimers({ toFake: ['setInterval', 'clearInterval'] });
  const [restore, call] = [vi.spyOn(HeldStore.prototype, 'restore'), vi.spyOn(WasmPeer.prototype, 'call')];
  await new HeldStore('shop', () => undefined).readDevice(7);
  await startDriver();
  expect(call.mock.calls.find(([name]) => name === 'start')?.[1][1]).toBe(7);

  const [writer, reader] = [new SiblingWatch('shop', vi.fn(), createBridge()), new SiblingWatch('shop', vi.fn(), createBridge())];
  writer.reportWrite();
  reader.close();
  vi.advanceTimersByTime(10_000);
  expect(restore).toHaveBeenCalledTimes(1);
  writer.close();
  vi.advanceTimersByTime(4000);
  expect(restore).toHaveBeenCalledTimes(2);
  vi.advanceTimersByTime(10_000);
  expect(restore).toHaveBeenCalledTimes(2);
});

test('the entries of an earlier release are copied while their writer runs, and again before its other tabs notice its stop', () => {
  stubBrowser();
  vi.useFakeTimers({ toFake: ['setInterval', 'clearInterval'] });
  const [onWriterStopped, format1, earlierTab] = [vi.fn(), createBridge(), new FakeChannel('fetchmesh-holders/shop')];
  const [watch, otherWatch] = [new SiblingWatch('shop', onWriterStopped, format1), new SiblingWatch('shop', vi.fn(), createBridge())];
  onTestFinished(() => (watch.close(), otherWatch.close(), earlierTab.close()));
  earlierTab.onmessage = vi.fn();
  watch.reportWrite();
  vi.advanceTimersByTime(5000);
  expect(earlierTab.onmessage).not.toHaveBeenCalled();
  for (let second = 0; second < 15; second++) {
    earlierTab.postMessage('writer');
    vi.advanceTimersByTime(1000);
  }
  expect(earlierTab.onmessage).toHaveBeenCalled();
  vi.advanceTimersByTime(1000);
  expect([format1.synchronize.mock.calls, onWriterStopped.mock.calls]).toEqual([[[true], [true], [true]], []]);
  vi.advanceTimersByTime(10_000);
  expect([format1.isMirroring, onWriterStopped.mock.calls]).toEqual([false, [[]]]);
  earlierTab.onmessage = vi.fn();
  vi.advanceTimersByTime(1000);
  expect(earlierTab.onmessage).toHaveBeenCalled();
});

test.for([new Uint8Array(100).fill(2), { format: 3 }])('a held entry that cannot be read is reported, and is not deleted (%#)', async (value) => {
  stubBrowser();
  const store = new HeldStore('shop', () => undefined);
  store.addChange(new Uint8Array(32).fill(1), value as Uint8Array<ArrayBuffer>);
  await store.commit();
  const [addChange, messages] = [vi.spyOn(HeldStore.prototype, 'addChange'), [] as WorkerMessage[]];
  onTestFinished(() => addChange.mockRestore());
  await startDriver((posted) => messages.push(...posted));
  await vi.waitFor(() => expect(messages).toContainEqual({ type: 'error', message: expect.stringContaining('fail their hash or checksum') as string }), 10_000);
  expect(addChange).not.toHaveBeenCalledWith(new Uint8Array(32).fill(1));
});

test('a Worker starts in a browser that blocks site data, and so denies BroadcastChannel and IndexedDB', async () => {
  function denyAccess(): never {
    throw new DOMException('The operation is insecure.', 'SecurityError');
  }
  for (const [name, value] of Object.entries({ BroadcastChannel: denyAccess, indexedDB: { open: denyAccess }, IDBKeyRange, WebSocket: class { close(): void {} } })) vi.stubGlobal(name, value);
  await expect(startDriver()).resolves.toBeUndefined();
});
