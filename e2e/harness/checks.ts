import assert from 'node:assert/strict';
import type { ObservedState } from '../page/types.ts';
import { MOCK_MAX_INTERVAL_MS } from './commands.ts';
import type { Peer } from './peers.ts';
import { assertMonotonicVersions } from './version-order.ts';
import { waitUntil } from './wait.ts';

export { assertMonotonicVersions };

export const FRESHNESS_BOUND_MS = 5000;

export type LiveState = ObservedState & { version: number; content: string };

async function describeStates(peers: Peer[], states: (ObservedState | undefined)[]): Promise<string> {
  const descriptions = peers.map(async (peer, index) => {
    const { status, staleReason = '', version } = states[index] ?? {};
    return `\n  ${peer.name}: ${status} ${staleReason} version ${version}, ${(await peer.getStats()).linkCount} links`;
  });
  return (await Promise.all(descriptions)).join('');
}

/** Waits until all peers show the same live value of a source, with at least `minVersion`, and returns it. */
export function waitForAgreement(peers: Peer[], key: string, minVersion = 0): Promise<LiveState> {
  return waitUntil(`all peers show the same live value of ${key}, version ${minVersion} or later`, async () => {
    const states = await Promise.all(peers.map((peer) => peer.getState(key)));
    const [first] = states as LiveState[];
    const isSame = states.every((state) => state?.status === 'live' && state.version === first?.version && state.content === first?.content);
    if (!first || !isSame || first.version < minVersion) throw new Error(await describeStates(peers, states));
    return first;
  });
}

/** Waits until all peers agree on a value, and then on one that is `updateCount` versions later. */
export async function waitForUpdates(peers: Peer[], key: string, updateCount: number): Promise<LiveState> {
  return waitForAgreement(peers, key, (await waitForAgreement(peers, key)).version + updateCount);
}

/** Waits until a peer shows `status` for a source and, if it is given, `staleReason`. */
export function waitForStatus(peer: Peer, key: string, status: ObservedState['status'], staleReason?: string): Promise<ObservedState> {
  return waitUntil(`${peer.name} shows ${key} as ${status} ${staleReason ?? ''}`, async () => {
    const state = await peer.getState(key);
    if (state?.status === status && (!staleReason || state.staleReason === staleReason)) return state;
    throw new Error(await describeStates([peer], [state]));
  });
}

/** Waits until every peer has a link. */
export async function waitForLinks(peers: Peer[]): Promise<void> {
  for (const peer of peers) await waitUntil(`${peer.name} has a link`, async () => (await peer.getStats()).linkCount > 0);
}

/** Waits until a peer shows, live, a version that another peer fetched after this call. */
export async function waitForSharedValue(peer: Peer, key: string): Promise<void> {
  const startTime = Date.now();
  await waitUntil(`${peer.name} shows a new version of ${key} that another peer bought`, async () => {
    const state = await peer.getState(key);
    if (state?.status === 'live' && state.origin === 'peer' && (state.publishedAt ?? 0) > startTime) return true;
    throw new Error(await describeStates([peer], [state]));
  });
}

/**
 * Asserts the safety promises over everything that the peers have shown: versions never decrease,
 * a version has one content, and no value is live over 5 s after its successor's publication,
 * which is at most `maxIntervalMs` after its own. No page may have had an uncaught error.
 */
export async function assertSafety(peers: Peer[], maxIntervalMs: number = MOCK_MAX_INTERVAL_MS): Promise<void> {
  const contents = new Map<string, string | undefined>();
  for (const peer of peers) {
    const now = Date.now();
    const states = await peer.listStates();
    assertMonotonicVersions(peer.name, states);
    assert.deepEqual(await peer.listEventsOfType('uncaught'), []);
    for (const [index, { key, version, content, status, publishedAt }] of states.entries()) {
      if (version === undefined) continue;
      const label = `version ${version} of ${key}`;
      if (!contents.has(label)) contents.set(label, content);
      assert.equal(content, contents.get(label), `${peer.name} showed other content for ${label}`);
      // In an eth_call on block 0, anvil reports the timestamp 1, which is not a publication time.
      if (status !== 'live' || version === 0) continue;
      assert.ok(publishedAt, `${peer.name} has no publishedAt for ${label}`);
      const endTime = states.slice(index + 1).find((next) => next.key === key)?.time ?? now;
      const excessMs = endTime - (publishedAt + maxIntervalMs + FRESHNESS_BOUND_MS);
      assert.ok(excessMs <= 0, `${peer.name} showed ${label} as live ${excessMs} ms beyond the freshness bound`);
    }
  }
}
