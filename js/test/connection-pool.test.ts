import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { ConnectionPool } from '../src/engine/connection-pool.ts';
import { IceServers } from '../src/engine/ice-servers.ts';
import type { LinkReport } from '../src/engine/messages.ts';

class FakeConnection extends EventTarget {
  static instances: FakeConnection[] = [];
  static isAtLimit = false;
  iceGatheringState = 'gathering';
  localDescription = { sdp: 'a=candidate:1' };
  readonly channel = Object.assign(new EventTarget(), { readyState: 'open', bufferedAmount: 0, send: vi.fn() });
  readonly close = vi.fn();
  readonly createDataChannel = vi.fn(() => this.channel);
  readonly setLocalDescription = (): Promise<void> => Promise.resolve();

  constructor() {
    super();
    if (FakeConnection.isAtLimit) throw new Error('Cannot create so many PeerConnections');
    FakeConnection.instances.push(this);
  }
}

let pool: ConnectionPool;
let reports: LinkReport[];
let errors: Error[];

async function openLink(link: number, allowsTurn = false): Promise<FakeConnection | undefined> {
  pool.handleCommand({ type: 'open_link', link, offer: undefined, allowsTurn });
  await vi.advanceTimersByTimeAsync(0);
  return FakeConnection.instances.at(-1);
}

beforeEach(async () => {
  vi.useFakeTimers();
  vi.resetModules(); // The creation limiter belongs to the module.
  vi.stubGlobal('RTCPeerConnection', FakeConnection);
  Object.assign(FakeConnection, { instances: [], isAtLimit: false });
  [reports, errors] = [[], []];
  const post = (report: LinkReport, transfer?: unknown[]): void => {
    if (transfer) throw new DOMException('not transferable', 'DataCloneError');
    reports.push(report);
  };
  pool = new (await import('../src/engine/connection-pool.ts')).ConnectionPool(new IceServers({}, vi.fn()), post, (error) => errors.push(error));
});
afterEach(() => vi.useRealTimers());

test('the page relays packets if a channel cannot be transferred, and drops them above the queue limit', async () => {
  const { channel, createDataChannel } = (await openLink(1)) as FakeConnection;
  expect(createDataChannel).toHaveBeenCalledWith('', { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
  const packet = new Uint8Array([7]);
  channel.dispatchEvent(new MessageEvent('message', { data: packet.buffer }));
  expect(reports).toEqual([{ type: 'link_open', link: 1 }, { type: 'packet', link: 1, packet: packet.buffer }]);
  pool.handleCommand({ type: 'send', link: 1, packet });
  channel.bufferedAmount = 1 << 20;
  pool.handleCommand({ type: 'send', link: 1, packet });
  expect(channel.send.mock.calls).toEqual([[packet]]);
});

async function expectDescriptionAfter(delayMs: number, description: string): Promise<void> {
  await vi.advanceTimersByTimeAsync(delayMs - 1);
  expect(reports).toEqual([]);
  await vi.advanceTimersByTimeAsync(1);
  expect(reports.splice(0)).toMatchObject([{ type: 'description', description }]);
}

function addCandidateAfter(delayMs: number, connection: FakeConnection | undefined, type: string): void {
  setTimeout(() => {
    if (connection) connection.localDescription = { sdp: `a=candidate:2 typ ${type}` };
    connection?.dispatchEvent(Object.assign(new Event('icecandidate'), { candidate: { candidate: `candidate:2 typ ${type}` } }));
  }, delayMs);
}

test('an unreachable STUN server delays the first description by 6 s, and later ones by 1.5 s', async () => {
  for (const [link, delayMs] of [6000, 1500, 1500].entries()) {
    await openLink(link);
    await expectDescriptionAfter(delayMs, 'a=candidate:1');
  }
});

test('the first description has the candidate of a slow STUN server', async () => {
  addCandidateAfter(1700, await openLink(1), 'srflx');
  await expectDescriptionAfter(1700, 'a=candidate:2 typ srflx');
});

test('a late candidate of a second server lengthens the wait of later links', async () => {
  for (const [link, delayMs, type] of [[1, 1500, 'srflx'], [2, 4000, 'relay']] as const) {
    const connection = await openLink(link);
    addCandidateAfter(50, connection, 'srflx');
    addCandidateAfter(2000, connection, 'relay');
    await expectDescriptionAfter(delayMs, `a=candidate:2 typ ${type}`);
    await vi.advanceTimersByTimeAsync(500);
  }
});

test('a link that needs TURN has its description 200 ms after its first relayed candidate, whatever STUN does', async () => {
  addCandidateAfter(400, await openLink(1, true), 'relay');
  await expectDescriptionAfter(600, 'a=candidate:2 typ relay');
});

test('a constructor error fails links for a while, and then creation recovers', async () => {
  FakeConnection.isAtLimit = true;
  for (const link of [1, 2]) await openLink(link);
  expect(reports).toEqual([1, 2].map((link) => ({ type: 'link_closed', link })));
  expect(errors).toHaveLength(1);
  FakeConnection.isAtLimit = false;
  await vi.advanceTimersByTimeAsync(5000);
  expect(await openLink(3)).toBeDefined();
});

test('at most 80 connections are created in 10 s, and none for a link that closed while it waited', async () => {
  for (let link = 1; link <= 100; link++) await openLink(link);
  expect(FakeConnection.instances).toHaveLength(80);
  pool.handleCommand({ type: 'close_link', link: 100 });
  await vi.advanceTimersByTimeAsync(10_000);
  expect(FakeConnection.instances).toHaveLength(99);
  pool.close();
  expect(FakeConnection.instances.every(({ close }) => close.mock.calls.length === 1)).toBe(true);
});
