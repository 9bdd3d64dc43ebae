// Several tabs use one instance of the built module. Their feeds are private, so that the peer fetches them at once and alone.
import { readFileSync } from 'node:fs';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { FollowerMessage, GroupMessage, LeaderBatch, PageMessage, WorkerMessage } from '../src/engine/messages.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { Driver } from '../src/worker/driver.ts';
import { Hub } from '../src/worker/hub.ts';
import { declareFeed } from './parsing-cases.ts';

const TIMEOUT = { timeout: 20_000, interval: 2 };
const module = await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url)));
type Message<Type> = WorkerMessage & { type: Type };

class FakeTab {
  readonly received: WorkerMessage[] = [];
  readonly commands: string[] = [];
  isHung = false;
  post: (message: PageMessage) => void = () => undefined;

  receive(messages: WorkerMessage[]): void {
    this.received.push(...messages);
    if (!this.isHung && messages.some(({ type }) => type === 'ping')) this.post({ type: 'pong' });
  }

  list<Type extends WorkerMessage['type']>(type: Type): Message<Type>[] {
    return this.received.filter((message): message is Message<Type> => message.type === type);
  }

  /** Removes the first message of `type`, as soon as there is one. */
  async take<Type extends WorkerMessage['type']>(type: Type): Promise<Message<Type>> {
    const message = await vi.waitUntil(() => this.list(type)[0], TIMEOUT);
    this.received.splice(this.received.indexOf(message), 1);
    return message;
  }

  /** Every tab has the handle 1. */
  subscribe(user: string, floor: { restored?: Uint8Array; restoredEpoch?: number } = {}, key = 'prices'): void {
    const source = { key, scope: 'private', url: 'https://api.test/', headers: { Authorization: user }, response: { version: 'version' }, timing: { mode: 'sampled', periodMs: 200 } };
    this.post({ type: 'subscribe', handle: 1, document: getDefinition(declareFeed(source)).document, parameters: '{}', restored: undefined, ...floor });
  }

  /** Answers the tab's next request, and returns its `Authorization`. */
  async answerRequest(version: number, status = 200): Promise<string | undefined> {
    const { request, httpRequest } = await this.take('fetch');
    this.post({ type: 'response', request, status, headers: '', body: new TextEncoder().encode(JSON.stringify({ version })) });
    if (status === 200) this.post({ type: 'content_accepted', request: (await this.take('check_content')).request });
    await this.take('finish_fetch');
    return new Headers(httpRequest.headers).get('Authorization') ?? undefined;
  }
}

const channels: BroadcastChannel[] = [];
const leaders: FakeTab[] = [];
let groupName = '';
let leader: FakeTab;

function openChannel(name: string): BroadcastChannel {
  channels.push(new BroadcastChannel(name));
  return channels.at(-1) as BroadcastChannel;
}

async function startLeader(): Promise<FakeTab & { driver: Driver }> {
  const tab = new FakeTab();
  const driver = new Driver({ namespace: 'test', trackers: ['ws://tracker.test'], device: 1, isMobile: false, isReceiveOnly: false, hasDirectFallback: false, curveUrl: '', signers: '{}' }, (batch) => hub.routeMessages(batch));
  const hub: Hub = new Hub(driver, (messages) => tab.receive(messages));
  await driver.start(module);
  hub.openGroup(groupName);
  tab.post = (message) => queueMicrotask(() => hub.handleLeaderMessage(message));
  leaders.push(tab);
  return Object.assign(tab, { driver });
}

async function addFollower(): Promise<FakeTab> {
  const tab = new FakeTab();
  const channel = openChannel(`${groupName}/${channels.length}`);
  channel.onmessage = ({ data: { leaderId, messages, command } }: MessageEvent<LeaderBatch>) => {
    tab.post = (message) => channel.postMessage({ leaderId, message } satisfies FollowerMessage);
    if (command) tab.commands.push(command);
    tab.receive(messages);
  };
  openChannel(groupName).postMessage({ type: 'join', channelName: channel.name } satisfies GroupMessage);
  await tab.take('stats');
  return tab;
}

beforeEach(async ({ task }) => {
  vi.stubGlobal('WebSocket', class { close(): void {} });
  groupName = task.id;
  leader = await startLeader();
});

afterEach(async () => {
  for (const tab of leaders.splice(0)) tab.post({ type: 'close' });
  await Promise.resolve();
  for (const channel of channels.splice(0)) channel.close();
});
vi.setConfig({ testTimeout: 60_000, hookTimeout: 60_000 });

test('one request serves all tabs, and only its tab learns of it', async () => {
  const [alice, bob] = [await addFollower(), await addFollower()];
  alice.subscribe('alice');
  await alice.take('freshness');
  bob.subscribe('bob');
  await bob.take('freshness');
  expect(await alice.answerRequest(7)).toBe('alice');
  expect(await alice.take('record')).toMatchObject({ handle: 1, origin: 'provider', entry: { version: 7n } });
  expect(await bob.take('record')).toMatchObject({ handle: 1, origin: 'peer', entry: { version: 7n } });
  expect([...bob.received, ...leader.received].filter((message) => 'request' in message)).toEqual([]);
  expect(leader.list('record')).toEqual([]);
});

