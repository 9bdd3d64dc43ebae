// @vitest-environment happy-dom
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { beforeEach, describe, expect, onTestFinished, test, vi } from 'vitest';
import { EventParser } from '../src/direct/event-parser.ts';
import { StreamConnection } from '../src/direct/stream-connection.ts';
import { httpSource, type HttpSourceOptions, type Source } from '../src/index.ts';
import type { ProviderClient } from '../src/provider-client.ts';
import { getDefinition, type StreamFormat } from '../src/sources/feed-definition.ts';
import { advance, getUtc, openMesh, origin, watchFeed } from './page.ts';

interface ConnectionCase {
  name: string;
  source: object;
  feeds: Record<string, string>[];
  url: string;
  protocols?: string[];
  opening?: string[];
  subscriptions?: string[];
  ping?: string;
  messages: { text: string; items?: Record<string, string>; isHeartbeat?: boolean; isReady?: boolean; sentAt?: number; error?: string }[];
}

/** The table that internal/provider/connection_test.go also runs. */
const CASES = JSON.parse(readFileSync(join(import.meta.dirname, '../../testdata/stream-cases.json'), 'utf8')) as {
  defaults: object;
  connections: ConnectionCase[];
  events: { name: string; chunks: string[]; expected: string[] }[];
  typedEvents: { name: string; source: object; parameters?: Record<string, string>; events: string[]; expected: string[] }[];
  equalStreams: object[][];
  refusedSources: { source: object; message: string }[];
};

const encode = (text: string): Uint8Array => new TextEncoder().encode(text);
const decode = (data: Uint8Array): string => new TextDecoder().decode(data);
const declareSource = (members: object): Source<number> => httpSource({ ...CASES.defaults, ...members } as HttpSourceOptions<number>);

test.for(CASES.refusedSources)('a stream is refused: $message', ({ source, message }) => {
  expect(() => declareSource(source)).toThrow(message);
  expect(() => declareSource(source)).not.toThrow('SECRET');
});

test('the spellings of one stream share feeds', () => {
  const keys = CASES.equalStreams.map((streams) => new Set(streams.map((stream) => getDefinition(declareSource({ stream }).withParameters({})).id)));
  expect(keys.map(({ size }) => size)).toEqual(keys.map(() => 1));
  expect(new Set(keys.flatMap((set) => [...set])).size).toBe(keys.length);
});

test.for(CASES.events)('server-sent events with $name', ({ chunks, expected }) => {
  const parser = new EventParser();
  expect(chunks.flatMap((chunk) => parser.parseChunk(encode(chunk))).map(({ type, data }) => (type && `${type}=`) + decode(data))).toEqual(expected);
});

test.for(CASES.typedEvents)('only data events are data: $name', async ({ source, parameters = {}, events, expected }) => {
  const send = (): Promise<Response> => Promise.resolve(new Response(`${events.join('\n\n')}\n\n`, { headers: { 'Content-Type': 'text/event-stream' } }));
  const items: string[] = [];
  await new StreamConnection({ send } as unknown as ProviderClient, [getDefinition(declareSource(source).withParameters(parameters))], {
    getOffsets: () => undefined,
    onVersion: () => undefined,
    onValue: (_, { reading }) => items.push(decode(reading.content)),
    onItemError: () => items.push('error'),
  }).run();
  expect(items).toEqual(expected);
});

test.for(CASES.connections)('direct mode reads $name', ({ source, feeds, url, protocols, opening = [], subscriptions = [], ping, messages }) => {
  const formats = feeds.map((parameters) => getDefinition(declareSource(source).withParameters(parameters)).format);
  const [first] = formats;
  const stream = first?.stream as StreamFormat;
  const request = first?.batch?.buildRequest(formats) ?? first?.buildRequest();
  expect([request?.url, request?.headers.find(([name]) => name === 'Sec-WebSocket-Protocol')?.[1]]).toEqual([url, protocols?.join(', ')]);
  expect([stream.listOpeningMessages(formats), stream.listSubscriptions(formats), stream.ping?.text]).toEqual([opening, subscriptions, ping]);
  for (const { text, error, items = {}, isHeartbeat = false, isReady = false, sentAt } of messages) {
    if (error) {
      expect(() => stream.parseMessage(formats, encode(text))).toThrow(error);
      continue;
    }
    const event = stream.parseMessage(formats, encode(text));
    const described: Record<string, string> = {};
    for (const { index, outcome } of event.items ?? []) {
      const text = outcome instanceof Error ? 'error' : `${outcome.version} ${outcome.isUnchanged ? 'unchanged' : decode(outcome.content)}`;
      described[index] = index in described ? `${described[index]}, ${text}` : text;
    }
    expect([described, event.heartbeat !== undefined, event.isReady === true, event.heartbeat?.sentAt], text).toEqual([items, isHeartbeat, isReady, sentAt]);
  }
});

