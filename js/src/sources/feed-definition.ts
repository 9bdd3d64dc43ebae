import type { AssetOptions } from '../asset-urls.ts';
import { isDerived } from '../derived-feed.ts';
import type { ChainCheck } from '../direct/chain-check.ts';
import type { CacheHeaders } from '../direct/headers.ts';
import type { ProviderError } from '../direct/provider-error.ts';
import { checkVerdict, withTimeout } from '../errors.ts';
import { buildContract, type ChainTiming, type Contract } from '../lease/contract.ts';
import type { Feed, FeedParameters, Timing, Trust } from '../types.ts';
import { hasSchedule, openDocument } from './check-document.ts';
import type { CommonSourceOptions, Proxied } from './common-options.ts';
import { resolveEndpointGroup } from './endpoint.ts';
import { replaceEndpoint } from './proxy.ts';
import { describeRequestSettings } from './request-settings.ts';
import type { Section } from './section.ts';

export type { CommonSourceOptions };

export interface HttpRequest {
  method: string;
  url: string;
  headers: [string, string][];
  body: string | undefined;
  /** The URL of each instance of a signing proxy, of which `url` is the first. */
  instanceUrls?: string[];
}

/** A parsed response. Times are Unix milliseconds on the provider's clock. */
export interface Reading extends CacheHeaders {
  /** Undefined if the source has no versions. */
  version: bigint | undefined;
  content: Uint8Array;
  publishedAt?: number;
  asOf?: number;
  nextAt?: number;
  /** For how long a signing proxy has reason to believe the reading outdated. */
  lagMs?: number;
}

/** A further request that must succeed before a response is used. provider.Check explains why. */
export interface ResponseCheck {
  /** Completes the phrase "cannot confirm". */
  subject: string;
  request: HttpRequest;
  /** The feeds of the response that depend on the check. */
  indexes: number[];
  /** Throws unless the body of a successful response passes the check. */
  acceptResponse(body: Uint8Array): void;
}

/** Builds requests and parses responses in the page, with the same results as internal/provider. */
export interface DirectFormat {
  /** Loads what the other methods need. Only an oracle or a source with a proxy has it. */
  prepare?(assets: AssetOptions): Promise<void>;
  /** Returns the check that the `readings` of one response still need. They are those of `formats`, or undefined for a feed that has failed. */
  buildCheck?(chain: ChainCheck, formats: readonly DirectFormat[], readings: readonly (Reading | undefined)[]): ResponseCheck | undefined;
  buildRequest(): HttpRequest;
  parseResponse(body: Uint8Array, headers: Headers, signers?: string): Reading;
  /** Set if the feed can share a request with others. */
  readonly batch?: BatchFormat | undefined;
  /** Set if the request opens a stream. */
  readonly stream?: StreamFormat | undefined;
}

/** A value in a stream's message. One that only confirms a version has no content. */
export interface StreamReading extends Reading {
  isUnchanged?: boolean;
}

/** What a message says about the feed at `index` of a connection. */
export interface StreamItem {
  index: number;
  outcome: StreamReading | ProviderError;
  /** Set if the message has a value at `response.content`, and does not fit the rest of the mapping. */
  hasInvalidField?: boolean;
}

/** A parsed message of a stream. `sentAt` is the provider's time in a heartbeat. */
export interface StreamEvent {
  isReady?: boolean;
  heartbeat?: { sentAt?: number | undefined };
  items?: StreamItem[];
  /** Set if the items are those that an error of the provider names. */
  isRefusal?: boolean;
  /** Set if the text starts like JSON, but is malformed or oversized. */
  isUnreadable?: boolean;
}

/** Whether the server-sent events of one type have data. Those of a candidate do if they fit the source's declaration, and those of a timed one if they have a time too. */
export type EventRole = 'data' | 'candidate' | 'timed_candidate' | 'other';

/** The messages of a connection for `formats`, which have one `BatchFormat.key` if there are several. */
export interface StreamFormat {
  /** Set if a message can have a time of the provider. */
  readonly hasTimes: boolean;
  /** Set if the subscriptions wait for an event with `isReady`. */
  readonly needsReady?: boolean;
  readonly ping?: { text: string; intervalMs: number } | undefined;
  readonly heartbeatIntervalMs?: number | undefined;
  listOpeningMessages(formats: readonly DirectFormat[]): string[];
  listSubscriptions(formats: readonly DirectFormat[]): string[];
  /** Returns the messages that end the subscription of one feed and make it again, or undefined if that takes a new connection. */
  listResubscriptions?(format: DirectFormat): string[] | undefined;
  /** `type` is empty for the default one. */
  classifyEvent?(type: string): EventRole;
  /** Throws if the provider reports an error of the whole connection. */
  parseMessage(formats: readonly DirectFormat[], data: Uint8Array, signers?: string): StreamEvent;
}

