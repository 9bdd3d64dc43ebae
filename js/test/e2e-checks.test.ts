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
])('the order check rejects %s', ([, first, second]) => {
  expect(() => checkOrder(first, second)).toThrow('tab showed version');
});

test('the order check accepts a new epoch after a withdrawal, and states without a value', () => {
  expect(() => checkOrder({}, { version: 5, content: 'withdrawn' }, {}, { epoch: 1, version: 1 }, { epoch: 1, version: 2 })).not.toThrow();
});

test("the order check accepts a start's higher epoch, and compares versions across it", () => {
  expect(() => checkOrder({ epoch: 1, version: 5 }, {}, { epoch: 9, version: 5 }, { epoch: 9, version: 6 })).not.toThrow();
  expect(() => checkOrder({ epoch: 1, version: 5 }, {}, { epoch: 9, version: 4 })).toThrow('tab showed version');
  expect(() => checkOrder({ epoch: 9, version: 5 }, {}, { epoch: 1, version: 6 })).toThrow('tab showed version');
  expect(() => checkOrder({ epoch: 1, version: 5 }, {}, { epoch: 8, version: 5 }, { epoch: 9, version: 6 })).toThrow('tab showed version');
});

test('the order check rejects older content under a higher version without publishedAt', () => {
  expect(() => checkOrder({ version: 1, content: 'first' }, { version: 2, content: 'second' }, { version: 3, content: 'first' })).toThrow('with the content of version 1');
  expect(() => checkOrder({ version: 1, content: 'first' }, { version: 2, content: 'first' }, { version: 3, content: 'second' })).not.toThrow();
});

test('the bill check allows 8 requests per feed beyond the mean, and none in a whole window', () => {
  const bill = { updateCount: 48, feedCount: 2, durationMs: 48_000 };
  expect(() => assertBill({ ...bill, requestCount: 88 }, 1.5)).not.toThrow();
  expect(() => assertBill({ ...bill, requestCount: 89 }, 1.5)).toThrow('expected at most 88');
  expect(() => assertBill({ ...bill, requestCount: 73, durationMs: 600_000 }, 1.5)).toThrow('expected at most 72');
});

test.for([[8, 1.5], [4, 1.3], [10, 1.3], [24, 1.5], [14, 1.3]] as const)('the bill check rejects a steady 2 requests per update over %i updates', ([updateCount, maxRequestsPerUpdate]) => {
  expect(() => assertBill({ requestCount: 2 * updateCount, updateCount, feedCount: 1, durationMs: 60_000 }, maxRequestsPerUpdate)).toThrow();
});
