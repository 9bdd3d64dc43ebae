// @vitest-environment happy-dom
// A page in a group, with fake clocks. The test plays the other pages and the leader's Worker.
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { CoreStats, FollowerMessage, GroupMessage, LeaderBatch, WorkerMessage } from '../src/engine/messages.ts';
import type { Mesh } from '../src/index.ts';
import { advance, declarePrices, events, FakeWorker, getWorker, openMesh, runTasks, watchFeed } from './page.ts';

class FakeChannel {
  static instances = new Set<FakeChannel>();
  static posted: (GroupMessage | FollowerMessage)[] = [];
  readonly name: string;
  onmessage: ((event: { data: unknown }) => void) | undefined;

  constructor(name: string) {
    this.name = name;
    FakeChannel.instances.add(this);
  }

  postMessage(message: GroupMessage | FollowerMessage): void {
    FakeChannel.posted.push(message);
  }

  close(): void {
    FakeChannel.instances.delete(this);
  }
}

/** One lock, which another page holds at first. */
class FakeLocks {
  isHeldByPage = false;
  takeoverCount = 0;
  /** Set while the page waits. */
  grant: (() => void) | undefined;
  reject: (error: Error) => void = () => undefined;

  request(_name: string, { signal, steal }: LockOptions, callback: () => Promise<unknown>): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const grant = (): void => {
        [this.isHeldByPage, this.grant] = [true, undefined];
        void callback().then(() => resolve((this.isHeldByPage = false)));
      };
      [this.grant, this.reject] = [grant, reject];
      signal?.addEventListener('abort', () => this.grant === grant && (this.grant = undefined));
      if (steal) this.takeoverCount++;
      if (steal) queueMicrotask(grant);
    });
  }
}

let locks: FakeLocks;
beforeEach(() => {
  Object.assign(FakeChannel, { instances: new Set(), posted: [] });
  locks = new FakeLocks();
  vi.stubGlobal('BroadcastChannel', FakeChannel);
  Object.defineProperty(navigator, 'locks', { value: locks, configurable: true });
});
afterEach(() => void vi.unstubAllGlobals());

const sendToGroup = (data: GroupMessage): void => [...FakeChannel.instances][0]?.onmessage?.({ data });
const sendBatch = (leaderId: string, messages: WorkerMessage[], command?: LeaderBatch['command']): void => [...FakeChannel.instances][1]?.onmessage?.({ data: { leaderId, messages, command } });
const listSubscriptions = (): FollowerMessage[] => FakeChannel.posted.filter((posted): posted is FollowerMessage => 'message' in posted && posted.message.type === 'subscribe');
const STATS: WorkerMessage = { type: 'stats', stats: { linkCount: 3, sentBytes: 500 } as CoreStats };

function buildUpdate(version: number): WorkerMessage[] {
  const content = new TextEncoder().encode(String(100 + version));
  return [
    { type: 'record', handle: 1, origin: 'peer', entry: { epoch: 0, version: BigInt(version), revision: 0n, content, record: content, publishedAt: undefined } },
    { type: 'freshness', handle: 1, status: 'live', leaseMs: 5000, sentAtWallMs: Date.now() },
  ];
}

/** Returns a page that follows the leader "a", and shows version 1 with a lease of 5 s. */
async function openFollower(): Promise<{ mesh: Mesh; states: string[] }> {
  const mesh = openMesh();
  const states = await watchFeed(mesh, declarePrices());
  sendBatch('a', [STATS]);
  sendBatch('a', buildUpdate(1));
  await runTasks();
  expect(states).toEqual(['loading', 'live v1 101']);
  return { mesh, states };
}

test('a follower has no Worker while heartbeats arrive, and ends its lease by itself', async () => {
  const { mesh, states } = await openFollower();
  for (let count = 0; count < 12; count++) {
    await advance(500);
    sendBatch('a', [STATS]);
  }
  expect(states.slice(2)).toEqual(['stale expired v1 101']);
  expect(FakeWorker.instances).toEqual([]);
  expect(mesh.getStats()).toMatchObject({ engine: 'running', isLeader: false, linkCount: 3, sentBytes: 0, displayCount: 1, sharedDisplayCount: 1 });
});

test.for([401, 200, 'a network error'])("a follower's credentials reach its provider and no other tab, also if %s repeats them", async (outcome) => {
  const key = 'SECRET-0123456789';
  const fetch = vi.fn<(url: string, init: RequestInit) => Promise<Response>>((url) => (typeof outcome === 'string' ? Promise.reject(new Error(`cannot load ${url}`)) : Promise.resolve(new Response(outcome === 200 ? '1' : `bad key ${key}`, { status: outcome }))));
  vi.stubGlobal('fetch', fetch);
  const mesh = openMesh();
  const feed = declarePrices({ url: 'https://api.test/{key}', secrets: { key }, headers: { 'x-user': 'SECRET-user' } });
  await watchFeed(mesh, feed);
  sendBatch('a', [STATS]);
  void mesh.get(feed, 1).catch(() => undefined);
  const { secrets, headers } = JSON.parse((listSubscriptions()[0]?.message as { document: string }).document) as Record<string, Record<string, string>>;
  const httpRequest = { method: 'GET', url: `https://api.test/${encodeURIComponent(secrets?.key ?? '')}`, headers: Object.entries(headers ?? {}), body: undefined };
  sendBatch('a', [{ type: 'fetch', request: 1, handle: 1, httpRequest, isStream: false }]);
  await runTasks();
  sendBatch('a', [{ type: 'finish_fetch', request: 1, message: `provider returned the error "${key} is not ${key.slice(0, 9)}..."` }]);
  expect([fetch.mock.lastCall?.[0], new Headers(fetch.mock.lastCall?.[1].headers).get('x-user')]).toEqual([`https://api.test/${key}`, 'SECRET-user']);
  const posted = JSON.stringify(FakeChannel.posted, (_, value: unknown) => (value instanceof Uint8Array ? new TextDecoder().decode(value) : typeof value === 'bigint' ? 0 : value));
  expect(posted).toMatch(/"type":"get".*"type":"(response|request_failed)"/);
  expect(posted).not.toContain('SECRET');
  expect(events.find(({ type }) => type === 'request')).toMatchObject({ error: { message: 'provider returned the error "[redacted] is not ..."' } });
});

