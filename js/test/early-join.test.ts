// The join that precedes the module, against the built module: each test runs one script with it and without it.
import { readFileSync } from 'node:fs';
import { setImmediate as waitForTask } from 'node:timers/promises';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { FirstSocket } from '../src/engine/first-socket.ts';
import type { EngineOptions, WorkerMessage } from '../src/engine/messages.ts';
import { compactDescription, expandDescription } from '../src/worker/compact-description.ts';
import { Driver } from '../src/worker/driver.ts';
import { selectFirstTracker } from '../src/worker/first-signals.ts';

const module = await WebAssembly.compile(readFileSync(new URL('../../dist/fetchmesh.wasm', import.meta.url)));
const OPTIONS: EngineOptions = { namespace: 'tëst', trackers: ['ws://a.test', 'ws://b.test', 'ws://c.test'], device: 1, isMobile: false, isReceiveOnly: false, hasDirectFallback: false, curveUrl: '', signers: '{}' };
const LINKS = [1, 2, 3];
const CANDIDATES = [
  '1 1 udp 2113937151 0a1b2c3d-1111-2222-3333-444455556666.local 50000 typ host generation 0',
  '2 1 UDP 1677729535 203.0.113.7 50001 typ srflx raddr 0.0.0.0 rport 0',
  '3 1 udp 1677732095 2001:db8::7 50002 typ srflx raddr :: rport 0',
  '4 1 tcp 1518280447 192.0.2.1 9 typ host tcptype active',
];
/** A router's header with no answerer, and a leaf's that passes on the answer of another peer. */
const [ROUTER_HEADER, FORWARDED_HEADER] = [[0, 1, 9, 9, 9, 9, 248, 40], [0x83, 0x85, 0x07, 0]];

interface Announce {
  info_hash: string;
  offers: { offer_id: string; offer: { sdp: string } }[];
}

function buildSdp(setup: string, candidates = CANDIDATES): string {
  const attributes = ['ice-ufrag:Ab+/', 'ice-pwd:0123456789abcdefghijklmn', `fingerprint:sha-256 ${'0F:'.repeat(31)}A0`, `setup:${setup}`, 'mid:0', 'sctp-port:5000', ...candidates.map((line) => `candidate:${line}`)];
  return `v=0\r\n${attributes.map((line) => `a=${line}\r\n`).join('')}`;
}

class FakeSocket {
  static instances: FakeSocket[] = [];
  readonly sent: Announce[] = [];
  readonly url: string;
  readonly OPEN = 1;
  readyState = 0;
  isClosed = false;
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: string }) => void;

  constructor(url: string) {
    this.url = url;
    FakeSocket.instances.push(this);
  }

  send(text: string): void {
    this.sent.push(JSON.parse(text) as Announce);
  }

  close(): void {
    this.isClosed = true;
  }

  /** Answers the offer of `link` with `payload`. */
  sendAnswer(link: number, payload: number[]): void {
    const { info_hash: swarm } = this.sent[0] ?? {};
    const formatId = (id: number): string => `-FM-${String(id).padStart(16, '0')}`;
    this.onmessage?.({ data: JSON.stringify({ action: 'announce', info_hash: swarm, peer_id: formatId(101 + 2 * link), offer_id: formatId(link), answer: { type: 'answer', sdp: Buffer.from(payload).toString('base64') } }) });
  }
}

const drivers: Driver[] = [];
let seedByte = 0;

beforeEach(() => {
  vi.stubGlobal('WebSocket', FakeSocket);
  vi.useFakeTimers({ toFake: ['setTimeout', 'clearTimeout', 'setInterval', 'clearInterval', 'performance', 'Date'] });
  vi.spyOn(crypto, 'getRandomValues').mockImplementation((array) => (array as Uint8Array<ArrayBuffer>).fill(seedByte));
});
afterEach(() => {
  for (const driver of drivers.splice(0)) driver.handleMessage({ type: 'close' });
  vi.useRealTimers();
  vi.restoreAllMocks();
});
vi.setConfig({ testTimeout: 60_000 });