/** The requests of several feeds. Each of `formats` has a `batch` with the same key, and so the same class. */
export interface BatchFormat {
  /** Equal for feeds that can share a request. It may contain credentials. */
  key: string;
  /** The fraction of one request's capacity that the feed uses. */
  weight: number;
  buildRequest(formats: readonly DirectFormat[]): HttpRequest;
  /** Throws if the request has failed as a whole. The returned function throws for a feed that has failed. */
  parseResponse(formats: readonly DirectFormat[], body: Uint8Array, headers: Headers, signers?: string): (index: number) => Reading;
}

/** What the library knows about a feed. Applications see only its `Feed` part. */
export interface FeedDefinition<T = unknown> extends Feed<T> {
  readonly options: CommonSourceOptions;
  /** The result of `describeRequestSettings`. */
  readonly requestSettings: string;
  /** The `id` without the contract, the provider's name and the owner. Feeds that differ only in the first two have one numbering, and so one version floor. */
  readonly storageId: string;
  /** The `id` under which release 0.1.0 stored the feed's last value. It does not separate endpoints. */
  readonly format1Id: string;
  /** The source document for the mesh engine. */
  readonly document: string;
  readonly isVersioned: boolean;
  readonly contract: Contract;
  readonly pollIntervalMs: number;
  readonly format: DirectFormat;
  /** Verifies, parses and validates content. Rejects if it must not be shown or shared. `batchedValue` names another feed of a batch. */
  decode(content: Uint8Array, batchedValue?: string): Promise<T>;
}

export interface FeedDeclaration<T> {
  key: string;
  parameters: FeedParameters;
  options: CommonSourceOptions;
  /** The declared schedule, or else the default of the kind. */
  timing: ChainTiming | undefined;
  /** The result of {@link readDocument}, with the keys of the feed's query. */
  document: object;
  /** The result of `hashEndpoint`. */
  endpoint: string;
  /** Values besides the key, the parameters and the endpoint that tell this feed from others. */
  identity: unknown;
  /** What `format1Id` has in place of `identity`. */
  format1Identity: unknown;
  isVersioned: boolean;
  hasSampleVersions?: boolean;
  format: DirectFormat;
  /** The name of the parameter in which the feeds of a batch differ. */
  batchedParameter?: string | undefined;
  parse(content: Uint8Array): T | Promise<T>;
}

/** An asynchronous function of the application that never settles would stop its feed in every mode. */
const DECODE_TIMEOUT_MS = 15_000;
/** Polling at this interval leaves a second of the 5 s freshness bound for the request. */
const MAX_DEFAULT_POLL_INTERVAL_MS = 4000;

/**
 * Turns the options of a source into a source document, and passes it to `check`, which throws if the mesh engine would refuse it.
 * Returns the document, the options with the standard spelling of each choice, and their `timing` if it replaces the default schedule.
 */
export function readDocument<Options extends CommonSourceOptions>(
  declared: Options | Proxied<Options>,
  functionKeys: readonly (keyof Options & string)[],
  check: (root: Section) => void,
): { document: object; options: Options; schedule: Timing | undefined } {
  const verify = getVerifier(declared.trust);
  const functions = Object.fromEntries(functionKeys.map((key) => [key, (declared as Options)[key] ?? undefined]));
  const members = Object.entries(declared).filter(([key]) => !Object.hasOwn(functions, key));
  // The core cannot run a verifier, so to relays such a source is one that trusts peers.
  const root = openDocument({ ...Object.fromEntries(members), trust: verify ? 'trustPeers' : declared.trust });
  for (const [key, value] of members) if (typeof value === 'function') root.fail(key, `is a function, expected one only for: ${functionKeys.join(' ')}`);
  for (const [key, value] of Object.entries(verify === undefined ? functions : { ...functions, 'trust.verify': verify })) {
    if (value !== undefined && typeof value !== 'function') root.fail(key, `has type ${typeof value}, expected function`);
  }
  if (root.has('proxy') && root.members.stream) root.fail('stream', 'excludes proxy: the signing proxy only answers requests, so remove one of them');
  const proxied = root.has('proxy') ? replaceEndpoint(root) : undefined;
  check(root);
  const options = { ...root.members, ...functions, ...(verify && { trust: { verify } }), ...proxied?.options } as Options;
  return { document: { ...root.members, ...proxied?.document, endpointGroup: resolveEndpointGroup(options) }, options, schedule: hasSchedule(root) ? (options.timing as Timing) : undefined };
}

