// This file imports nothing of the harness, so js/test/e2e-checks.test.ts can test it without a browser.
import assert from 'node:assert/strict';

/** The promised mean holds over this window. */
const BILL_WINDOW_MS = 600_000;
/** What a newly watched feed may cost beyond the mean. */
const NEW_FEED_REQUEST_COUNT = 8;
/** A bill must have enough updates for this steady mean to exceed its limit. */
const DETECTED_REQUESTS_PER_UPDATE = 2;

export interface Bill {
  requestCount: number;
  updateCount: number;
  feedCount: number;
  durationMs: number;
}

/** Asserts the mean `maxRequestsPerUpdate`. Only a bill of less than BILL_WINDOW_MS gets NEW_FEED_REQUEST_COUNT per feed beyond it. */
export function assertBill({ requestCount, updateCount, feedCount, durationMs }: Bill, maxRequestsPerUpdate: number): void {
  const limit = maxRequestsPerUpdate * updateCount + (durationMs < BILL_WINDOW_MS ? NEW_FEED_REQUEST_COUNT * feedCount : 0);
  assert.ok(DETECTED_REQUESTS_PER_UPDATE * updateCount > limit, `${updateCount} updates are too few: ${DETECTED_REQUESTS_PER_UPDATE} requests for each are within the limit of ${limit}`);
  assert.ok(requestCount <= limit, `${requestCount} requests for ${updateCount} updates, expected at most ${limit}`);
}
