import type { Feed, Mesh, StaleReason } from '../types.ts';

/** How long a query's function waits for a live value. */
export const LIVE_VALUE_TIMEOUT_MS = 30_000;

/** The `error` of a query whose feed is not live. The query keeps its last `data`. */
export class StaleFeedError extends Error {
  override readonly name = 'StaleFeedError';
  readonly staleReason: StaleReason;

  constructor(key: string, staleReason: StaleReason = 'unconfirmed') {
    super(`feed "${key}" is not live: ${staleReason}`);
    this.staleReason = staleReason;
  }
}

/** An abort ends the subscription before it returns, so that a private feed's state does not reach the next subscriber. */
export function waitForLiveData<T>(mesh: Mesh, feed: Feed<T>, signal: AbortSignal): Promise<T> {
  let release = (): void => undefined;
  return new Promise<T>((resolve, reject) => {
    const unsubscribe = mesh.subscribe(feed, (state) => {
      if (state.status === 'live') resolve(state.data);
      else if (state.error) reject(state.error);
    });
    const fail = (): void => {
      reject(new StaleFeedError(feed.key, mesh.getState(feed).staleReason));
      release();
    };
    const timer = setTimeout(fail, LIVE_VALUE_TIMEOUT_MS);
    signal.addEventListener('abort', fail);
    release = () => {
      unsubscribe();
      clearTimeout(timer);
      signal.removeEventListener('abort', fail);
    };
  }).finally(() => release());
}
