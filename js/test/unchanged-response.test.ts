import { expect, test } from 'vitest';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { declareFeed } from './parsing-cases.ts';

test('polling does not take a response that is marked as unchanged for a value', () => {
  const { format } = getDefinition(declareFeed({ response: { version: 'v', content: 'd', unchanged: 'u' } }));
  const parseBody = (body: string): unknown => format.parseResponse(new TextEncoder().encode(body), new Headers()).version;
  expect(() => parseBody('{"v":1,"u":true,"d":[]}')).toThrow('response has no content');
  expect(parseBody('{"v":1,"u":false,"d":[]}')).toBe(1n);
});
