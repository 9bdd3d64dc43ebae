// A page for unit tests: fake clocks, IndexedDB, a provider, a remote configuration and a scripted Worker.
import 'fake-indexeddb/auto';
import { setImmediate as waitForTask } from 'node:timers/promises';
import { IDBFactory } from 'fake-indexeddb';
import { afterEach, beforeEach, vi } from 'vitest';
import type { CoreStats, PageMessage, WorkerMessage } from '../src/engine/messages.ts';
import { createMesh, httpSource } from '../src/index.ts';
import type { Feed, FeedState, HttpSourceOptions, Mesh, MeshEvent, MeshOptions, RemoteConfig, Source } from '../src/index.ts';
import { ReferenceClock } from '../src/reference-clock.ts';
import { StartEpoch } from '../src/start-epoch.ts';
import type { EntryLogWriter } from '../src/worker/entry-log-writer.ts';

export class FakeWorker {
  static instances: FakeWorker[] = [];
  static canLoad = true;
  static createLog: (() => EntryLogWriter) | undefined;
  private readonly log = FakeWorker.createLog?.();
  readonly received: PageMessage[] = [];
  onmessage: ((event: { data: WorkerMessage[] }) => void) | null = null;
  isHung = false;
  isTerminated = false;

  constructor() {
    FakeWorker.instances.push(this);
  }

  postMessage(message: PageMessage): void {
    this.received.push(message);
    if (message.type === 'append_entry') queueMicrotask(() => this.send({ type: 'entry_appended', isStored: this.log?.append(message.storageKey, message.row) ?? false }));
    if (message.type !== 'start') return;
    void this.log?.rotate();
    const sendHeartbeat = (): void => this.send({ type: 'stats', stats: { linkCount: 1 } as CoreStats, hasEntryLog: this.log?.isOpen });
    setTimeout(FakeWorker.canLoad ? sendHeartbeat : () => this.send({ type: 'crashed', message: 'HTTP 404' }));
    if (FakeWorker.canLoad) setInterval(sendHeartbeat, 1000);
  }

  terminate(): void {
    this.isTerminated = true;
    this.log?.close();
  }

  send(...messages: WorkerMessage[]): void {
    if (!this.isHung && !this.isTerminated) this.onmessage?.({ data: messages });
  }

  findMessages<Type extends PageMessage['type']>(type: Type): (PageMessage & { type: Type })[] {
    return this.received.filter((message): message is PageMessage & { type: Type } => message.type === type);
  }

  getHandle(): number {
    return this.findMessages('subscribe').at(-1)?.handle ?? 0;
  }

  /** Delivers a live version to the last subscription. Its record is its content. */
  async display(version: number, data: unknown, { leaseMs = 5000, sentAtWallMs = Date.now(), epoch = 0, publishedAt = undefined as number | undefined, asOf = undefined as number | undefined } = {}): Promise<void> {
    const handle = this.getHandle();
    const content = new TextEncoder().encode(JSON.stringify(data));
    this.send(
      { type: 'record', handle, origin: 'peer', entry: { epoch, version: BigInt(version), revision: 0n, content, record: content, publishedAt, asOf } },
      { type: 'freshness', handle, status: 'live', leaseMs, sentAtWallMs },
    );
    await runTasks();
  }
}

/** The page's socket to a tracker, which never opens. */
export class IdleSocket {
  static instances: IdleSocket[] = [];
  readonly OPEN = 1;
  readonly url: string;
  readyState = 0;

  constructor(url: string) {
    this.url = new URL(url).href;
    IdleSocket.instances.push(this);
  }

  close(): void {
    this.readyState = 3;
  }
}

export function getWorker(): FakeWorker {
  const worker = FakeWorker.instances.at(-1);
  if (!worker) throw new Error('no Worker was created');
  return worker;
}

interface ServerState {
  version: number;
  price: number;
  status: number;
  headers: Record<string, string>;
  requestTimes: number[];
  remoteConfig: RemoteConfig | undefined;
}

