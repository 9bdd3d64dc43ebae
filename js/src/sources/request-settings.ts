import type { CommonSourceOptions } from './common-options.ts';
import { normalizeUrl, sortMembers } from './endpoint.ts';

/** The members of a FeedDefinition that identify its requests. */
interface RequestIdentity {
  id: string;
  requestSettings: string;
  options: CommonSourceOptions;
}

const functionIds = new WeakMap<object, number>();
let functionCount = 0;

/** Returns the options besides `fetch` in which the requests for one feed id can differ. The result contains credentials. */
export function describeRequestSettings({ url, headers = {}, secrets = {}, pollIntervalMs, maxRequestsPerMinute, stream, proxy, key, chainId }: CommonSourceOptions & { stream?: unknown; key?: string | undefined; chainId?: number }): string {
  const normalizedHeaders = Object.fromEntries(Object.entries(headers).map(([name, value]) => [name.toLowerCase(), value]));
  // A proxy has one URL for all providers, and chooses by the source.
  const upstream = proxy ? [key, chainId] : [];
  return JSON.stringify([url, normalizedHeaders, secrets, pollIntervalMs, maxRequestsPerMinute, ...(stream ? [stream] : []), ...upstream], sortMembers);
}

/**
 * Returns a key that is equal for feeds that may share one state. A public feed has the same data for all credentials.
 * A private feed does not, and its `fetch` function may add credentials.
 */
export function getSubscriptionKey(feed: RequestIdentity): string {
  return feed.options.scope === 'public' ? feed.id : feed.id + getCredentialsKey(feed);
}

/** Returns a key that is equal for requests with the same URL template and credentials, of which a private feed's `fetch` is one. */
export function getCredentialsKey({ requestSettings, options: { scope, fetch } }: RequestIdentity): string {
  if (scope === 'public' || !fetch) return requestSettings;
  if (!functionIds.has(fetch)) functionIds.set(fetch, ++functionCount);
  return `${requestSettings}${functionIds.get(fetch)}`;
}

/** A chain and an oracle give every user the same data. */
export function hasUserData(options: CommonSourceOptions): boolean {
  return options.scope === 'private' && !('chainId' in options) && !('scheme' in options);
}

/** Reports whether the user of a private feed can change while its declaration stays equal: by a cookie, or by a token that `fetch` looks up. */
export function hasUnknownUser(options: CommonSourceOptions): boolean {
  const { owner, fetch, url, headers = {} } = options;
  if (owner !== undefined || !hasUserData(options)) return false;
  return fetch !== undefined || (maySendCookies(url) && !Object.keys(headers).some((name) => name.toLowerCase() === 'authorization'));
}

/** A page sends its cookies with a request to its own origin, and with the handshake of any WebSocket. */
function maySendCookies(url: string): boolean {
  return !/^https?:/i.test(url) || normalizeUrl(url).startsWith(`${globalThis.location?.origin}/`);
}

/** Reports whether one feed's `fetch` may request the other, of the same batch. A public feed's data does not depend on it, and an application may declare it in every render. */
export function hasEquivalentFetch({ scope, fetch }: CommonSourceOptions, other: CommonSourceOptions): boolean {
  return fetch === other.fetch || (scope === 'public' && fetch !== undefined && other.fetch !== undefined);
}
