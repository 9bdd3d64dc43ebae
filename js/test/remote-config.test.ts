import { expect, test } from 'vitest';
import { parseRemoteConfig } from '../src/remote-config.ts';
import type { Signers } from '../src/types.ts';

const SIGNERS: Signers = { prices: [{ threshold: 1, keys: ['ab'.repeat(32)] }] };

test.for(['signer', 'singers', 'signers ', 'maxRequestPerMinute', 'max_requests_per_minute'])('the misspelled field "%s" keeps the previous value, and is reported', (name) => {
  const { config, problems } = parseRemoteConfig(JSON.stringify({ mode: 'mesh', [name]: {} }), 5, SIGNERS);
  expect(config).toMatchObject(name.startsWith('max') ? { maxRequestsPerMinute: 5, signers: undefined } : { maxRequestsPerMinute: Infinity, signers: SIGNERS });
  expect(problems).toEqual([expect.stringContaining(`"${name.toLowerCase()}" is unknown`)]);
});

test("a later release's field keeps no previous value", () => {
  expect(parseRemoteConfig('{"mode":"mesh","trackers":[]}', 5, SIGNERS)).toMatchObject({ config: { maxRequestsPerMinute: Infinity, signers: undefined }, problems: [] });
});

test.for(['_', '// ', '#'])('a field that the prefix "%s" disables keeps no previous value', (prefix) => {
  const text = JSON.stringify({ mode: 'mesh', [`${prefix}maxRequestsPerMinute`]: 600, [`${prefix}signers`]: SIGNERS });
  expect(parseRemoteConfig(text, Infinity, SIGNERS)).toMatchObject({ config: { maxRequestsPerMinute: Infinity, signers: undefined }, problems: [] });
});
