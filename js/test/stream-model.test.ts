// @vitest-environment happy-dom
// Direct mode against the sequences and the model provider of internal/testbed/streammodel, which runs a mesh against them.
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { expect, test, vi } from 'vitest';
import { httpSource, type HttpSourceOptions } from '../src/index.ts';
import { getUtc, openMesh, runTasks } from './page.ts';

interface ModelFeed {
  symbol: string;
  versions: [sentAtMs: number, liveUntilMs: number, stampedAtMs: number][];
}

interface ModelEvent {
  atMs: number;
  kind: 'close' | 'loseHeartbeat' | 'endSilently' | 'endWithError' | 'delist';
  symbol?: string;
}

interface Sequence {
  name: string;
  source: HttpSourceOptions<number>;
  feeds: ModelFeed[];
  events: ModelEvent[] | null;
  heartbeat: 'none' | 'ping' | 'time' | 'interval';
  refusal: 'named' | 'unnamed' | 'closed';
  replayCount: number;
}

const LATENCY_MS = 80;
const SAMPLE_INTERVAL_MS = 250;
const FILE = process.env.FETCHMESH_STREAM_SEQUENCES ?? join(import.meta.dirname, '../../testdata/stream-sequences.json');
const { sequences, recoveryMs, durationMs } = JSON.parse(readFileSync(FILE, 'utf8')) as { sequences: Sequence[]; recoveryMs: number; durationMs: number };

class ModelProvider {
  readonly sockets = new Set<ModelSocket>();
  delisted: string | undefined;
  readonly startedAt = getUtc();
  readonly sequence: Sequence;

  constructor(sequence: Sequence) {
    this.sequence = sequence;
    for (const feed of sequence.feeds) {
      for (const [index, [sentAtMs]] of feed.versions.entries()) if (sentAtMs > 0) setTimeout(() => this.publish(feed, index), sentAtMs);
    }
    for (const event of sequence.events ?? []) setTimeout(() => this.applyEvent(event), event.atMs);
  }

  getTimeMs(): number {
    return getUtc() - this.startedAt;
  }

  subscribe(socket: ModelSocket, symbols: string[]): void {
    const { refusal, feeds, replayCount } = this.sequence;
    if (this.delisted && symbols.includes(this.delisted)) {
      return refusal === 'closed' ? socket.terminate() : socket.deliver({ error: `${refusal === 'named' ? this.delisted : 'a symbol'} is not listed` });
    }
    for (const feed of feeds.filter(({ symbol }) => symbols.includes(symbol))) {
      const current = feed.versions.findLastIndex(([sentAtMs]) => sentAtMs <= this.getTimeMs());
      socket.symbols.add(feed.symbol);
      for (let index = Math.max(current - replayCount, 0); index <= current; index++) this.sendVersion(socket, feed, index);
    }
  }

  private publish(feed: ModelFeed, index: number): void {
    for (const socket of this.sockets) if (socket.symbols.has(feed.symbol)) this.sendVersion(socket, feed, index);
  }

  private sendVersion(socket: ModelSocket, { symbol, versions }: ModelFeed, index: number): void {
    const [publishedAt, nextAt] = [index, Math.min(index + 1, versions.length - 1)].map((each) => this.startedAt + (versions[each]?.[2] ?? 0));
    socket.deliver({ symbol, sequence: index + 1, version: 1000 + index, publishedAt, asOf: publishedAt, nextAt });
  }

  private applyEvent({ kind, symbol = '' }: ModelEvent): void {
    if (kind === 'delist') return void (this.delisted = symbol);
    for (const socket of this.sockets) {
      if (kind === 'close') socket.terminate();
      else if (kind === 'loseHeartbeat') socket.dropsNextHeartbeat = true;
      else if (socket.symbols.delete(symbol) && kind === 'endWithError') socket.deliver({ error: `subscription to ${symbol} has ended` });
    }
  }
}