interface Run {
  driver: Driver;
  socket: FakeSocket;
  list<Type extends WorkerMessage['type']>(type: Type): Promise<(WorkerMessage & { type: Type })[]>;
}

/** Starts a driver, with its module unless `isEarly`, and completes the tracker's dial and the descriptions. */
async function startOffers(isEarly: boolean, options: Partial<EngineOptions> = {}, candidates = CANDIDATES): Promise<Run> {
  const messages: WorkerMessage[] = [];
  const { trackers } = OPTIONS;
  FakeSocket.instances = [];
  // The page's tracker is the one of the only seed that this test draws.
  const opened = isEarly ? new WebSocket(trackers[selectFirstTracker(new Uint8Array(32).fill(seedByte), trackers.length)] ?? '') : undefined;
  const firstSocket = opened && new FirstSocket(trackers, opened, vi.fn());
  const driver = new Driver({ ...OPTIONS, ...options }, (batch) => {
    messages.push(...batch);
    for (const message of batch) if (message.type === 'socket_command') firstSocket?.handleCommand(message);
  });
  drivers.push(driver);
  if (firstSocket) driver.startEarlyJoin(firstSocket.trackerIndex);
  else await driver.start(module);
  firstSocket?.relayEvents((report) => driver.handleMessage(report));
  const [socket] = FakeSocket.instances as [FakeSocket];
  socket.readyState = socket.OPEN;
  socket.onopen?.();
  for (const link of LINKS) driver.handleMessage({ type: 'description', link, description: buildSdp('actpass', candidates) });
  await waitForTask();
  return { driver, socket, list: async (type) => (await waitForTask(), messages.filter((message) => message.type === type) as never) };
}

/** Replaces each payload by its header and the sorted lines of its SDP, because the module orders the candidates and packs their addresses. */
function decodeOffers({ offers, ...members }: Announce): object {
  const decodePayload = (payload: Buffer): unknown => [[...payload.subarray(0, 2)], expandDescription(payload.subarray(2))?.replace(/candidate:\d+/g, '').split('\r\n').sort()];
  return { ...members, offers: offers.map(({ offer, ...ids }) => ({ ...ids, ...offer, sdp: decodePayload(Buffer.from(offer.sdp, 'base64')) })) };
}

test.for([1, 2, 3, 4, 5, 6])('with the seed %i, the early attempt has the tracker, the links and the announce of the core', async (seed) => {
  seedByte = seed;
  const options = { isReceiveOnly: seed % 2 === 0 };
  const [early, ordinary] = [await startOffers(true, options), await startOffers(false, options)];
  expect([early.socket.url, await early.list('open_link')]).toEqual([ordinary.socket.url, await ordinary.list('open_link')]);
  expect(early.socket.sent.map(decodeOffers)).toEqual(ordinary.socket.sent.map(decodeOffers));
  expect(JSON.stringify(early.socket.sent.map(decodeOffers))).toContain('2001:db8::7 50002 typ srflx');
});

test('an early answer gives the SDP that the module gives, or none, also if its bytes are damaged', async () => {
  const ordinary = await startOffers(false);
  const packed = [...Buffer.from(ordinary.socket.sent[0]?.offers[0]?.offer.sdp ?? '', 'base64').subarray(2)];
  let [state, acceptedCount] = [1, 0];
  const draw = (limit: number): number => (state = (state * 48_271) % 0x7fffffff) % limit;
  for (let round = 0; round < 60; round++) {
    const payloads = LINKS.map(() => {
      const description = [...(draw(2) ? packed : (compactDescription(buildSdp('active')) ?? []))];
      for (let count = draw(3); count > 0; count--) description.splice(draw(description.length), 1, ...[draw(2) * draw(256), 10].slice(0, draw(8) ? 1 : draw(3)));
      return [...(draw(2) ? ROUTER_HEADER : FORWARDED_HEADER.with(0, 0x81 + 2 * draw(60))), ...description];
    });
    const results = [];
    for (const isEarly of [true, false]) {
      const run = await startOffers(isEarly);
      payloads.forEach((payload, index) => run.socket.sendAnswer(index + 1, payload));
      results.push(await run.list('accept_answer'));
    }
    expect(results[0]).toEqual(results[1]);
    acceptedCount += results[0]?.length ?? 0;
  }
  expect(acceptedCount).toBeGreaterThan(60);
  expect(acceptedCount).toBeLessThan(170);
});