const createServerState = (): ServerState => ({ version: 1, price: 100, status: 200, headers: {}, requestTimes: [], remoteConfig: undefined });
export const server = createServerState();
/** The page's origin, which gives the reference clock. */
export const origin = { deviceErrorMs: 0, isReachable: true };
/** Returns UTC in Unix milliseconds. A plain `vi.setSystemTime` moves it too, as a sleep does. */
export const getUtc = (): number => Date.now() - origin.deviceErrorMs;

/** Sets the device's wall clock `errorMs` ahead of UTC. */
export function setDeviceClockError(errorMs: number): void {
  vi.setSystemTime(getUtc() + errorMs);
  origin.deviceErrorMs = errorMs;
}

export const events: MeshEvent[] = [];
const meshes: Mesh[] = [];

beforeEach(() => {
  vi.useFakeTimers({ toFake: ['setTimeout', 'clearTimeout', 'setInterval', 'clearInterval', 'Date', 'performance'] });
  Object.assign(server, createServerState());
  Object.assign(FakeWorker, { instances: [], canLoad: true, createLog: undefined });
  events.length = 0;
  localStorage.clear();
  // Epochs are then counts of withdrawals, which tests can compare across page loads. catch-up.test.ts has the real ones.
  vi.spyOn(StartEpoch.prototype, 'getEpoch').mockImplementation((withdrawalCount) => withdrawalCount);
  Object.assign(origin, { deviceErrorMs: 0, isReachable: true });
  // Tests replace `fetch` with their providers. reference-clock.test.ts has the real request.
  vi.spyOn(ReferenceClock.prototype, 'requestHeaders').mockImplementation(() =>
    origin.isReachable ? Promise.resolve({ type: 'basic', headers: new Headers({ Date: new Date(getUtc()).toUTCString() }) }) : Promise.reject(new TypeError('Failed to fetch')),
  );
  vi.stubGlobal('indexedDB', new IDBFactory());
  vi.stubGlobal('Worker', FakeWorker);
  vi.stubGlobal('WebSocket', IdleSocket);
  IdleSocket.instances = [];
  vi.stubGlobal('fetch', (url: string) => {
    if (url.endsWith('/mesh.json')) return Promise.resolve(new Response(JSON.stringify(server.remoteConfig), { status: server.remoteConfig ? 200 : 404 }));
    server.requestTimes.push(performance.now());
    return Promise.resolve(new Response(JSON.stringify({ version: server.version, price: server.price }), server));
  });
});

afterEach(async () => {
  for (const mesh of meshes.splice(0)) mesh.close();
  await runTasks();
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Lets storage and responses progress, with the clocks stopped. */
export async function runTasks(): Promise<void> {
  for (let round = 0; round < 20; round++) await waitForTask();
}

export async function advance(durationMs: number): Promise<void> {
  for (let remainingMs = durationMs; remainingMs >= 0; remainingMs -= 250) {
    await runTasks();
    await vi.advanceTimersByTimeAsync(Math.min(remainingMs, 250));
  }
  await runTasks();
}

export function openMesh(options: Partial<MeshOptions> = {}): Mesh {
  const mesh = createMesh({ namespace: 'test', trackers: ['wss://tracker.test'], onEvent: (event) => events.push(event), ...options });
  meshes.push(mesh);
  return mesh;
}

export function declarePrices(options: Partial<HttpSourceOptions<number>> = {}): Source<number> {
  return httpSource({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices', response: { version: 'version', content: 'price' }, ...options });
}

/** Subscribes, and returns the list to which each state is appended, such as "stale expired v3 100" or "loading cached v3 100". */
export async function watchFeed(mesh: Mesh, feed: Feed<number>): Promise<string[]> {
  const states: string[] = [];
  mesh.subscribe(feed, (state) => states.push(formatState(state)));
  await advance(1);
  return states;
}

export function formatState({ status, staleReason, error, epoch, version, data, cached }: FeedState<number>): string {
  return [status, staleReason, error?.message, epoch ? `e${epoch}` : '', version === undefined ? '' : `v${version} ${data}`, cached && `cached v${cached.version} ${cached.data}`].filter(Boolean).join(' ');
}
