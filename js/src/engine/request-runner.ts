import { ProviderError } from '../direct/provider-error.ts';
import { redactCredentials } from '../direct/redact.ts';
import { readRetryHint, type RetryHint } from '../direct/retry-after.ts';
import type { ProviderClient } from '../provider-client.ts';
import type { RequestCaps } from '../request-cap.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { readStream } from '../stream-socket.ts';
import { CredentialMask } from './credential-mask.ts';
import { CredentialsNumbers } from './credentials-numbers.ts';
import type { ItemCheck, RequestCommand, RequestReport } from './messages.ts';
import { describeFailure, reportResponse } from './request-reports.ts';

/** A browser closes an unused preconnected socket at about this age. */
const PRECONNECT_LIFETIME_MS = 10_000;

export interface RequestOwner {
  readonly feed: FeedDefinition;
  handleRequestFinished(durationMs: number, error: Error | undefined): void;
}

interface OpenRequest {
  owner: RequestOwner;
  /** Unset if the Worker has sent the request. */
  abortController?: AbortController;
  /** Unset if the request was refused by a cap or a `Retry-After`. */
  startedAt?: number;
  retryHint?: RetryHint;
  /** Set once a stream is open. */
  send?: (text: string) => void;
}

/** Reports whether the Worker may send a feed's requests. The application's `fetch` and the source's cap exist only in the page, and so do streams. */
export function canWorkerFetch({ options, format }: FeedDefinition): boolean {
  return !format.stream && options.fetch === undefined && options.maxRequestsPerMinute === undefined;
}

/** The page's side of the requests that the core decides on. The core has the timeouts. */
export class RequestRunner {
  private readonly requests = new Map<number, OpenRequest>();
  private readonly client: ProviderClient;
  private readonly caps: RequestCaps;
  private readonly post: (report: RequestReport) => void;
  /** Set if the Worker is another tab's, which must get no credential. */
  private readonly credentialsNumbers = new CredentialsNumbers();
  private readonly masks: WeakMap<object, CredentialMask> | undefined;

  constructor(client: ProviderClient, caps: RequestCaps, post: (report: RequestReport) => void, isOwnWorker: boolean) {
    this.caps = caps;
    this.client = client;
    this.post = post;
    this.masks = isOwnWorker ? undefined : new WeakMap();
  }

  /** Returns the source document and the parameters that the Worker gets for the feed of `owner`, and the number of its credentials. */
  describeFeed(owner: { feed: FeedDefinition }): { document: string; parameters: string; credentialsNumber: number } {
    const mask = this.masks && (this.masks.get(owner) ?? new CredentialMask());
    if (mask) this.masks?.set(owner, mask);
    return { document: mask?.maskDocument(owner.feed) ?? owner.feed.document, parameters: JSON.stringify(owner.feed.parameters), credentialsNumber: this.credentialsNumbers.getNumber(owner.feed) };
  }

  start(command: Extract<RequestCommand, { type: 'fetch' }>, owner: RequestOwner | undefined): void {
    if (owner) this.run(command, owner).catch((error: unknown) => this.fail(command.request, error));
    else this.failOwnerless(command.request);
  }

  /** Counts a request that the Worker has sent. */
  addSent(request: number, owner: RequestOwner | undefined): void {
    this.client.requestCount++;
    if (owner) this.requests.set(request, { owner, startedAt: performance.now() });
  }

  sendStreamMessage(request: number, text: string): void {
    const open = this.requests.get(request);
    open?.send?.(this.masks?.get(open.owner)?.restoreText(text) ?? text);
  }

  checkContent(request: number, content: Uint8Array): void {
    this.requests.get(request)?.owner.feed.decode(content).then(
      () => this.post({ type: 'content_accepted', request }),
      (error: unknown) => this.fail(request, error),
    );
  }

  async checkItems(request: number, items: ItemCheck[]): Promise<void> {
    const feed = this.requests.get(request)?.owner.feed;
    if (!feed) return this.failOwnerless(request);
    const results = await Promise.allSettled(items.map(({ parameter, content }) => feed.decode(content, parameter)));
    this.post({ type: 'items_checked', request, verdicts: results.map(({ status }) => status === 'fulfilled') });
  }

