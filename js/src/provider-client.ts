import type { AssetOptions } from './asset-urls.ts';
import { createRandomId } from './broadcast-channel.ts';
import { ChainCheck } from './direct/chain-check.ts';
import { ProviderError } from './direct/provider-error.ts';
import { RetryDelays } from './direct/retry-after.ts';
import { FreshFetcher, getWallOffsets, type OffsetSource } from './fresh-fetch.ts';
import { ProxyFailover } from './proxy-failover.ts';
import type { FeedDefinition, HttpRequest } from './sources/feed-definition.ts';
import { getCredentialsKey, hasUnknownUser } from './sources/request-settings.ts';

const MAX_RESPONSE_BYTES = 2 << 20;
const MAX_CHAIN_CHECK_COUNT = 64;
const NEWLINE = 0x0a;

/** Sends and counts the page's requests to providers. The caller has a token of RequestCaps. */
export class ProviderClient {
  requestCount = 0;
  /** The signer sets that this tab accepts from oracles and signing proxies, by source key, in JSON. */
  signers = '{}';
  readonly retryDelays = new RetryDelays();
  /** Called for the second request that a redirect, a refused nonce or a silent proxy has caused, which has no token. */
  onExtraRequest: ((feed: FeedDefinition) => void) | undefined;
  /** Called when a request that this page has sent has its headers, or has failed. */
  onRequestEnd: ((feed: FeedDefinition, isRedirected: boolean | undefined) => void) | undefined;
  /** Called with the HTTP status of each response to this tab, also if the Worker has sent the request. */
  onResponse: ((feed: FeedDefinition, status: number) => void) | undefined;
  /** Measures UTC by the reference clock. On a server the system's clock replaces that. */
  measureOffsets: OffsetSource = () => Promise.resolve(getWallOffsets());
  private readonly fetcher = new ProxyFailover(new FreshFetcher(() => this.measureOffsets()));
  /** In the order of their last use. */
  private readonly chainChecks = new Map<string, ChainCheck>();
  /** Stands for the user of the private feeds that name none. */
  private unknownUser: string | undefined;
  /** Where the verifier of oracles and signing proxies is loaded from. */
  readonly assets: AssetOptions;

  constructor(assets: AssetOptions = {}) {
    this.assets = assets;
  }

  /** Returns the check that all declarations of a feed with the same URL and credentials share, because an application may declare it in every render. */
  getChainCheck(feed: FeedDefinition): ChainCheck {
    const key = feed.id + getCredentialsKey(feed);
    const check = this.chainChecks.get(key) ?? new ChainCheck();
    this.chainChecks.delete(key);
    const [oldestKey = key] = this.chainChecks.set(key, check).keys();
    if (this.chainChecks.size > MAX_CHAIN_CHECK_COUNT) this.chainChecks.delete(oldestKey);
    return check;
  }

  /** Takes in that a private feed which names no user has a new subscriber, who may be another. */
  resetUnknownUser(): void {
    this.unknownUser = undefined;
  }

  private identifyUser({ options }: FeedDefinition): string | undefined {
    if (options.scope === 'public') return undefined;
    return options.owner ?? JSON.stringify([options.headers, options.secrets, hasUnknownUser(options) && (this.unknownUser ??= createRandomId())]);
  }

  /** `reportExtraRequest` is called for each paid request after the first. */
  async send(feed: FeedDefinition, request: HttpRequest, signal: AbortSignal, isStream = false, reportExtraRequest?: () => void): Promise<Response> {
    const { scope, fetch, cacheBusting } = feed.options;
    const countExtraRequest = (): void => {
      this.requestCount++;
      this.onExtraRequest?.(feed);
      reportExtraRequest?.();
    };
    this.requestCount++;
    let response: Response | undefined;
    try {
      response = await this.fetcher.send({ ...request, isStream, isPrivate: scope === 'private', user: this.identifyUser(feed), fetch, cacheBusting, onRepeat: countExtraRequest }, signal);
      if (response.redirected) countExtraRequest();
      this.onResponse?.(feed, response.status);
      return response;
    } finally {
      this.onRequestEnd?.(feed, response?.redirected);
    }
  }
}

/** Yields the body of `response` whole or, if `isSplit`, each of its lines that is not blank. */
export async function* readBody(response: Response, isSplit: boolean): AsyncGenerator<Uint8Array<ArrayBuffer>, void> {
  const reader = response.body?.getReader();
  let parts: Uint8Array[] = [];
  let size = 0;
  const addPart = (part: Uint8Array): void => {
    parts.push(part);
    size += part.length;
    if (size > MAX_RESPONSE_BYTES) throw new ProviderError(`response has more than ${MAX_RESPONSE_BYTES} bytes`, 'failed', 0, true);
  };
  function* flushParts(): Generator<Uint8Array<ArrayBuffer>> {
    const joined = new Uint8Array(size);
    parts.reduce((offset, part) => (joined.set(part, offset), offset + part.length), 0);
    parts = [];
    size = 0;
    if (!isSplit || joined.some((byte) => byte > 0x20)) yield joined;
  }
  try {
    for (let chunk; (chunk = (await reader?.read())?.value); ) {
      for (let end; isSplit && (end = chunk.indexOf(NEWLINE)) >= 0; chunk = chunk.subarray(end + 1)) {
        addPart(chunk.subarray(0, end));
        yield* flushParts();
      }
      addPart(chunk);
    }
    yield* flushParts();
  } finally {
    reader?.cancel().catch(() => undefined);
  }
}
