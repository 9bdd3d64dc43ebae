// @vitest-environment happy-dom
import { createHash } from 'node:crypto';
import { expect, test } from 'vitest';
import { UnconfirmedVersionError } from '../src/index.ts';
import { advance, declarePrices, getWorker, openMesh } from './page.ts';

const prices = declarePrices();
const computeHash = (content: string): string => createHash('sha256').update(content).digest('hex');

/** Answers the first call of `get` as the Worker does. */
async function answerGet(contents: string[], isConfirmed: boolean): Promise<void> {
  await advance(1);
  const [{ handle = 0 } = {}] = getWorker().findMessages('get');
  if (!isConfirmed) getWorker().send({ type: 'get_unconfirmed', handle, count: contents.length });
  for (const content of contents) {
    const entry = { epoch: 0, version: 7n, revision: 0n, content: new TextEncoder().encode(content), record: undefined, publishedAt: undefined };
    getWorker().send({ type: 'record', handle, entry, origin: 'peer' });
  }
}

test('get passes the hash to the engine', async () => {
  const hash = computeHash('107');
  const result = openMesh().get(prices, 7, { hash });
  await answerGet(['107'], true);
  expect(getWorker().findMessages('get')).toMatchObject([{ version: 7n, hash }]);
  await expect(result).resolves.toMatchObject({ data: 107, hash });
});

test('an unconfirmed version is an error with the contents that parse', async () => {
  const result = openMesh().get(prices, 7).catch((error: unknown) => error);
  await answerGet(['107', 'not JSON', '108'], false);
  const error = await result;
  expect(error).toBeInstanceOf(UnconfirmedVersionError);
  expect(error).toMatchObject({ values: [107, 108].map((data) => ({ data, version: 7n, hash: computeHash(String(data)) })) });
});

test('an unconfirmed version whose only content does not parse has that error', async () => {
  const result = openMesh().get(prices, 7).catch((error: unknown) => error);
  await answerGet(['not JSON'], false);
  expect(await result).toBeInstanceOf(SyntaxError);
});

test('get refuses a malformed hash, and a hash in place of its options', async () => {
  const mesh = openMesh();
  await expect(mesh.get(prices, 7, { hash: '0x12' })).rejects.toThrow('hash is "0x12", expected 64 hex digits');
  await expect(mesh.get(prices, 7, computeHash('') as never)).rejects.toThrow('expected an object');
});

test('a call continues with its age in the next Worker, and does not then report that the version is missing', async () => {
  const result = openMesh().get(prices, 7).catch((error: unknown) => error);
  await advance(2000);
  const first = getWorker();
  expect(first.findMessages('get')).toMatchObject([{ elapsedMs: 0 }]);
  first.send({ type: 'crashed', message: 'test' });
  await advance(2000);
  const [{ handle = 0, elapsedMs = 0 } = {}] = getWorker().findMessages('get');
  expect(getWorker()).not.toBe(first);
  expect(elapsedMs).toBeGreaterThanOrEqual(2000);
  getWorker().send({ type: 'get_failed', handle, message: '' });
  expect(await result).toMatchObject({ message: expect.stringContaining('the peer was replaced during the call') });
});