function getVerifier(trust: Trust | undefined): Extract<Trust, { verify: unknown }>['verify'] | undefined {
  return typeof trust === 'object' && trust !== null && 'verify' in trust ? trust.verify : undefined;
}

function getPollIntervalMs({ pollIntervalMs }: CommonSourceOptions, timing: Timing | undefined): number {
  if (pollIntervalMs !== undefined) return pollIntervalMs;
  if (timing?.mode === 'sampled') return timing.periodMs;
  const gapMs = (timing?.mode === 'declared' ? timing.periodMs : timing?.minIntervalMs) || Infinity;
  return Math.min(Math.max(gapMs, 1000), MAX_DEFAULT_POLL_INTERVAL_MS);
}

export function defineFeed<T>(declaration: FeedDeclaration<T>): FeedDefinition<T> {
  const { key, parameters, options, timing, isVersioned, format, batchedParameter } = declaration;
  const verify = getVerifier(options.trust);
  const sortedParameters = Object.keys(parameters).sort().map((name) => [name, String(parameters[name])]);
  const label = [key, sortedParameters, options.scope, verify ? 'verify' : options.trust];
  const decode = async (content: Uint8Array, batchedValue: string | undefined): Promise<T> => {
    const itemParameters = batchedParameter && batchedValue ? { ...parameters, [batchedParameter]: batchedValue } : parameters;
    // The application's functions may change their argument, and `content` is stored and compared.
    if (verify) checkVerdict('trust.verify', await verify(content.slice(), itemParameters));
    return declaration.parse(content.slice());
  };
  const isChain = 'kind' in declaration.document && declaration.document.kind === 'ethereum';
  const hasReorgs = isChain || ('hasReorgs' in options && options.hasReorgs === true);
  const contract = buildContract(timing, isVersioned, options.maxVersionsPerSecond, hasReorgs);
  contract.publishDelay = options.timing?.publishDelayMs ?? 0;
  // A block's timestamp is the start of its slot.
  contract.hasSlotTimes ||= isChain && contract.timing === 'declared';
  // As in record.Descriptor, the id covers these two only where the application has declared them.
  const { publishDelay, hasSlotTimes, ...schedule } = contract;
  const timeFacts = publishDelay !== 0 || (hasSlotTimes && !isChain) ? [publishDelay, hasSlotTimes] : [];
  if (declaration.hasSampleVersions) contract.hasSampleVersions = true;
  const dataIdentity = [...label, declaration.identity, declaration.endpoint];
  return {
    id: JSON.stringify([...dataIdentity, options.provider ?? key, Object.values(schedule), contract.hasMaxLag, ...timeFacts, ...(options.owner === undefined ? [] : [options.owner])]),
    requestSettings: describeRequestSettings(options),
    storageId: JSON.stringify(dataIdentity),
    format1Id: JSON.stringify([...label, declaration.format1Identity]),
    key,
    parameters,
    options,
    document: JSON.stringify(declaration.document),
    isVersioned,
    contract,
    pollIntervalMs: getPollIntervalMs(options, timing),
    format,
    decode: (content, batchedValue) => withTimeout('checking the content', DECODE_TIMEOUT_MS, decode(content, batchedValue)),
  };
}

/** For a derived feed it returns the definition of the base. */
export function getDefinition(feed: Feed<unknown>): FeedDefinition {
  if (isDerived(feed)) return getDefinition(feed.base);
  if (typeof feed === 'object' && feed !== null && 'decode' in feed) return feed as FeedDefinition;
  if (typeof feed === 'object' && feed !== null && 'withParameters' in feed) {
    throw new TypeError(`source "${feed.key}" has placeholders: pass source.withParameters({ ... })`);
  }
  throw new TypeError('feed is invalid, expected a result of httpSource(), of oracle() or of a method of ethereum()');
}
