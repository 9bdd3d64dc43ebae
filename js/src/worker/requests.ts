import { readRetryHint, type RetryHint } from '../direct/retry-after.ts';
import type { RequestCommand, RequestReport } from '../engine/messages.ts';
import { describeFailure, reportResponse } from '../engine/request-reports.ts';
import { FreshFetcher } from '../fresh-fetch.ts';
import { ProxyFailover } from '../proxy-failover.ts';
import type { Outbox } from './outbox.ts';

interface SentRequest {
  abortController: AbortController;
  startedAt: number;
  retryHint?: RetryHint;
}

/**
 * The Worker's side of the provider requests. The page's side is RequestRunner, which counts every request,
 * checks its content, and sends those that the Worker must not send.
 */
export class Requests {
  /** Set while the tab has a cap, which the page must apply to every request. */
  isCapped = false;
  /** Set once the origin has a service worker. Only the page can tell whether its own requests pass through that. */
  hasServiceWorker = false;
  private readonly fetcher = new ProxyFailover(new FreshFetcher());
  /** The page's base URL, by the handle of each subscription whose requests the Worker sends. */
  private readonly baseUrls = new Map<number, string>();
  private readonly sent = new Map<number, SentRequest>();
  /** The handle of each open request, whichever thread has sent it. */
  private readonly handlesByRequest = new Map<number, number>();
  private readonly outbox: Outbox;
  private readonly report: (report: RequestReport) => void;

  constructor(outbox: Outbox, report: (report: RequestReport) => void) {
    this.outbox = outbox;
    this.report = report;
  }

  setBaseUrl(handle: number, baseUrl: string | undefined): void {
    if (baseUrl === undefined) this.baseUrls.delete(handle);
    else this.baseUrls.set(handle, baseUrl);
  }

  hasOpenRequest(handle: number): boolean {
    return [...this.handlesByRequest.values()].includes(handle);
  }

  start(command: Extract<RequestCommand, { type: 'fetch' }>): void {
    const { request, handle, httpRequest, isStream } = command;
    this.handlesByRequest.set(request, handle);
    const baseUrl = this.baseUrls.get(handle);
    if (baseUrl === undefined || this.isCapped || this.hasServiceWorker) return this.outbox.post(command);
    const abortController = new AbortController();
    const sent: SentRequest = { abortController, startedAt: performance.now() };
    this.sent.set(request, sent);
    this.outbox.postTelemetry({ type: 'fetch_sent', request, handle });
    const countExtraRequest = (): void => {
      this.outbox.postTelemetry({ type: 'fetch_sent', request, handle });
      this.report({ type: 'extra_request', request });
    };
    const send = async (): Promise<void> => {
      const url = new URL(httpRequest.url, baseUrl).href;
      const response = await this.fetcher.send({ ...httpRequest, url, isStream, onRepeat: countExtraRequest }, abortController.signal);
      if (response.redirected) countExtraRequest();
      sent.retryHint = readRetryHint(response);
      await reportResponse(request, response, isStream, this.report);
    };
    send().catch((error: unknown) => this.report(describeFailure(request, error)));
  }

  finish(request: number, message: string): void {
    this.handlesByRequest.delete(request);
    const sent = this.sent.get(request);
    if (!sent) return this.outbox.post({ type: 'finish_fetch', request, message });
    this.sent.delete(request);
    sent.abortController.abort();
    const { startedAt, retryHint } = sent;
    // The page must know a delay before it is frozen.
    this.outbox[retryHint?.retryAfterMs ? 'post' : 'postTelemetry']({ type: 'finish_fetch', request, message, durationMs: performance.now() - startedAt, retryHint });
  }
}