class ModelSocket {
  static readonly OPEN = 1;
  static provider: ModelProvider;
  readyState = 0;
  readonly symbols = new Set<string>();
  dropsNextHeartbeat = false;
  onopen: (() => void) | null = null;
  onmessage: ((event: { data: string }) => void) | null = null;
  onclose: ((event: { code: number }) => void) | null = null;
  private readonly provider = ModelSocket.provider;
  private heartbeatTimer: ReturnType<typeof setInterval> | undefined;

  constructor(url: string) {
    const { provider } = this;
    provider.sockets.add(this);
    setTimeout(() => {
      if (!provider.sockets.has(this)) return;
      this.readyState = ModelSocket.OPEN;
      if (['time', 'interval'].includes(provider.sequence.heartbeat)) this.heartbeatTimer = setInterval(() => this.sendHeartbeat(), 1000);
      this.onopen?.();
      const symbols = new URL(url).searchParams.get('symbols');
      if (symbols) provider.subscribe(this, symbols.split(','));
    }, 2 * LATENCY_MS);
  }

  send(text: string): void {
    const { subscribe, unsubscribe = [], ping } = JSON.parse(text) as { subscribe?: string[]; unsubscribe?: string[]; ping?: boolean };
    setTimeout(() => {
      for (const symbol of unsubscribe) this.symbols.delete(symbol);
      if (ping && this.provider.sockets.has(this)) this.sendHeartbeat();
      if (subscribe && this.provider.sockets.has(this)) this.provider.subscribe(this, subscribe);
    }, LATENCY_MS);
  }

  close(): void {
    clearInterval(this.heartbeatTimer);
    this.provider.sockets.delete(this);
  }

  terminate(): void {
    this.close();
    setTimeout(() => this.onclose?.({ code: 1006 }), LATENCY_MS);
  }

  deliver(message: object): void {
    setTimeout(() => this.onmessage?.({ data: JSON.stringify(message) }), LATENCY_MS);
  }

  private sendHeartbeat(): void {
    if (!this.dropsNextHeartbeat) this.deliver({ type: 'heartbeat', time: getUtc() });
    this.dropsNextHeartbeat = false;
  }
}

test.for(sequences)('direct mode follows the model provider: $name', { timeout: 60_000 }, async (sequence) => {
  const provider = (ModelSocket.provider = new ModelProvider(sequence));
  vi.stubGlobal('WebSocket', ModelSocket);
  const [mesh, source] = [openMesh({ mode: 'direct' }), httpSource(sequence.source)];
  const watchers = sequence.feeds.map((feed) => ({ ...feed, feed: source.withParameters({ symbol: feed.symbol }), shown: 0, liveCount: 0 }));
  const violations: string[] = [];
  const checkState = (watcher: (typeof watchers)[number]): boolean => {
    const { status, data = watcher.shown } = mesh.getState(watcher.feed);
    const liveUntilMs = watcher.versions[data - 1]?.[1] ?? 0;
    if (data < watcher.shown) violations.push(`${watcher.symbol} goes back from ${watcher.shown} to ${data} at ${provider.getTimeMs()} ms`);
    if (status === 'live' && provider.getTimeMs() > liveUntilMs) violations.push(`${watcher.symbol} ${data} is live at ${provider.getTimeMs()} ms, expected until at most ${liveUntilMs}`);
    watcher.shown = data;
    return status === 'live';
  };
  for (const watcher of watchers) mesh.subscribe(watcher.feed, () => checkState(watcher));
  while (provider.getTimeMs() < durationMs && violations.length === 0) {
    await vi.advanceTimersByTimeAsync(SAMPLE_INTERVAL_MS);
    await runTasks();
    for (const watcher of watchers) watcher.liveCount += Number(checkState(watcher) && provider.getTimeMs() > recoveryMs);
  }
  expect(violations).toEqual([]);
  const stalled = watchers.filter(({ symbol, liveCount }) => symbol !== provider.delisted && liveCount * SAMPLE_INTERVAL_MS < 0.9 * (durationMs - recoveryMs));
  expect(stalled.map(({ symbol, liveCount }) => `${symbol} is live for ${liveCount * SAMPLE_INTERVAL_MS} ms after the faults`)).toEqual([]);
});
