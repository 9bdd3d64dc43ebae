import { expect, test } from 'vitest';
import { CredentialsNumbers } from '../src/engine/credentials-numbers.ts';
import { httpSource } from '../src/index.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';

test("a source's feeds have one number until its headers or its fetch change", () => {
  const numbers = new CredentialsNumbers();
  const getNumber = (id: string, token: string, fetch?: typeof globalThis.fetch): number =>
    numbers.getNumber(getDefinition(httpSource({ key: 'prices', scope: 'public', trust: 'trustPeers', url: 'https://api.test/{id}', headers: { token }, ...(fetch && { fetch }) }).withParameters({ id })));
  expect([getNumber('a', 'expired'), getNumber('b', 'expired'), getNumber('a', 'renewed'), getNumber('a', 'renewed', fetch), getNumber('b', 'renewed', fetch)]).toEqual([1, 1, 2, 3, 3]);
});
