// fetchmesh/testing: a mesh that a test drives. It has no timer, Worker, storage or network, so it runs in any JavaScript runtime.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { deriveState, deriveValue, isDerived } from './derived-feed.ts';
import { buildInspection } from './inspection.ts';
import { UnconfirmedVersionError } from './get.ts';
import { getDefinition } from './sources/feed-definition.ts';
import { getSubscriptionKey } from './sources/request-settings.ts';
import type { Feed, FeedState, FeedValue, GetOptions, Mesh, MeshStats, StaleReason } from './types.ts';

/** The members of a published value besides its `data`. By default the version is the previous one plus 1, and the content is `data` in JSON. */
export type PublishOptions = Partial<Pick<FeedValue<unknown>, 'content' | 'origin' | 'publishedAt'>> & { version?: bigint | number };

/** A {@link Mesh} whose states a test sets. Each setter calls the listeners before it returns, and throws what they throw. */
export interface TestMesh extends Mesh {
  /** Makes `data` the live value of `feed`. A lower version than the previous one starts a new epoch. */
  publish<T>(feed: Feed<T>, data: T, options?: PublishOptions): FeedValue<T>;
  /** Ends the lease of the value. A feed without one stays `loading`, with that reason. The default is `expired`. */
  setStale(feed: Feed<unknown>, staleReason?: StaleReason): void;
  /** Makes the feed an `error` that keeps its value. */
  setError(feed: Feed<unknown>, error: Error): void;
  /** Makes the feed `loading`, with its value as `cached`, as after a reload. */
  setLoading(feed: Feed<unknown>): void;
  countListeners(feed: Feed<unknown>): number;
  /** Replaces these fields in the result of `getStats`. */
  setStats(stats: Partial<MeshStats>): void;
}

interface TestFeed {
  state: FeedState<unknown>;
  /** Every published value, the latest last. */
  readonly values: FeedValue<unknown>[];
  readonly listeners: Set<(state: FeedState<unknown>) => void>;
}

const LOADING_STATE = { status: 'loading' } as const;

function encodeJson(data: unknown): Uint8Array {
  return new TextEncoder().encode(JSON.stringify(data, (_, value: unknown) => (typeof value === 'bigint' ? value.toString() : value)));
}