  /** `durationMs` and `retryHint` are set if the Worker has sent the request. */
  finish({ request, message: quotedMessage, durationMs, retryHint }: Extract<RequestCommand, { type: 'finish_fetch' }>): void {
    const open = this.requests.get(request);
    // The core quotes the start of a provider's error, which may end within a credential that it does not know.
    const message = this.masks ? this.redactText(request, quotedMessage).replace(/[^\s"]+\.\.\."/, '..."') : quotedMessage;
    this.requests.delete(request);
    open?.abortController?.abort();
    if (open && retryHint) this.client.onResponse?.(open.owner.feed, retryHint.status);
    const hint = retryHint ?? open?.retryHint;
    if (open && message && hint) this.client.retryDelays.add(open.owner.feed, new ProviderError(message, hint.isThrottled ? 'throttled' : 'failed', hint.retryAfterMs));
    if (open?.startedAt !== undefined) open.owner.handleRequestFinished(durationMs ?? performance.now() - open.startedAt, message ? new Error(message) : undefined);
  }

  close(): void {
    for (const { abortController } of this.requests.values()) abortController?.abort();
    this.requests.clear();
  }

  private async run({ request, httpRequest: maskedRequest, isStream, requestCap }: Extract<RequestCommand, { type: 'fetch' }>, owner: RequestOwner): Promise<void> {
    const httpRequest = this.masks?.get(owner)?.restoreRequest(maskedRequest) ?? maskedRequest;
    const abortController = new AbortController();
    const open: OpenRequest = { owner, abortController };
    this.requests.set(request, open);
    for (let wait; (wait = this.caps.waitForRedirects(owner.feed, requestCap)); abortController.signal.throwIfAborted()) await wait;
    const delay = this.client.retryDelays.get(owner.feed);
    if (delay) {
      // A new Worker, or one that did not send the request, learns the rest of the delay from this repetition of the provider's answer.
      const headers = `retry-after\n${Math.ceil(delay.retryAfterMs / 1000)}`;
      return this.post({ type: 'response', request, status: delay.kind === 'throttled' ? 429 : 503, headers, body: new Uint8Array() });
    }
    this.caps.takeMeshToken(owner.feed, requestCap);
    open.startedAt = performance.now();
    if (owner.feed.format.stream) {
      const onData = (data: Uint8Array<ArrayBuffer>): void => this.post({ type: 'stream_data', request, data });
      const onOpen = (send: (text: string) => void): void => {
        open.send = send;
        onData(new Uint8Array());
      };
      const refusal = await readStream(this.client, owner.feed, httpRequest, abortController.signal, { onOpen, onData });
      open.retryHint = readRetryHint(refusal);
      return reportResponse(request, new Response(null, refusal), false, this.post);
    }
    const response = await this.client.send(owner.feed, httpRequest, abortController.signal, isStream, () => this.post({ type: 'extra_request', request }));
    open.retryHint = readRetryHint(response);
    await reportResponse(request, response, isStream, (report) => {
      // Providers repeat a key that they refuse.
      const isRedacted = this.masks && !response.ok && report.type === 'response';
      this.post(isRedacted ? { ...report, body: new TextEncoder().encode(this.redactText(request, new TextDecoder().decode(report.body))) } : report);
    });
  }

  private redactText(request: number, text: string): string {
    const options = this.requests.get(request)?.owner.feed.options;
    return options ? redactCredentials(options, text) : '';
  }

  /** The page has just unsubscribed. That cancels the request unless it is a batch, which would wait for its timeout. */
  private failOwnerless(request: number): void {
    this.post(describeFailure(request, new Error('the feed that declares the source is no longer subscribed')));
  }

  private fail(request: number, error: unknown): void {
    const failure = describeFailure(request, error);
    if (this.requests.has(request)) this.post(this.masks ? { ...failure, message: this.redactText(request, failure.message) } : failure);
  }
}

/** Opens a connection to the feed's provider without a request. */
export function preconnect({ options }: FeedDefinition): void {
  const link = document.createElement('link');
  link.rel = 'preconnect';
  link.crossOrigin = 'anonymous';
  link.href = new URL(options.url.replace(/^ws(s?:)/i, 'http$1'), location.href).origin;
  document.head.append(link);
  setTimeout(() => link.remove(), PRECONNECT_LIFETIME_MS);
}