/** Opens after 100 ms unless `isRefusing`, and answers each ping after `replyDelayMs`. */
class FakeSocket {
  static readonly OPEN = 1;
  static instances: FakeSocket[] = [];
  static isRefusing = false;
  readyState = 0;
  replyDelayMs = 10;
  readonly sent: string[] = [];
  onopen: (() => void) | null = null;
  onmessage: ((event: { data: string }) => void) | null = null;
  onclose: ((event: { code: number }) => void) | null = null;

  constructor() {
    FakeSocket.instances.push(this);
    setTimeout(() => {
      if (FakeSocket.isRefusing) return this.close();
      this.readyState = FakeSocket.OPEN;
      this.onopen?.();
    }, 100);
  }

  send(text: string): void {
    if (text !== 'ping') this.sent.push(text);
    else if (this.replyDelayMs < Infinity) setTimeout(() => this.onmessage?.({ data: 'pong' }), this.replyDelayMs);
  }

  publish(symbol: string, version: number, time?: number): void {
    this.onmessage?.({ data: JSON.stringify({ symbol, version, price: version * 10, time }) });
  }

  close(): void {
    this.readyState = 3;
    this.onclose?.({ code: 1006 });
  }
}

const EXTENSIBLE_STREAM = {
  subscribe: { subscribe: ['{symbol}'] }, unsubscribe: { unsubscribe: ['{symbol}'] }, match: { symbol: '{symbol}' }, ping: { send: 'ping' }, heartbeat: { '': 'pong' },
};