/** Returns a mesh in which every feed is `loading` until the test publishes a value. It takes the application's own feeds. */
export function createTestMesh(): TestMesh {
  const feeds = new Map<string, TestFeed>();
  let replacedStats: Partial<MeshStats> = {};
  let directRequestCount = 0;
  let isClosed = false;

  function openFeed(feed: Feed<unknown>): TestFeed {
    const key = getSubscriptionKey(getDefinition(feed));
    const opened = feeds.get(key) ?? { state: LOADING_STATE, values: [], listeners: new Set() };
    feeds.set(key, opened);
    return opened;
  }

  function getValue({ state, values }: TestFeed): FeedValue<unknown> | undefined {
    return state.version === undefined ? undefined : values.at(-1);
  }

  function setState(opened: TestFeed, state: FeedState<unknown>): void {
    opened.state = state;
    for (const listener of [...opened.listeners]) if (opened.listeners.has(listener) && opened.state === state) listener(state);
  }

  function setStale(opened: TestFeed, staleReason: StaleReason): void {
    const value = getValue(opened);
    setState(opened, value ? { status: 'stale', staleReason, ...value } : { status: 'loading', staleReason, cached: opened.state.cached });
  }

  function checkOpen(): void {
    if (isClosed) throw new Error('the mesh is closed');
  }

  return {
    publish<T>(feed: Feed<T>, data: T, { content = encodeJson(data), origin = 'peer', publishedAt, version }: PublishOptions = {}): FeedValue<T> {
      if (isDerived(feed)) throw new TypeError(`feed "${feed.key}" is derived from another, expected a result of httpSource(), of oracle() or of a method of ethereum()`);
      const opened = openFeed(feed);
      const { epoch = 1, version: previous = 0n } = opened.values.at(-1) ?? {};
      const next = BigInt(version ?? previous + 1n);
      const value = { data, content, hash: bytesToHex(sha256(content)), epoch: next < previous ? epoch + 1 : epoch, version: next, origin, publishedAt };
      opened.values.push(value);
      setState(opened, { status: 'live', ...value });
      return value;
    },
    setStale: (feed, staleReason = 'expired') => setStale(openFeed(feed), staleReason),
    setError(feed, error) {
      const opened = openFeed(feed);
      const value = getValue(opened);
      setState(opened, value ? { status: 'error', error, ...value } : { status: 'error', error, cached: opened.state.cached });
    },
    setLoading(feed) {
      const opened = openFeed(feed);
      const last = getDefinition(feed).options.scope === 'public' ? opened.values.at(-1) : undefined;
      setState(opened, { status: 'loading', cached: last && { ...last, epoch: 0, origin: 'storage' } });
    },
    countListeners: (feed) => openFeed(feed).listeners.size,
    setStats: (stats) => void (replacedStats = { ...replacedStats, ...stats }),

    subscribe<T>(feed: Feed<T>, listener: (state: FeedState<T>) => void): () => void {
      checkOpen();
      const opened = openFeed(feed);
      const wrapper = (next: FeedState<unknown>): void => listener(deriveState(feed, next));
      opened.listeners.add(wrapper);
      wrapper(opened.state);
      return () => {
        if (opened.listeners.delete(wrapper) && opened.listeners.size === 0 && getDefinition(feed).options.scope === 'private') opened.state = LOADING_STATE;
      };
    },
    getState: (feed) => deriveState(feed, openFeed(feed).state),
    get: <T>(feed: Feed<T>, version: bigint | number, { hash }: GetOptions = {}) =>
      Promise.resolve().then(() => {
        checkOpen();
        const matches = openFeed(feed).values.filter((value) => value.version === BigInt(version) && (hash === undefined || value.hash === hash));
        const found = [...new Map(matches.map((value) => [value.hash, deriveValue(feed, value)])).values()];
        const isAmbiguous = found.length > 1 || (found.length > 0 && hash === undefined && getDefinition(feed).contract.hasReorgs);
        if (isAmbiguous) throw new UnconfirmedVersionError(BigInt(version), found);
        return found[0];
      }),
    fetchDirect: (feed) =>
      Promise.resolve().then(() => {
        checkOpen();
        directRequestCount++;
        const { state, values } = openFeed(feed);
        const last = values.at(-1);
        if (state.error || !last) throw state.error ?? new Error(`feed "${feed.key}" has no value for fetchDirect: call publish first`);
        return deriveValue(feed, { ...last, origin: 'provider' });
      }),
    inspect(feed) {
      const { state, listeners } = openFeed(feed);
      return buildInspection(getDefinition(feed), deriveState(feed, state), { isSubscribed: listeners.size > 0, mode: 'mesh' });
    },
    getStats: () => ({
      engine: isClosed ? 'stopped' : 'running',
      isLeader: !isClosed,
      peerId: '0000000000000001',
      isJoined: !isClosed,
      isRouter: false,
      linkCount: isClosed ? 0 : 1,
      peerCountEstimate: 1,
      tabCountEstimate: 1,
      requestsPerMinuteEstimate: 0,
      watchedFeedCount: [...feeds.values()].filter(({ listeners }) => listeners.size > 0).length,
      relayedFeedCount: 0,
      heldVersionCount: 0,
      paidRequestCount: directRequestCount,
      displayCount: 0,
      sharedDisplayCount: 0,
      sentBytes: 0,
      receivedBytes: 0,
      modes: {},
      ...replacedStats,
    }),
    close() {
      isClosed = true;
      for (const opened of feeds.values()) {
        setStale(opened, 'suspended');
        opened.listeners.clear();
      }
    },
  };
}
