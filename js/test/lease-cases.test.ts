// The poller's leases and verdicts, against the tables that internal/core/lease runs too: written cases, and seeded random sequences.
import { readFileSync } from 'node:fs';
import { afterEach, describe, expect, test, vi } from 'vitest';
import { Deadline } from '../src/deadline.ts';
import { PollJudge, ProviderStates } from '../src/direct/poll-judge.ts';
import type { StoredEntry } from '../src/entry.ts';
import { ethereum, httpSource, type Timing } from '../src/index.ts';
import { buildContract, type Contract } from '../src/lease/contract.ts';
import { Evidence } from '../src/lease/evidence.ts';
import { DRIFT_DIVISOR } from '../src/lease/shortfall.ts';
import type { UtcOffsets } from '../src/fresh-fetch.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';

interface CaseTable {
  wallClockAtZeroMs: number;
  toleranceMs: number;
  cases: LeaseCase[];
}

interface LeaseCase {
  name: string;
  deviceErrorMs?: number;
  referenceEarliestMs?: number;
  referenceLatestMs?: number;
  hasNoReference?: boolean;
  contract: { timing: Timing['mode']; isUnversioned?: boolean; hasReorgs?: boolean; maxVersionsPerSecond?: number };
  responses: {
    sentAtMs: number;
    receivedAtMs: number;
    version?: string;
    content: string;
    ageSeconds?: number;
    expected: { verdict: string; epoch: number; leaseEndMs: number | null };
  }[];
}

afterEach(() => void vi.restoreAllMocks());

describe.for(['cases.json', 'sequences.json'])('%s', (fileName) => {
  const table = JSON.parse(readFileSync(new URL(`../../testdata/lease/${fileName}`, import.meta.url), 'utf8')) as CaseTable;

  test.for(table.cases)('$name', ({ contract, responses, deviceErrorMs = 0, referenceEarliestMs = 0, referenceLatestMs = 0, hasNoReference }) => {
    let nowMs = 0;
    vi.spyOn(performance, 'now').mockImplementation(() => nowMs);
    vi.spyOn(Date, 'now').mockImplementation(() => table.wallClockAtZeroMs + nowMs + deviceErrorMs);
    const observe = vi.spyOn(Evidence.prototype, 'observe');
    // The only sample of the reference clock is at time zero.
    const getOffsets = (): UtcOffsets | undefined =>
      hasNoReference ? undefined : { minOffset: table.wallClockAtZeroMs + referenceEarliestMs - nowMs / DRIFT_DIVISOR, maxOffset: table.wallClockAtZeroMs + referenceLatestMs + nowMs / DRIFT_DIVISOR };
    const feed = getDefinition(httpSource({ key: 'case', scope: 'private', url: 'https://provider.test/' }));
    const timing = { ...contract, mode: contract.timing } as Timing;
    const judge = new PollJudge({ ...feed, contract: buildContract(timing, !contract.isUnversioned, contract.maxVersionsPerSecond, contract.hasReorgs) }, new ProviderStates(), { getOffsets });
    let shown: StoredEntry | undefined;
    let lease: Deadline | undefined;

    for (const [index, { sentAtMs, receivedAtMs, version, content, ageSeconds, expected, ...times }] of responses.entries()) {
      nowMs = sentAtMs;
      const sendTime = Deadline.after(0);
      nowMs = receivedAtMs;
      const ages = ageSeconds !== undefined && { ageMs: ageSeconds * 1000, ageBoundMs: (ageSeconds + 1) * 1000 };
      const reading = { ...times, ...ages, version: BigInt(version ?? 0), content: new TextEncoder().encode(content) };
      const judged = judge.judge(shown, { reading, sentAt: sentAtMs, receivedAt: receivedAtMs, wallClock: Date.now(), sendTime });
      if (judged) [shown, lease] = [{ ...judged.sample, record: undefined }, judged.lease];
      const leaseEndMs = lease?.hasPassed() === false ? nowMs + lease.getRemainingMs() : null;
      const isNear = leaseEndMs !== null && expected.leaseEndMs !== null && Math.abs(leaseEndMs - expected.leaseEndMs) <= table.toleranceMs;
      const actual = { verdict: observe.mock.results[index]?.value, epoch: shown?.epoch ?? 0, leaseEndMs: isNear ? expected.leaseEndMs : leaseEndMs };
      expect(actual, `response ${index}`).toEqual(expected);
    }
  });
});

test('an Ethereum source has the contract that internal/provider derives', () => {
  const feed = ethereum({ url: 'https://node.test/', chainId: 1, scope: 'private' }).blocks();
  expect(getDefinition(feed).contract).toMatchObject({ timing: 'declared', period: 12_000, jitter: 4000, hasSlotTimes: true, maxVersionsPerSecond: 16 });
});

test('a sampled chain keeps its block time, unless the source asks for delayed blocks', () => {
  const getContract = (blockTag: 'latest' | 'finalized'): Contract => getDefinition(ethereum({ url: 'https://node.test/', chainId: 42161, blockTimeMs: 250, blockTag, scope: 'private' }).blocks()).contract;
  expect(getContract('latest')).toMatchObject({ timing: 'sampled', period: 2000, blockTime: 250, isDelayed: false });
  expect(getContract('finalized')).toMatchObject({ timing: 'sampled', blockTime: 0, isDelayed: true });
});