describe('a stream in direct mode', () => {
  const declarePrices = (members: object = {}): Source<number> =>
    declareSource({
      stream: { subscribe: { subscribe: ['{symbol}'] }, match: { symbol: '{symbol}' }, ping: { send: 'ping' }, heartbeat: { '': 'pong' } },
      batch: { parameter: 'symbol', limit: 10, allowedPattern: '[A-Z]{3}' },
      response: { version: 'version', content: 'price', publishedAt: 'time' },
      ...members,
    });
  const getSocket = (): FakeSocket => FakeSocket.instances.at(-1) as FakeSocket;

  async function watchSymbols(symbols: string[], source = declarePrices()): Promise<string[][]> {
    const mesh = openMesh({ mode: 'direct' });
    const states = await Promise.all(symbols.map((symbol) => watchFeed(mesh, source.withParameters({ symbol }))));
    await advance(1500);
    for (const symbol of symbols) getSocket().publish(symbol, 1);
    await advance(100);
    expect(states.map((each) => each.at(-1))).toEqual(symbols.map(() => 'live v1 10'));
    return states;
  }

  beforeEach(() => {
    [FakeSocket.instances, FakeSocket.isRefusing] = [[], false];
    vi.stubGlobal('WebSocket', FakeSocket);
  });

  test('has one connection for its feeds, whose heartbeats keep them live', async () => {
    const [first, second] = await watchSymbols(['BTC', 'ETH']);
    await advance(30_000);
    getSocket().publish('ETH', 2);
    await advance(100);
    expect([first?.slice(-1), second?.slice(-2)]).toEqual([['live v1 10'], ['live v1 10', 'live v2 20']]);
    expect(FakeSocket.instances.map(({ sent }) => sent)).toEqual([['{"subscribe":["BTC","ETH"]}']]);
  });

  test.for([Infinity, 10_000])('is stale within 5 s and reconnects if replies take %d ms', async (replyDelayMs) => {
    const [states] = await watchSymbols(['BTC']);
    const first = getSocket();
    first.replyDelayMs = replyDelayMs;
    await advance(5000);
    expect([states?.at(-1), first.readyState, FakeSocket.instances.length]).toEqual([expect.stringMatching(/^stale/), 3, 2]);
    getSocket().publish('BTC', 2);
    await advance(100);
    expect(states?.at(-1)).toBe('live v2 20');
  });

  test('is stale while versions arrive 10 s late, although pings are answered', async () => {
    const [states] = await watchSymbols(['BTC']);
    await advance(20_000);
    for (let version = 2; version < 6; version++) {
      FakeSocket.instances[0]?.publish('BTC', version, getUtc() - 10_000);
      await advance(1000);
      expect(states?.at(-1)).not.toBe(`live v${version} ${version * 10}`);
    }
    expect(FakeSocket.instances[0]?.readyState).toBe(3);
  });

  test('loses only the feed that a malformed or oversized message names, until its next value', async () => {
    const [first, second, third] = await watchSymbols(['BTC', 'ETH', 'SOL'], declarePrices({ stream: EXTENSIBLE_STREAM }));
    for (const data of ['<html>', '{"symbol":"ETH","vers', `{"symbol":"SOL","padding":"${'~'.repeat(3 << 20)}"}`]) getSocket().onmessage?.({ data });
    await advance(6000);
    expect([first, second, third].map((states) => states?.at(-1))).toEqual(['live v1 10', 'stale provider_failed v1 10', 'stale provider_failed v1 10']);
    getSocket().publish('ETH', 3);
    await advance(100);
    expect([second?.at(-1), FakeSocket.instances.length]).toEqual(['live v3 30', 1]);
  });

  test('shows the latest version once per declared period', async () => {
    const [states] = await watchSymbols(['BTC'], declarePrices({ timing: { mode: 'sampled', periodMs: 1000 } }));
    for (let version = 2; version <= 21; version++) {
      getSocket().publish('BTC', version);
      await advance(100);
    }
    await advance(1000);
    expect([states?.filter((state) => state.startsWith('live')).length, states?.at(-1)]).toEqual([4, 'live v21 210']);
  });

  test('shows each version of a declared period when it arrives', async () => {
    const [states] = await watchSymbols(['BTC'], declarePrices({ timing: { mode: 'declared', periodMs: 12_000 } }));
    await advance(3000);
    getSocket().publish('BTC', 2, getUtc());
    await advance(10);
    expect(states?.at(-1)).toBe('live v2 20');
  });

  test('is older by the declared lag', async () => {
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ timing: { mode: 'none', maxLagMs: 7000 } }).withParameters({ symbol: 'BTC' }));
    await advance(1500);
    getSocket().publish('BTC', 1);
    await advance(3000);
    expect(states.filter((state) => state.includes('v1'))).toEqual(['stale expired v1 10']);
  });

  test('starts no epoch for one wrong message, however many heartbeats follow it', async () => {
    const [states] = await watchSymbols(['BTC']);
    getSocket().publish('BTC', 5, getUtc());
    await advance(100);
    getSocket().publish('BTC', 2, getUtc());
    await advance(3000);
    expect(states?.at(-1)).toBe('live v5 50');
  });

  test.for([{ mode: 'none' }, { mode: 'sampled', periodMs: 2000 }])('shows nothing from before a sleep as live with the timing $mode', async (timing) => {
    const [states = []] = await watchSymbols(['BTC'], declarePrices({ timing }));
    await advance(600);
    getSocket().publish('BTC', 2);
    getSocket().replyDelayMs = 1200;
    await advance(1000);
    vi.setSystemTime(Date.now() + 3_600_000);
    states.length = 0;
    getSocket().publish('BTC', 3);
    await advance(4000);
    expect(states.filter((state) => state.startsWith('live'))).toEqual([]);
  });

  test('confirms no version after a message that may have replaced it, and subscribes again', async () => {
    const [states] = await watchSymbols(['BTC'], declarePrices({ stream: EXTENSIBLE_STREAM }));
    await advance(2000);
    for (const version of [3, 2]) getSocket().publish('BTC', version);
    await advance(5500);
    expect([states?.at(-1), getSocket().sent.length]).toEqual(['stale expired v3 30', 3]);
  });

  test('is stale while versions arrive 30 s late in a page without a reference clock', async () => {
    origin.isReachable = false;
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(5000);
    for (let version = 1; version < 6; version++) {
      getSocket().publish('BTC', version, getUtc() - 30_000);
      await advance(2000);
    }
    expect(states.filter((state) => /^live v[2-5]/.test(state))).toEqual([]);
    expect(states.at(-1)).toMatch(/^stale .*v\d/);
  });

  test('allows on a new connection for the lag of the last, until a version refutes it', async () => {
    const [, quiet] = await watchSymbols(['BTC', 'ETH']);
    await advance(30_000);
    getSocket().publish('BTC', 2, getUtc() - 25_000);
    await advance(7000);
    getSocket().publish('ETH', 1);
    await advance(2000);
    expect([FakeSocket.instances.length, quiet?.at(-1)]).toEqual([2, 'stale expired v1 10']);
    getSocket().publish('BTC', 3, getUtc());
    await advance(1500);
    expect(quiet?.at(-1)).toBe('live v1 10');
  });

  test.for([[7000], [100, 100, 100]])('takes no old versions that answer a subscription after %j ms for lag', async (delaysMs) => {
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(1500);
    for (const [index, delayMs] of delaysMs.entries()) {
      await advance(delayMs);
      getSocket().publish('BTC', index + 1, getUtc() - 600_000 + 10_000 * index);
    }
    await advance(15_000);
    expect([states.at(-1), FakeSocket.instances.length]).toEqual([`live v${delaysMs.length} ${10 * delaysMs.length}`, 1]);
  });

  test.for([{ mode: 'none' }, { mode: 'sampled', periodMs: 10_000 }])('ends the lease of the first version of a paced replay with the timing $mode', async (timing) => {
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices({ timing }).withParameters({ symbol: 'BTC' }));
    await advance(1500);
    for (let version = 1; version <= 30; version++) {
      getSocket().publish('BTC', version, getUtc() - 1000_000 + 30_000 * (version === 11 ? 10 : version));
      await advance(version % 2 ? 80 : 320);
      if (version > 1) expect(states.at(-1)).toBe(`stale expired v${version} ${10 * version}`);
    }
    await advance(2000);
    expect([states.at(-1), FakeSocket.instances.length]).toEqual(['live v30 300', 1]);
  });

  test.for([0, 200])('gives an orphan no new lease from replays with gaps of %d ms, and backs off', async (gapMs) => {
    const [states = []] = await watchSymbols(['BTC'], declarePrices({ stream: EXTENSIBLE_STREAM }));
    const socket = getSocket();
    const send = socket.send.bind(socket);
    const replay = (): void => [1, 2, 1].forEach((version, index) => setTimeout(() => socket.publish('BTC', version), 20 + index * gapMs));
    socket.send = (text) => (send(text), text.includes('"subscribe"') && replay());
    await advance(10_000);
    for (const version of [2, 1]) socket.publish('BTC', version);
    await advance(5000);
    const stateCount = states.length;
    await advance(30_000);
    expect([states.slice(stateCount - 1), socket.sent.length]).toEqual([['stale expired v2 20'], 5]);
  });

  test('requests a replay in pages again only once', async () => {
    const lastPublishedAt = getUtc() - 30_000;
    let replayCount = 0;
    const send = FakeSocket.prototype.send;
    vi.spyOn(FakeSocket.prototype, 'send').mockImplementation(function (this: FakeSocket, text) {
      send.call(this, text);
      if (!text.includes('"subscribe"')) return;
      replayCount++;
      for (let index = 0; index < 20; index++) setTimeout(() => this.publish('BTC', index + 1, lastPublishedAt - 30_000 * (19 - index)), 20 + 1500 * Math.floor(index / 5));
    });
    onTestFinished(() => void (FakeSocket.prototype.send = send));
    await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(120_000);
    expect(replayCount).toBe(2);
  });

  test('takes no busy feed without times for a replay', async () => {
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(1500);
    for (let version = 1; version <= 30; version++) {
      getSocket().publish('BTC', version);
      await advance(10);
    }
    expect(states.at(-1)).toBe('live v30 300');
  });

  test('takes no slow replay without times for a restarted numbering', async () => {
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(1500);
    getSocket().publish('BTC', 40);
    await advance(2000);
    getSocket().close();
    await advance(1000);
    for (let version = 1; version <= 40; version++) {
      getSocket().publish('BTC', version);
      await advance(500);
    }
    expect([states.filter((state) => / v(?!40 )/.test(state)), states.at(-1)]).toEqual([[], 'live v40 400']);
  });

  test('gives fetchDirect the last version of a paced replay', async () => {
    const result = openMesh({ mode: 'direct' }).fetchDirect(declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(1500);
    for (let version = 1; version <= 3; version++) {
      getSocket().publish('BTC', version, getUtc() - 600_000 + 30_000 * version);
      await advance(300);
    }
    await advance(2000);
    expect((await result).data).toBe(30);
  });

  test.fails('flow-7: keeps a quiet feed live after one late message of another', async () => {
    const [, quiet] = await watchSymbols(['BTC', 'ETH']);
    await advance(10_000);
    getSocket().publish('BTC', 2, getUtc() - 4800);
    await advance(20_000);
    const stateCount = quiet?.length;
    await advance(5000);
    expect([quiet?.length, quiet?.at(-1)]).toEqual([stateCount, 'live v1 10']);
  });

  test('closes at a fractional cap', async () => {
    await watchSymbols(['BTC'], declarePrices({ maxRequestsPerMinute: 5.5 }));
    const socket = getSocket();
    for (let version = 2; version < 9; version++) socket.publish('BTC', version);
    expect(socket.readyState).toBe(3);
  });

  test('obeys Retry-After in a later subscription', async () => {
    const fetch = vi.fn(() => Promise.resolve(new Response('', { status: 429, headers: { 'Retry-After': '600' } })));
    const [mesh, source] = [openMesh({ mode: 'direct' }), declareSource({ url: 'https://api.test/prices', stream: {}, response: { asOf: 'time' }, fetch })];
    for (let count = 0; count < 3; count++) {
      const unsubscribe = mesh.subscribe(source, () => undefined);
      await advance(2000);
      expect(mesh.getState(source).staleReason).toBe('provider_throttled');
      unsubscribe();
      await advance(5000);
    }
    expect(fetch).toHaveBeenCalledOnce();
  });

  test('requests a feed that never returns at most 8 times in 10 minutes', { timeout: 30_000 }, async () => {
    await watchSymbols(['BTC'], declarePrices({ stream: EXTENSIBLE_STREAM, timing: { mode: 'declared', periodMs: 2000 } }));
    await vi.advanceTimersByTimeAsync(450_000);
    expect(FakeSocket.instances.map(({ sent }) => sent.filter((text) => text.startsWith('{"subscribe')).length)).toEqual([1 + 4]);
  });

  test('gives fetchDirect no version that the declared period has replaced', async () => {
    const result = openMesh({ mode: 'direct' }).fetchDirect(declarePrices({ timing: { mode: 'declared', periodMs: 2000 } }).withParameters({ symbol: 'BTC' }));
    await advance(1500);
    getSocket().publish('BTC', 1, getUtc() - 60_000);
    await advance(1200);
    getSocket().publish('BTC', 31, getUtc());
    await advance(10);
    expect((await result).data).toBe(310);
  });

  test('backs off while connections fail', async () => {
    FakeSocket.isRefusing = true;
    const states = await watchFeed(openMesh({ mode: 'direct' }), declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(60_000);
    expect(states.at(-1)).toBe('loading provider_failed');
    expect(FakeSocket.instances.length).toBeOneOf([7, 8]);
  });

  test('gives fetchDirect the first value of a connection of its own', async () => {
    const result = openMesh({ mode: 'direct' }).fetchDirect(declarePrices().withParameters({ symbol: 'BTC' }));
    await advance(1500);
    getSocket().publish('BTC', 4);
    await advance(50);
    expect([(await result).data, getSocket().readyState]).toEqual([40, 3]);
  });

  test('reads server-sent events through the fetch of its source, and shows a rejection', async () => {
    let status = 401;
    const body = (): ReadableStream => new ReadableStream({ start: (controller) => controller.enqueue(encode(`data: {"version":1,"price":10,"time":${getUtc()}}\n\n`)) });
    const fetch = (): Promise<Response> => Promise.resolve(new Response(body(), { status, headers: { 'Content-Type': 'text/event-stream' } }));
    const source = declareSource({ url: 'https://api.test/prices', stream: {}, response: { version: 'version', content: 'price', asOf: 'time' }, fetch });
    const states = await watchFeed(openMesh({ mode: 'direct' }), source);
    await advance(1500);
    expect(states.at(-1)).toBe('error provider returned HTTP 401');
    status = 200;
    await advance(46_000);
    expect(states).toContain('live v1 10');
  });
});
