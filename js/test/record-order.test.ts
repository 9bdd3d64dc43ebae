// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { Deadline } from '../src/deadline.ts';
import { PollJudge, ProviderStates } from '../src/direct/poll-judge.ts';
import type { Entry } from '../src/entry.ts';
import { ethereum } from '../src/index.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { ValueStore } from '../src/value-store.ts';
import { encodeChainState } from './chain-state.ts';
import { advance, declarePrices, getWorker, openMesh, watchFeed } from './page.ts';
import { PUBLIC_KEY, signStatement } from './provider-key.ts';

function buildEntry(version: number): Entry {
  return { epoch: 0, version: BigInt(version), revision: 0n, content: new TextEncoder().encode(String(100 + version)), publishedAt: undefined, record: undefined };
}

test('the value of release 0.1.0 passes to one feed id, also from a tab of that release that is still open', async () => {
  const store = new ValueStore(() => undefined);
  const [first, second] = [declarePrices(), declarePrices({ url: '/other-prices' })];
  const format1Key = `"test"${getDefinition(first).format1Id}`;
  await store.write(format1Key, buildEntry(13));
  for (let run = 0; run < 2; run++) expect((await watchFeed(openMesh(), first)).at(-1)).toBe('loading cached v13 113');
  await getWorker().display(17, 117);
  expect(await watchFeed(openMesh(), second)).toEqual(['loading']);
  expect(await store.read(format1Key)).toBeUndefined();

  await store.write(format1Key, buildEntry(20));
  expect((await watchFeed(openMesh(), first)).at(-1)).toBe('loading cached v20 120');
});

test.for([{ isVersioned: false }, { isVersioned: true }])('a poll that was sent before the mesh delivered other content does not replace it (%j)', ({ isVersioned }) => {
  const feed = getDefinition(declarePrices({ response: { content: 'price', ...(isVersioned && { version: 'version' }) } }));
  const judge = new PollJudge(feed, new ProviderStates(), { getOffsets: () => undefined });
  const delivered = { ...buildEntry(7), record: new Uint8Array() };
  const judgePoll = (sentAt: number): unknown => {
    const reading = { version: 7n, content: new TextEncoder().encode('1') };
    return judge.judge(delivered, { reading, sentAt, receivedAt: 4000, wallClock: Date.now(), sendTime: Deadline.after(0) }, 2000);
  };
  expect(judgePoll(1000)).toBeUndefined();
  expect(judgePoll(3000)).toBeDefined();
});

test('replayed records of a signed feed do not replace a polled version', async () => {
  const feed = declarePrices({ trust: { publicKey: PUBLIC_KEY }, response: { version: 'version', content: 'price', signature: 'signature' }, fetch: () => Promise.resolve(Response.json({ version: 5000, price: 5000, signature: signStatement({ version: 5000, content: '5000' }) })) });
  const polling = openMesh({ mode: 'direct' });
  expect((await watchFeed(polling, feed)).at(-1)).toBe('live v5000 5000');
  polling.close();
  const states = await watchFeed(openMesh(), feed);
  for (let version = 3200; version < 3215; version++) {
    await getWorker().display(version, version);
    await advance(2000);
  }
  expect(states.at(-1)).toBe('loading cached v5000 5000');
});

test.for([0, 1_438_269_973])('the genesis block of a syncing node is never live and replaces no head (timestamp %i)', async (timestamp) => {
  let block = { number: 20_000_000, timestamp: Math.floor(Date.now() / 1000) };
  const fetch = (_: string, init: RequestInit): Promise<Response> => {
    if ((init.body as string).includes('eth_call')) return Promise.resolve(Response.json({ result: encodeChainState(block.number, block.timestamp, 1) }));
    const [number, time] = [block.number, block.timestamp].map((value) => `0x${value.toString(16)}`);
    return Promise.resolve(Response.json({ jsonrpc: '2.0', id: 1, result: { number, timestamp: time, hash: `0x${'0'.repeat(64)}`, parentHash: `0x${'0'.repeat(64)}` } }));
  };
  const feed = ethereum({ url: 'https://node.test/', chainId: 1, trust: 'trustPeers', scope: 'public', fetch }).blocks();
  const runPage = async (namespace: string, onStart: () => void): Promise<unknown> => {
    const mesh = openMesh({ mode: 'direct', namespace });
    const shown = new Set<string>();
    mesh.subscribe(feed, ({ status, version }) => version !== undefined && shown.add(status === 'live' ? `live ${version}` : `stale ${version}`));
    await advance(1);
    onStart();
    await advance(60_000);
    mesh.close();
    return [...shown];
  };
  expect(await runPage('running', () => (block = { number: 0, timestamp }))).toEqual(['live 20000000', 'stale 20000000']);
  expect(await runPage('running', () => undefined)).toEqual([]);
  expect(await runPage('new', () => undefined)).toEqual(['stale 0']);
});

test.for([{ hasTimes: true }, { hasTimes: false }])("the mesh's last version of an earlier numbering does not replace a polled one (%j)", async ({ hasTimes }) => {
  const startTime = Date.now();
  let firstVersion = 5000;
  const getVersion = (): number => firstVersion + Math.floor((Date.now() - startTime) / 2000);
  const fetch = (): Promise<Response> => Promise.resolve(Response.json({ version: getVersion(), price: getVersion(), time: Date.now() - ((Date.now() - startTime) % 2000) }));
  const feed = declarePrices({ fetch, response: { version: 'version', content: 'price', ...(hasTimes && { publishedAt: 'time' }) }, timing: { mode: 'sampled', periodMs: 2000 } });
  const polling = openMesh({ mode: 'direct' });
  await watchFeed(polling, feed);
  await advance(4000);
  firstVersion = 0;
  await advance(20_000);
  const { epoch, version } = polling.getState(feed);
  expect(epoch).toBe(1);
  polling.close();

  const states = await watchFeed(openMesh(), feed);
  await getWorker().display(5002, 5002, { epoch: 1, leaseMs: -15_000, publishedAt: hasTimes ? startTime + 4000 : undefined });
  await advance(2000);
  await getWorker().display(getVersion(), getVersion(), { epoch: 2, publishedAt: hasTimes ? Date.now() : undefined });
  expect(states[1]).toBe(`loading cached v${version} ${version}`);
  expect(states.join()).not.toContain('5002');
  expect(states.at(-1)).toBe(`live e1 v${getVersion()} ${getVersion()}`);
});
