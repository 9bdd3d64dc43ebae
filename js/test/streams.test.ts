// @vitest-environment happy-dom
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { beforeEach, describe, expect, test, vi } from 'vitest';
import { EventParser } from '../src/direct/event-parser.ts';
import { httpSource, type HttpSourceOptions, type Source } from '../src/index.ts';
import { getDefinition, type StreamFormat } from '../src/sources/feed-definition.ts';
import { advance, getUtc, openMesh, watchFeed } from './page.ts';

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
  expect(chunks.flatMap((chunk) => parser.parseChunk(encode(chunk))).map(decode)).toEqual(expected);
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
    const described = (event.items ?? []).map(({ index, outcome }) => [index, outcome instanceof Error ? 'error' : `${outcome.version} ${outcome.isUnchanged ? 'unchanged' : decode(outcome.content)}`]);
    expect([Object.fromEntries(described), event.heartbeat !== undefined, event.isReady === true, event.heartbeat?.sentAt], text).toEqual([items, isHeartbeat, isReady, sentAt]);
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
    const [first, second, third] = await watchSymbols(['BTC', 'ETH', 'SOL']);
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
    await advance(1);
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
