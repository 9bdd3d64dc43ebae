import { checkRange, checkVerdict } from '../errors.ts';
import type { Feed, FeedParameters, Timing, Trust } from '../types.ts';

/** The options of every kind of source. docs/sources.md specifies those that are not functions. */
export interface CommonSourceOptions {
  /** A `private` source is fetched by this tab alone, and never reaches the Worker or a peer. */
  scope: 'public' | 'private';
  /** Required for a public source. */
  trust?: Trust;
  url: string;
  headers?: Readonly<Record<string, string>>;
  /** Names the account that is billed. Default: the key. */
  provider?: string;
  timing?: Timing;
  /** The time between requests in `direct` and `shadow` mode. Default: the period, at most 4,000 unless sampled. */
  pollIntervalMs?: number;
  /** A hard cap on this tab's requests for all feeds of the source, in every mode. */
  maxRequestsPerMinute?: number;
  maxVersionsPerSecond?: number;
  /** Replaces the global `fetch`, for example to add a short-lived token. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
}

export interface HttpRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body: string | undefined;
}

/** A parsed response. Times are Unix milliseconds on the provider's clock. */
export interface Reading {
  /** Undefined if the source has no versions. */
  version: bigint | undefined;
  content: Uint8Array;
  publishedAt?: number;
  asOf?: number;
  nextAt?: number;
}

/** Builds requests and parses responses without WebAssembly, with the same results as internal/provider. */
export interface DirectFormat {
  buildRequest(): HttpRequest;
  parseResponse(body: Uint8Array, headers: Headers): Reading;
}

/** What the library knows about a feed. Applications see only its `Feed` part. */
export interface FeedDefinition<T = unknown> extends Feed<T> {
  readonly options: CommonSourceOptions;
  /** The source document for the mesh engine. */
  readonly document: string;
  readonly isVersioned: boolean;
  readonly hasVerifier: boolean;
  readonly pollIntervalMs: number;
  readonly format: DirectFormat;
  /** Verifies, parses and validates content. Rejects if it must not be shown or shared. */
  decode(content: Uint8Array): Promise<T>;
}

export interface FeedDeclaration<T> {
  key: string;
  parameters: FeedParameters;
  options: CommonSourceOptions;
  /** The source document without `trust`. Functions and undefined values are left out of it. */
  document: object;
  /** Values besides the key and the parameters that tell this feed, and its kind of version, from others. */
  identity: unknown;
  isVersioned: boolean;
  format: DirectFormat;
  parse(content: Uint8Array): T | Promise<T>;
}

/** Polling at this interval leaves a second of the 5 s freshness bound for the request. */
const MAX_DEFAULT_POLL_INTERVAL_MS = 4000;

/** Throws if the options lack what every mode needs. The mesh engine checks the whole document. */
export function checkSourceOptions(key: unknown, options: CommonSourceOptions): void {
  if (typeof key !== 'string' || key === '') throw new TypeError('source key is missing: name the data and its format, such as "prices/v1"');
  const fail = (problem: string): never => {
    throw new TypeError(`source "${key}": ${problem}`);
  };
  const { scope, trust, url } = options;
  if (scope !== 'public' && scope !== 'private') {
    fail(`scope is ${JSON.stringify(scope)}: set "public" to share the feed's name and content with other peers, or "private" to fetch it alone`);
  }
  const trustKeys = typeof trust === 'object' && trust !== null ? Object.keys(trust).join() : '';
  const isTrustValid = trust === 'trustPeers' || trustKeys === 'publicKey' || typeof getVerifier(trust) === 'function';
  if (!isTrustValid && (scope === 'public' || trust !== undefined)) {
    fail(
      'trust is missing or invalid, and a content hash does not prove what the provider said: ' +
        'set { publicKey }, { verify }, or "trustPeers" to accept that any peer can forge the content',
    );
  }
  if (typeof url !== 'string' || !/^(https?:\/\/[^/?{}]+($|[/?])|\/[^/\\{])/i.test(url)) {
    fail('url is invalid, expected http://, https:// or /path, with placeholders only in the path and the query');
  }
  checkRange(`source "${key}": pollIntervalMs`, getPollIntervalMs(options), 100, 86_400_000);
  checkRange(`source "${key}": maxRequestsPerMinute`, options.maxRequestsPerMinute ?? 1, 1e-6, 2 ** 20);
}

function getVerifier(trust: Trust | undefined): Extract<Trust, { verify: unknown }>['verify'] | undefined {
  return typeof trust === 'object' && trust !== null && 'verify' in trust ? trust.verify : undefined;
}

function getPollIntervalMs({ pollIntervalMs, timing }: CommonSourceOptions): number {
  if (pollIntervalMs !== undefined) return pollIntervalMs;
  if (timing?.mode === 'sampled') return timing.periodMs;
  const gapMs = (timing?.mode === 'declared' ? timing.periodMs : timing?.minIntervalMs) || Infinity;
  return Math.min(Math.max(gapMs, 1000), MAX_DEFAULT_POLL_INTERVAL_MS);
}

export function defineFeed<T>(declaration: FeedDeclaration<T>): FeedDefinition<T> {
  const { key, parameters, options, isVersioned, format } = declaration;
  const verify = getVerifier(options.trust);
  // The core cannot run a verifier, so to relays such a source is one that trusts peers.
  const trust = verify ? 'trustPeers' : options.trust;
  const sortedParameters = Object.keys(parameters).sort().map((name) => [name, String(parameters[name])]);
  return {
    id: JSON.stringify([key, sortedParameters, options.scope, verify ? 'verify' : trust, declaration.identity]),
    key,
    parameters,
    options,
    document: JSON.stringify({ ...declaration.document, key, trust, pollIntervalMs: undefined }),
    isVersioned,
    hasVerifier: verify !== undefined,
    pollIntervalMs: getPollIntervalMs(options),
    format,
    async decode(content) {
      if (verify) checkVerdict('trust.verify', await verify(content, parameters));
      return declaration.parse(content);
    },
  };
}

export function getDefinition<T>(feed: Feed<T>): FeedDefinition<T> {
  if (typeof feed === 'object' && feed !== null && 'decode' in feed) return feed as FeedDefinition<T>;
  if (typeof feed === 'object' && feed !== null && 'withParameters' in feed) {
    throw new TypeError(`source "${feed.key}" has placeholders: pass source.withParameters({ ... })`);
  }
  throw new TypeError('feed is invalid, expected a result of httpSource() or of a method of ethereum()');
}
