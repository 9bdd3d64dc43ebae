import { useEffect, useMemo, useRef, useState } from 'react';
import type { CommonSourceOptions, FeedDefinition } from './sources/feed-definition.ts';
import { expandTemplate } from './sources/template.ts';

/** This many changes of only per-request credentials, each within BURST_GAP_MS of the previous one, come from a parent's renders and not from changes of user. */
const BURST_COUNT = 5;
const BURST_GAP_MS = 2000;
const RESTART_DELAY_MS = 1000;
/** Only these may count as made by rendering because they change with the feed's state. A refreshed token changes in the same way. */
const PER_REQUEST_NAME = /^(fetch|pollIntervalMs|header (x-)?idempotency-key)$|^header (?!.*(auth|token|session|user|key|account|wallet|address)).*(time|date|nonce|request|trace|correlation|sign)/i;
const IDENTITY_NAME = /^secret |^header .*(auth|token|session|user|key|account|wallet|address)/i;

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
  /** The credentials that the current burst changes, once it has BURST_COUNT changes. */
  burstNames: readonly string[];
  /** Set if renders keep changing a credential that may name the user, so that each of them restarts the feed. */
  isDelayed: boolean;
  changedAt: number;
}

/** What the hook knows about its last commit. */
interface Commit {
  generation: number;
  hasNewState: () => boolean;
}

const NO_TRACKING: Tracking = { feedId: undefined, credentials: new Map(), generation: 0, isProbing: false, volatileNames: [], suspectNames: [], burstCount: 0, burstNames: [], isDelayed: false, changedAt: 0 };

function listCredentials(feed: FeedDefinition | undefined): Credentials {
  const { url, pollIntervalMs, maxRequestsPerMinute, fetch, headers = {}, secrets = {} } = feed?.options ?? ({} as Partial<CommonSourceOptions>);
  const addPrefix = (prefix: string, values: object): [string, unknown][] => Object.entries(values).map(([name, value]) => [`${prefix} ${name}`, value]);
  return new Map([...Object.entries({ url, pollIntervalMs, maxRequestsPerMinute, fetch }), ...addPrefix('header', headers), ...addPrefix('secret', secrets)]);
}

/** Reports whether `name` says nothing about the user. A signature does, unless another credential names the user. */
function isPerRequest(name: string, { credentials, volatileNames }: Tracking): boolean {
  if (!PER_REQUEST_NAME.test(name)) return false;
  return !/sign/i.test(name) || [...credentials.keys()].some((other) => IDENTITY_NAME.test(other) && !/sign/i.test(other) && !volatileNames.includes(other));
}

/** Returns `previous` itself if this render changes nothing. */
function updateTracking(previous: Tracking, feed: FeedDefinition | undefined, commit: Commit): Tracking {
  const credentials = listCredentials(feed);
  const generation = previous.generation + 1;
  if (feed?.id !== previous.feedId) return { ...NO_TRACKING, feedId: feed?.id, credentials, generation, isProbing: true };
  const names = [...new Set([...credentials.keys(), ...previous.credentials.keys()])];
  // Any render may bring another user, except one for the feed's own state, and the repetition of one that has already restarted the feed.
  const isSameUser = previous.generation !== commit.generation || commit.hasNewState();
  const isVolatile = (name: string): boolean => previous.volatileNames.includes(name) && !credentials.get(name) === !previous.credentials.get(name);
  const isIgnored = (name: string): boolean => isVolatile(name) && (isSameUser || isPerRequest(name, previous));
  const changedNames = names.filter((name) => credentials.get(name) !== previous.credentials.get(name) && !isIgnored(name));
  if (previous.isProbing) return { ...previous, credentials, isProbing: false, volatileNames: [...previous.volatileNames, ...changedNames] };
  if (changedNames.length === 0) return previous;

  const changedAt = performance.now();
  const isBurst = changedNames.every((name) => isVolatile(name) || (isPerRequest(name, previous) && credentials.get(name) !== undefined));
  const burstCount = !isBurst ? 0 : changedAt - previous.changedAt < BURST_GAP_MS ? previous.burstCount + 1 : 1;
  const burstNames = burstCount >= BURST_COUNT ? changedNames : [];
  const isDelayed = burstNames.some(isVolatile);
  if (burstCount > BURST_COUNT && !isDelayed && changedNames.every((name) => previous.burstNames.includes(name))) return { ...previous, credentials, burstCount, changedAt };
  const suspectNames = commit.hasNewState() ? changedNames.filter((name) => PER_REQUEST_NAME.test(name)) : [];
  const volatileNames = [...new Set([...previous.volatileNames, ...suspectNames.filter((name) => previous.suspectNames.includes(name))])];
  if (burstCount > BURST_COUNT) burstNames.push(...previous.burstNames.filter((name) => !burstNames.includes(name)));
  return { ...previous, credentials, generation, isProbing: true, volatileNames, suspectNames, burstCount, burstNames, isDelayed, changedAt };
}

export interface TrackedCredentials {
  /** Changes when the feed needs a new subscription. */
  generation: number;
  /** The `fetch` to subscribe with. */
  fetch: FetchFunction;
  /** How long the subscription waits, so that renders that keep restarting it do not each cost a request. */
  delayMs: number;
}

/**
 * Tracks the credentials of `feed`. If renders keep creating its `fetch`, or a private feed's header, the returned `fetch`
 * uses those of the latest render. `hasNewState` reports whether the feed's state has changed since the last commit.
 */
export function useCredentials(feed: FeedDefinition | undefined, hasNewState: () => boolean): TrackedCredentials {
  const [previous, setTracking] = useState(NO_TRACKING);
  const latest = useRef({ generation: 0, options: feed?.options });
  const tracking = feed || previous.feedId ? updateTracking(previous, feed, { generation: latest.current.generation, hasNewState }) : previous;
  if (tracking !== previous) setTracking(tracking);

  useEffect(() => void (latest.current = { generation: tracking.generation, options: feed?.options ?? latest.current.options }));
  const isPrivate = feed?.options.scope === 'private';
  const renderedNames = [...tracking.volatileNames, ...tracking.burstNames].filter((name) => (name === 'fetch' ? feed?.options.fetch : isPrivate && name.startsWith('header ')));
  const namesKey = [...new Set(renderedNames)].join('\n');
  const callLatest = useMemo((): FetchFunction => {
    const names = namesKey.toLowerCase().split('\n');
    return (url, init) => {
      const { fetch = globalThis.fetch, headers = {}, secrets = {} } = latest.current.options ?? {};
      const isRendered = ([name]: [string, string]): boolean => names.includes(`header ${name.toLowerCase()}`);
      const renewed = Object.entries(headers).filter(isRendered).map(([name, value]): [string, string] => [name, expandTemplate(value, secrets)]);
      const kept = (init.headers as [string, string][]).filter((header) => !isRendered(header));
      return fetch(url, { ...init, headers: [...kept, ...renewed] });
    };
  }, [namesKey]);
  return { generation: tracking.generation, fetch: namesKey ? callLatest : feed?.options.fetch, delayMs: isPrivate && tracking.isDelayed ? RESTART_DELAY_MS : 0 };
}