test('a further tab gets the current record and its lease without a request', async () => {
  leader.subscribe('alice');
  await leader.answerRequest(7);
  const follower = await addFollower();
  follower.subscribe('bob');
  expect((await follower.take('record')).entry.version).toBe(7n);
  expect(await follower.take('freshness')).toMatchObject({ status: 'live', isCatchingUp: false });
  expect(follower.list('fetch')).toEqual([]);
});

test("a tab's higher floor becomes the peer's, and no tab gets a lease until that is reached", async () => {
  const other = await addFollower();
  other.subscribe('alice');
  await other.answerRequest(9);
  const { record } = (await other.take('record')).entry;
  // This peer has another group, and knows nothing of that record.
  groupName += '-second';
  const [first, second] = [await startLeader(), await addFollower()];
  first.subscribe('alice');
  await first.answerRequest(7);
  await first.take('record');
  await vi.waitUntil(() => first.list('fetch').length > 0, TIMEOUT);
  first.received.length = 0;
  second.subscribe('bob', { restored: record });
  await first.take('finish_fetch');
  await first.answerRequest(8);
  expect([...first.list('record'), ...second.list('record')]).toEqual([]);
  expect(second.list('freshness').map(({ isCatchingUp }) => isCatchingUp)).not.toContain(false);
  await first.answerRequest(10);
  for (const tab of [first, second]) expect((await tab.take('record')).entry).toMatchObject({ epoch: 0, version: 10n });
});

test('after a rejected request the next has the credentials of another tab', async () => {
  const follower = await addFollower();
  leader.subscribe('revoked');
  await leader.take('freshness');
  follower.subscribe('valid');
  await follower.take('freshness');
  expect(await leader.answerRequest(1, 401)).toBe('revoked');
  expect([await follower.answerRequest(1), await follower.answerRequest(2)]).toEqual(['valid', 'valid']);
  expect((await leader.take('record')).entry.version).toBe(1n);
});

test('the open request of a tab that unsubscribes is aborted, and the next tab continues', async () => {
  const follower = await addFollower();
  follower.subscribe('alice');
  const { request } = await follower.take('fetch');
  leader.subscribe('bob');
  await leader.take('freshness');
  follower.post({ type: 'unsubscribe', handle: 1 });
  expect(await follower.take('finish_fetch')).toMatchObject({ request, message: '' });
  expect(await leader.answerRequest(1)).toBe('bob');
});

test('a follower that hangs loses its subscriptions, and is told to join again', async () => {
  const follower = await addFollower();
  follower.subscribe('alice');
  await follower.take('fetch');
  follower.isHung = true;
  leader.subscribe('bob');
  expect(await leader.answerRequest(1)).toBe('bob');
  await vi.waitUntil(() => follower.commands.includes('rejoin'), TIMEOUT);
});

test("a visible follower is told to take over if the leader's page hangs", async () => {
  const [hidden, visible] = [await addFollower(), await addFollower()];
  hidden.post({ type: 'visibility', isHidden: true });
  leader.isHung = true;
  await vi.waitUntil(() => hidden.commands.length + visible.commands.length > 0, TIMEOUT);
  expect([hidden.commands, visible.commands]).toEqual([[], ['take_over']]);
});

test('only the tab that has appended an entry gets the answer', async () => {
  const [writer, other] = [await addFollower(), await addFollower()];
  writer.post({ type: 'visibility', isHidden: true });
  writer.post({ type: 'append_entry', storageKey: 'feed', row: { epoch: 0, version: 1n, revision: 0n, content: undefined, record: undefined, publishedAt: undefined, storedAt: 1 } });
  expect([await writer.take('entry_appended'), other.list('entry_appended'), leader.list('entry_appended')]).toEqual([{ type: 'entry_appended', isStored: false }, [], []]);
});

test('a Worker closes its peer when a later one is ready', async () => {
  const successor = await startLeader();
  await leader.take('replaced');
  const follower = await addFollower();
  follower.subscribe('alice');
  expect(await follower.answerRequest(1)).toBe('alice');
  expect(successor.list('replaced')).toEqual([]);
});

test('the setting that a tab has learned last applies while that tab runs', async () => {
  groupName += '-second';
  const { driver, post } = await startLeader();
  const handleMessage = vi.spyOn(driver, 'handleMessage');
  const listCaps = (): number[] => handleMessage.mock.calls.flatMap(([message]) => (message.type === 'set_request_cap' ? [message.perMinute] : []));
  const [behind, ahead] = [await addFollower(), await addFollower()];
  post({ type: 'set_request_cap', perMinute: 20, changedAt: 2000 });
  behind.post({ type: 'set_request_cap', perMinute: 10, changedAt: 1000 });
  ahead.post({ type: 'set_request_cap', perMinute: 30, changedAt: 3000 });
  ahead.post({ type: 'close' });
  await vi.waitUntil(() => listCaps().length === 3, TIMEOUT);
  expect(listCaps()).toEqual([20, 30, 20]);
});

test('a request names the cap that the Worker applies', async () => {
  const follower = await addFollower();
  follower.post({ type: 'set_request_cap', perMinute: 0, changedAt: 1000 });
  leader.post({ type: 'set_request_cap', perMinute: 20, changedAt: 2000 });
  follower.subscribe('alice');
  expect((await follower.take('fetch')).requestCap).toBe(20);
});