test('a follower takes the lock after 1.5 s of silence, passes its floor to its Worker, and stays live meanwhile', async () => {
  const { mesh, states } = await openFollower();
  await advance(1499);
  expect(locks.takeoverCount).toBe(0);
  await advance(250);
  expect([locks.takeoverCount, mesh.getStats().isLeader]).toEqual([1, true]);
  expect(getWorker().findMessages('subscribe')).toMatchObject([{ restored: new TextEncoder().encode('101') }]);
  getWorker().send({ type: 'freshness', handle: 1, status: 'unconfirmed', leaseMs: 0, sentAtWallMs: Date.now(), isCatchingUp: true });
  await advance(3000);
  await getWorker().display(2, 102);
  expect(states.slice(2)).toEqual(['live v2 102']);
});

test("the lease of another tab's later floor does not extend this tab's value", async () => {
  const { states } = await openFollower();
  locks.grant?.();
  await advance(4000);
  getWorker().send({ type: 'freshness', handle: 1, status: 'live', leaseMs: 5000, sentAtWallMs: Date.now(), isCatchingUp: true });
  await advance(1000);
  expect(states.slice(2)).toEqual(['stale expired v1 101']);
});

test('a follower waits while the next leader answers that its Worker is loading, and then subscribes there', async () => {
  await openFollower();
  for (let count = 0; count < 5; count++) {
    sendToGroup({ type: 'elected' });
    await advance(4000);
  }
  expect(locks.takeoverCount).toBe(0);
  sendToGroup({ type: 'ready', leaderId: 'b' });
  sendBatch('b', [STATS]);
  expect(listSubscriptions().map(({ leaderId }) => leaderId)).toEqual(['a', 'b']);
});

test('of two leaders, a follower listens to one', async () => {
  const { states } = await openFollower();
  sendBatch('b', buildUpdate(2), 'take_over');
  await runTasks();
  expect([states.at(-1), locks.takeoverCount]).toEqual(['live v1 101', 0]);
});

test('a leader that has lost the lock closes its peer, follows, and waits for the lock again', async () => {
  const { mesh, states } = await openFollower();
  locks.grant?.();
  await advance(1);
  locks.reject(new DOMException('stolen', 'AbortError'));
  await advance(500);
  expect([getWorker().findMessages('close').length, getWorker().isTerminated, mesh.getStats().isLeader]).toEqual([1, true, false]);
  sendBatch('b', [STATS]);
  sendBatch('b', buildUpdate(2));
  await runTasks();
  expect([states.slice(2), locks.grant]).toEqual([['live v2 102'], expect.any(Function)]);
});

test('a page that has taken and lost the lock waits four times as long, for a minute', async () => {
  await openFollower();
  await advance(1500);
  locks.reject(new DOMException('stolen', 'AbortError'));
  await runTasks();
  for (let count = 0; count < 12; count++) {
    sendBatch('b', [STATS]);
    await advance(5000);
  }
  expect(locks.takeoverCount).toBe(1);
  sendBatch('b', [STATS]);
  await advance(1500);
  expect(locks.takeoverCount).toBe(2);
});

test('a leader whose Worker cannot load releases the lock, and uses that of another tab', async () => {
  FakeWorker.canLoad = false;
  const states = await watchFeed(openMesh(), declarePrices());
  locks.grant?.();
  await advance(1);
  expect([locks.isHeldByPage, states.at(-1)]).toEqual([false, 'error the mesh engine failed: HTTP 404']);
  sendBatch('b', [STATS]);
  sendBatch('b', buildUpdate(1));
  await runTasks();
  expect(states.at(-1)).toBe('live v1 101');
});

test('a page to which the browser denies locks runs a peer of its own', async () => {
  openMesh();
  locks.reject(new DOMException('denied', 'SecurityError'));
  await advance(20_000);
  expect(FakeWorker.instances.map((worker) => worker.findMessages('start')[0]?.groupName)).toEqual([undefined]);
});

test.for(['leader', 'follower'])('a %s holds no lock, request or channel after pagehide', async (role) => {
  await openFollower();
  if (role === 'leader') locks.grant?.();
  await advance(1);
  dispatchEvent(new Event('pagehide'));
  await Promise.resolve();
  expect([locks.isHeldByPage, locks.grant, FakeChannel.instances.size]).toEqual([false, undefined, 0]);
});

test('a leader that another has replaced follows it although the lock is free, until it falls silent', async () => {
  const { mesh } = await openFollower();
  locks.grant?.();
  await advance(1);
  getWorker().send({ type: 'replaced' });
  await advance(1);
  locks.grant?.();
  sendBatch('b', [STATS]);
  expect([mesh.getStats().isLeader, FakeWorker.instances.length]).toEqual([false, 1]);
  await advance(2000);
  expect(mesh.getStats().isLeader).toBe(true);
});
