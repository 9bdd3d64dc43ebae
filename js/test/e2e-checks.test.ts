// The checks of the browser tests, on fixed records.
import { expect, test } from 'vitest';
import { assertBill } from '../../e2e/harness/bill.ts';
import { assertMonotonicVersions, type OrderedState } from '../../e2e/harness/version-order.ts';

type Step = Omit<OrderedState, 'key'>;

function checkOrder(...steps: Step[]): void {
  assertMonotonicVersions('tab', steps.map((step) => ({ key: 'price', ...step })), ({ content }) => content === 'withdrawn');
}

test.for<[string, Step, Step]>([
  ['a lower version', { version: 5 }, { version: 4 }],
  ['a lower version in a new epoch that the provider did not cause', { version: 5 }, { epoch: 1, version: 4 }],
  ['a higher version in a new epoch that the provider did not cause', { version: 5 }, { epoch: 1, version: 6 }],
  ['a lower epoch', { epoch: 1, version: 5, content: 'withdrawn' }, { version: 6 }],
  ['a lower version after a withdrawal, in the same epoch', { version: 5, content: 'withdrawn' }, { version: 4 }],
  ['a return to withdrawn content', { version: 1 }, { version: 5, content: 'withdrawn' }],
  ['an earlier publication under a higher version', { version: 5, publishedAt: 2000 }, { version: 6, publishedAt: 1000 }],
])('T3: the order check rejects %s', ([, first, second]) => {
  expect(() => checkOrder(first, second)).toThrow('tab showed version');
});

test('T3: the order check accepts a new epoch after a withdrawal, and states without a value', () => {
  expect(() => checkOrder({}, { version: 5, content: 'withdrawn' }, {}, { epoch: 1, version: 1 }, { epoch: 1, version: 2 })).not.toThrow();
});

// Without publishedAt, the check would need the provider's publications to tell this from content that the provider repeats.
test.fails('T3: the order check rejects older content under a higher version without publishedAt', () => {
  expect(() => checkOrder({ version: 1, content: 'first' }, { version: 2, content: 'second' }, { version: 3, content: 'first' })).toThrow();
});

test('T7: the bill check allows 8 requests per feed beyond the mean, and none in a whole window', () => {
  const bill = { updateCount: 16, feedCount: 2, durationMs: 16_000 };
  expect(() => assertBill({ ...bill, requestCount: 40 }, 1.5)).not.toThrow();
  expect(() => assertBill({ ...bill, requestCount: 41 }, 1.5)).toThrow('expected at most 40');
  expect(() => assertBill({ ...bill, requestCount: 25, durationMs: 600_000 }, 1.5)).toThrow('expected at most 24');
});

// These are the default lengths of baseline.test.ts, chain.test.ts and wagmi.test.ts, in which the allowance hides a steady excess.
for (const [updateCount, maxRequestsPerUpdate] of [[8, 1.5], [4, 1.3], [10, 1.3]] as const) {
  test.fails(`T7: the bill check rejects a steady 2 requests per update over ${updateCount} updates`, () => {
    expect(() => assertBill({ requestCount: 2 * updateCount, updateCount, feedCount: 1, durationMs: 60_000 }, maxRequestsPerUpdate)).toThrow();
  });
}
