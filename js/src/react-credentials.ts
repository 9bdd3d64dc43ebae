import { useEffect, useRef, useState } from 'react';
import type { CommonSourceOptions, FeedDefinition } from './sources/feed-definition.ts';

/** This many new `fetch` functions, each within BURST_GAP_MS of the previous one, come from a parent's renders and not from changes of user. */
const BURST_COUNT = 5;
const BURST_GAP_MS = 2000;
/** Only these may count as made by rendering because they change with the feed's state. A refreshed token changes in the same way. */
const PER_REQUEST_NAME = /^fetch$|^header (?!.*(auth|token|session|user)).*(time|date|nonce|request|trace|sign)/i;

type FetchFunction = CommonSourceOptions['fetch'];
/** The options that may identify a user, by a name such as `header Authorization`. */
type Credentials = ReadonlyMap<string, unknown>;

interface Tracking {
  feedId: string | undefined;
  credentials: Credentials;
  /** Grows with each change that needs a new subscription. */
  generation: number;
  /** Set while the component is rendered once more, to see which credentials each render creates. */
  isProbing: boolean;
  /** The credentials that rendering itself changes, such as a request id or an inline function. */
  volatileNames: readonly string[];
  /** The credentials of the last change, if it came with a new state of the feed. A timestamp changes in every such render. */
  suspectNames: readonly string[];
  burstCount: number;
  changedAt: number;
}

const NO_TRACKING: Tracking = { feedId: undefined, credentials: new Map(), generation: 0, isProbing: false, volatileNames: [], suspectNames: [], burstCount: 0, changedAt: 0 };

function listCredentials(feed: FeedDefinition | undefined): Credentials {
  const { url, pollIntervalMs, maxRequestsPerMinute, fetch, headers = {}, secrets = {} } = feed?.options ?? ({} as Partial<CommonSourceOptions>);
  const addPrefix = (prefix: string, values: object): [string, unknown][] => Object.entries(values).map(([name, value]) => [`${prefix} ${name}`, value]);
  return new Map([...Object.entries({ url, pollIntervalMs, maxRequestsPerMinute, fetch }), ...addPrefix('header', headers), ...addPrefix('secret', secrets)]);
}

/** Returns `previous` itself if this render changes nothing. */
function updateTracking(previous: Tracking, feed: FeedDefinition | undefined, hasNewState: () => boolean): Tracking {
  const credentials = listCredentials(feed);
  const generation = previous.generation + 1;
  if (feed?.id !== previous.feedId) return { ...NO_TRACKING, feedId: feed?.id, credentials, generation, isProbing: true };
  const names = [...new Set([...credentials.keys(), ...previous.credentials.keys()])];
  // The presence of a volatile credential still counts.
  const isIgnored = (name: string): boolean => previous.volatileNames.includes(name) && !credentials.get(name) === !previous.credentials.get(name);
  const changedNames = names.filter((name) => credentials.get(name) !== previous.credentials.get(name) && !isIgnored(name));
  if (previous.isProbing) return { ...previous, credentials, isProbing: false, volatileNames: [...previous.volatileNames, ...changedNames] };
  if (changedNames.length === 0) return previous;

  const changedAt = performance.now();
  const isFetchOnly = changedNames.join() === 'fetch' && feed?.options.fetch !== undefined;
  const burstCount = !isFetchOnly ? 0 : changedAt - previous.changedAt < BURST_GAP_MS ? previous.burstCount + 1 : 1;
  if (burstCount > BURST_COUNT) return { ...previous, credentials, burstCount, changedAt };
  const suspectNames = hasNewState() ? changedNames.filter((name) => PER_REQUEST_NAME.test(name)) : [];
  const volatileNames = [...previous.volatileNames, ...suspectNames.filter((name) => previous.suspectNames.includes(name))];
  return { ...previous, credentials, generation, isProbing: true, volatileNames, suspectNames, burstCount, changedAt };
}

/**
 * Returns a number that changes when `feed` gets other credentials, and the `fetch` to subscribe with. If renders keep creating
 * that function, it is one that calls the latest. `hasNewState` reports whether the feed's state has changed since the last commit.
 */
export function useCredentials(feed: FeedDefinition | undefined, hasNewState: () => boolean): { generation: number; fetch: FetchFunction } {
  const [previous, setTracking] = useState(NO_TRACKING);
  const tracking = feed || previous.feedId ? updateTracking(previous, feed, hasNewState) : previous;
  if (tracking !== previous) setTracking(tracking);

  const fetch = feed?.options.fetch;
  const latest = useRef(fetch);
  useEffect(() => void (latest.current = fetch ?? latest.current));
  const [callLatest] = useState<FetchFunction>(() => (url: string, init: RequestInit) => (latest.current ?? globalThis.fetch)(url, init));
  const isVolatile = tracking.volatileNames.includes('fetch') || tracking.burstCount >= BURST_COUNT;
  return { generation: tracking.generation, fetch: fetch && isVolatile ? callLatest : fetch };
}
