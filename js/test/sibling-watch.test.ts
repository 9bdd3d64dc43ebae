import { readFileSync } from 'node:fs';
import { IDBFactory, IDBKeyRange } from 'fake-indexeddb';
import { expect, onTestFinished, test, vi } from 'vitest';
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

async function startDriver(): Promise<void> {
  const driver = new Driver(OPTIONS, () => undefined);
  onTestFinished(() => driver.handleMessage({ type: 'close' }));
  await driver.start(await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url))));
}

test("a Worker starts with the database's device id, and reads the held rows again when a tab that wrote some stops", async () => {
  for (const [name, value] of Object.entries({ BroadcastChannel: FakeChannel, indexedDB: new IDBFactory(), IDBKeyRange, WebSocket: class { close(): void {} } })) vi.stubGlobal(name, value);
  vi.useFakeTimers({ toFake: ['setInterval', 'clearInterval'] });
  const [restore, call] = [vi.spyOn(HeldStore.prototype, 'restore'), vi.spyOn(WasmPeer.prototype, 'call')];
  await new HeldStore('shop', () => undefined).readDevice(7);
  await startDriver();
  expect(call.mock.calls.find(([name]) => name === 'start')?.[1][1]).toBe(7);

  const [writer, reader] = [new SiblingWatch('shop', () => undefined), new SiblingWatch('shop', () => undefined)];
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

test('a Worker starts in a browser that blocks site data, and so denies BroadcastChannel and IndexedDB', async () => {
  function denyAccess(): never {
    throw new DOMException('The operation is insecure.', 'SecurityError');
  }
  for (const [name, value] of Object.entries({ BroadcastChannel: denyAccess, indexedDB: { open: denyAccess }, IDBKeyRange, WebSocket: class { close(): void {} } })) vi.stubGlobal(name, value);
  await expect(startDriver()).resolves.toBeUndefined();
});
