// Reads the remote configuration past caches. A source that a cache answers shows stale, but nothing else would bring a tab its `off`.
import { readCacheHeaders } from './direct/headers.ts';
import { withTimeout } from './errors.ts';
import { fetchFresh, UnverifiedResponseError } from './fresh-fetch.ts';
import { readSetting, writeSetting } from './local-settings.ts';
import { addQueryNonce, createNonce } from './nonce.ts';

const READ_TIMEOUT_MS = 15_000;
/** The last text that a service worker has returned, without a proof of its origin, while the server had another. */
const OUTDATED_TEXT_SETTING = 'outdated-remote-config';
const WORKER_SCRIPT = "onmessage = ({ data }) => fetch(data, { cache: 'no-store' }).then((response) => (response.ok ? response.text() : '')).catch(() => '').then((text) => postMessage(text));";

/** Returns an equivalent URL (RFC 3986, section 6.2.2.2), which a service worker's routes and Cache Storage take for another path. */
function respellPath(url: URL): string {
  const respelled = new URL(url);
  respelled.pathname = url.pathname.replace(/(?<=\/)\w(?=[^/]*$)/, (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`);
  return respelled.href;
}

/** No service worker controls a `data:` Worker, whose origin is opaque. It needs `Access-Control-Allow-Origin: *`, and a CSP that allows it. */
async function readFromOpaqueOrigin(url: URL): Promise<string> {
  const worker = new Worker(`data:text/javascript,${encodeURIComponent(WORKER_SCRIPT)}`);
  const text = new Promise<string>((resolve, reject) => {
    worker.onmessage = ({ data }: MessageEvent<string>) => resolve(data);
    worker.onerror = () => reject(new Error('cannot start a data: Worker'));
  });
  worker.postMessage(addQueryNonce(url.href, createNonce()));
  return withTimeout('the request', READ_TIMEOUT_MS, text).finally(() => worker.terminate());
}

/** A server may answer an unknown path with the site's page. */
function requireJson(text: string): string {
  JSON.parse(text);
  return text;
}

export class RemoteFile {
  /** Set once a response may have been a CDN's copy that is older than `maxAgeMs`. */
  private needsNonce = false;
  private readonly url: URL;
  private readonly namespace: string;
  private readonly maxAgeMs: number;

  constructor(url: URL, namespace: string, maxAgeMs: number) {
    this.url = url;
    this.namespace = namespace;
    this.maxAgeMs = maxAgeMs;
  }

  /** Returns the server's text. If no response is provably the server's, it returns one that may be, unless the server has been seen to replace that. */
  async readText(): Promise<string> {
    let unproven: Response | undefined;
    try {
      return await this.requestText(this.url.href, (response) => (unproven = response));
    } catch (error) {
      if (!(error instanceof UnverifiedResponseError)) throw error;
      const unprovenText = await unproven?.text();
      const text = await this.requestText(respellPath(this.url))
        .then(requireJson)
        .catch(() => readFromOpaqueOrigin(this.url).then(requireJson))
        .catch(() => undefined);
      if (text !== undefined) {
        if (unprovenText !== undefined) writeSetting(this.namespace, OUTDATED_TEXT_SETTING, unprovenText === text ? '' : unprovenText);
        return text;
      }
      if (unprovenText === undefined || unprovenText === readSetting(this.namespace, OUTDATED_TEXT_SETTING)) throw error;
      return unprovenText;
    }
  }

  private async requestText(url: string, onUnproven?: (response: Response) => void): Promise<string> {
    const { needsNonce } = this;
    const response = await fetchFresh(url, { signal: AbortSignal.timeout(READ_TIMEOUT_MS), needsNonce, onUnproven });
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    const text = await response.text();
    if (needsNonce || (readCacheHeaders(response.headers).ageBoundMs ?? 0) <= this.maxAgeMs) return text;
    this.needsNonce = true;
    // The CDN may have a copy while its origin is down.
    return this.requestText(url, onUnproven).catch(() => text);
  }
}