test.for([true, false])('the core takes over an open link, repeats no step, and sends its hello after the subscriptions (%s) or 100 ms', async (hasSubscriptions) => {
  const { driver, socket, list } = await startOffers(true);
  socket.sendAnswer(2, [...ROUTER_HEADER, ...(compactDescription(buildSdp('active')) ?? [])]);
  driver.handleMessage({ type: 'link_open', link: 2 });
  await vi.advanceTimersByTimeAsync(3999);
  await driver.start(module);
  expect(await list('send')).toEqual([]);
  if (hasSubscriptions) driver.handleMessage({ type: 'subscriptions_sent' });
  else await vi.advanceTimersByTimeAsync(100);
  socket.sendAnswer(3, [...ROUTER_HEADER, ...(compactDescription(buildSdp('active')) ?? [])]);
  const listLinks = async (type: 'open_link' | 'accept_answer' | 'send' | 'close_link'): Promise<number[]> => (await list(type)).map(({ link }) => link);
  expect([await listLinks('open_link'), await listLinks('accept_answer'), new Set(await listLinks('send')), await listLinks('close_link')]).toEqual([LINKS, [2, 3], new Set([2]), []]);
  expect([FakeSocket.instances.length, socket.sent.length, socket.isClosed]).toEqual([1, 1, false]);
});

test('candidates that do not all fit are left to the module, on the same socket and links', async () => {
  const { driver, socket, list } = await startOffers(true, {}, Array.from({ length: 20 }, (_, index) => `1 1 udp 100 192.0.2.${index} 50000 typ host`));
  expect(socket.sent).toEqual([]);
  await driver.start(module);
  await waitForTask();
  expect([socket.sent.map(({ offers }) => offers.length), (await list('open_link')).length]).toEqual([[3], 3]);
});

test('a module that is over 4 s late finds nothing open, and joins under another id', async () => {
  const { driver, socket, list } = await startOffers(true);
  seedByte++;
  await vi.advanceTimersByTimeAsync(4000);
  expect([socket.isClosed, (await list('close_link')).length]).toEqual([true, 3]);
  await driver.start(module);
  const next = FakeSocket.instances[1];
  next?.onopen?.();
  for (const link of LINKS) driver.handleMessage({ type: 'description', link, description: buildSdp('actpass') });
  expect([(await list('open_link')).length, next?.sent[0]?.offers.length]).toEqual([6, 3]);
  expect(next?.sent[0]).not.toMatchObject({ peer_id: (socket.sent[0] as { peer_id?: string }).peer_id });
});

test.for([[0, 3], [1, 3], [2, 3], [0, 2], [1, 2]] as const)('the core keeps the socket that the page has dialed to tracker %i of %i', async ([index, trackerCount]) => {
  vi.mocked(crypto).getRandomValues.mockRestore();
  const messages: WorkerMessage[] = [];
  const driver = new Driver({ ...OPTIONS, trackers: OPTIONS.trackers.slice(0, trackerCount) }, (batch) => messages.push(...batch));
  drivers.push(driver);
  FakeSocket.instances = [];
  driver.startEarlyJoin(index);
  await driver.start(module);
  await waitForTask();
  expect([FakeSocket.instances, messages.filter(({ type }) => type === 'socket_command')]).toEqual([[], []]);
});

test('if the early dial fails, the core tries the next tracker', async () => {
  const { driver, socket } = await startOffers(true);
  socket.onclose?.();
  await driver.start(module);
  const next = FakeSocket.instances[1];
  next?.onopen?.();
  expect([next?.url === socket.url, next?.sent[0]?.offers.length]).toEqual([false, 3]);
});
