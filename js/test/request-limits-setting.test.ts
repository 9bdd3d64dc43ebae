import { expect, test } from 'vitest';
import { createMesh } from '../src/index.ts';
import { parseRemoteConfig } from '../src/remote-config.ts';

test('maxTotalRequestsPerMinute is read in any letter case, and is absent by default', () => {
  expect(parseRemoteConfig('{"mode":"mesh","MaxTotalRequestsPerMinute":"600"}')).toMatchObject({ config: { maxTotalRequestsPerMinute: 600 }, problems: [] });
  expect(parseRemoteConfig('{"mode":"mesh"}', Infinity, undefined, 600).config.maxTotalRequestsPerMinute).toBeUndefined();
});

test.each(['"maxTotalRequestsPerMinute":0', '"maxTotalRequestsPerMinute":"many"', '"maxTotalRequestPerMinute":5'])('the invalid field %s keeps the previous total cap', (field) => {
  const { config, problems } = parseRemoteConfig(`{"mode":"mesh",${field}}`, Infinity, undefined, 600);
  expect(config).toMatchObject({ mode: 'mesh', maxTotalRequestsPerMinute: 600, maxRequestsPerMinute: Infinity });
  expect(problems).toEqual([expect.stringContaining('maxTotalRequestsPerMinute')]);
});

test('optionalRequestBudget must be from 1 to 1.5', () => {
  expect(() => createMesh({ namespace: 'test', trackers: ['ws://tracker.test'], optionalRequestBudget: 0.25 })).toThrow('optionalRequestBudget is 0.25, expected a number from 1 to 1.5');
});
