// This file imports nothing of the harness, so js/test/e2e-checks.test.ts can test it without a browser.
import assert from 'node:assert/strict';

/** The members of an ObservedState that order it. */
export interface OrderedState {
  key: string;
  epoch?: number;
  version?: number;
  publishedAt?: number;
  content?: string;
}

/**
 * Asserts that no source's version decreases, that its epoch rises only at a start, which is a state without a value, and that no higher version has an earlier `publishedAt`.
 * Without `publishedAt`, content that was replaced must not return: no provider of these tests publishes it again.
 * All of that holds across starts too. The one exception is a step into a higher epoch, from a state for which `isWithdrawn` returns true to one for which it does not.
 */
export function assertMonotonicVersions(name: string, states: OrderedState[], isWithdrawn: (state: OrderedState) => boolean = () => false): void {
  const lastStates = new Map<string, OrderedState>();
  const replacedVersions = new Map<string, number>();
  const startingKeys = new Set<string>();
  for (const state of states) {
    const { key, epoch = 0, version, publishedAt } = state;
    if (version === undefined) {
      startingKeys.add(key);
      continue;
    }
    const isStart = startingKeys.delete(key);
    const last = lastStates.get(key) ?? state;
    lastStates.set(key, state);
    const { epoch: lastEpoch = 0, version: lastVersion = 0, publishedAt: lastPublishedAt = 0 } = last;
    const message = `${name} showed version ${version} of ${key} in epoch ${epoch} after version ${lastVersion} in epoch ${lastEpoch}`;
    if (isWithdrawn(last) && !isWithdrawn(state) && epoch > lastEpoch) continue;
    assert.ok((isStart ? epoch >= lastEpoch : epoch === lastEpoch) && version >= lastVersion, message);
    assert.ok(isWithdrawn(last) || !isWithdrawn(state), `${message}, and the provider has withdrawn its content`);
    assert.ok(version === lastVersion || !publishedAt || publishedAt >= lastPublishedAt, `${message}, with publishedAt ${publishedAt} after ${lastPublishedAt}`);
    if (publishedAt || state.content === last.content) continue;
    const replacedVersion = replacedVersions.get(`${key} ${state.content}`);
    assert.ok(replacedVersion === undefined, `${message}, with the content of version ${replacedVersion}`);
    replacedVersions.set(`${key} ${last.content}`, lastVersion);
  }
}
