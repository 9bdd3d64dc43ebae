// @vitest-environment happy-dom
import { readFileSync } from 'node:fs';
import { beforeEach, expect, test, vi } from 'vitest';
import { fetchReadings } from '../src/direct/fetch-reading.ts';
import { ethereum, type EthereumBlock, type EthereumCall, type EthereumOptions, type Feed } from '../src/index.ts';
import { ProviderClient } from '../src/provider-client.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { encodeChainState } from './chain-state.ts';
import { advance, openMesh } from './page.ts';

/** The table that internal/node/chain_check_test.go also runs. */
interface CheckCases {
  defaults: EthereumOptions;
  cases: {
    name: string;
    source: { query: 'block' | 'balances' | 'calls'; multicall?: string; addresses: string[]; token?: string; calls: EthereumCall[] };
    fetches: { isCapped?: boolean; isDirect?: boolean; responses: { request: string; status?: number; body: string }[]; expected: { version?: number; failure?: string; message?: string } }[];
  }[];
}

const CHECK_CASES = JSON.parse(readFileSync('testdata/check-cases.json', 'utf8')) as CheckCases;
const formatHash = (blockNumber: number): string => `0x${blockNumber.toString(16).padStart(64, '0')}`;
const node = { chainId: 0, blockNumber: 0, deniedMethods: [] as string[], otherBlockNumber: undefined as number | undefined, methods: [] as string[] };

beforeEach(() => void Object.assign(node, { chainId: 1, blockNumber: 20_000_000, deniedMethods: [], otherBlockNumber: undefined, methods: [] }));

function declareBlocks(maxRequestsPerMinute?: number): Feed<EthereumBlock> {
  const fetch = vi.fn((_: string, init: RequestInit) => {
    const { method } = JSON.parse(init.body as string) as { method: string };
    node.methods.push(method);
    if (node.deniedMethods.includes(method)) return Promise.resolve(new Response('Forbidden', { status: 403 }));
    const timestamp = Math.floor(Date.now() / 1000);
    const number = node.otherBlockNumber ?? node.blockNumber;
    const block = { number: `0x${number.toString(16)}`, timestamp: `0x${timestamp.toString(16)}`, hash: formatHash(number), parentHash: formatHash(number - 1) };
    const result = { eth_call: encodeChainState(node.blockNumber, timestamp, node.chainId), eth_chainId: `0x${node.chainId.toString(16)}` }[method] ?? block;
    return Promise.resolve(Response.json({ result }));
  });
  return ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'public', trust: 'trustPeers', maxRequestsPerMinute, fetch }).blocks();
}

test.for(CHECK_CASES.cases)('direct mode checks $name', async ({ source, fetches }) => {
  const chain = ethereum({ ...CHECK_CASES.defaults, multicall: source.multicall });
  const declarations = { block: () => chain.blocks(), balances: () => chain.balances(source.addresses, { token: source.token }), calls: () => chain.calls(source.calls) };
  const [client, feed] = [new ProviderClient(), getDefinition(declarations[source.query]() as Feed<unknown>)];
  for (const [index, { isCapped, isDirect, responses, expected }] of fetches.entries()) {
    const bodies: string[] = [];
    vi.stubGlobal('fetch', (_: string, init: RequestInit) => {
      const { status, body } = responses[bodies.push(init.body as string) - 1] ?? expect.unreachable();
      return Promise.resolve(new Response(body, { status }));
    });
    const takeToken = (): void => {
      if (isCapped) throw new Error('source has reached maxRequestsPerMinute');
    };
    const outcome = await fetchReadings(client, [feed], new AbortController().signal, takeToken, isDirect).then(([first]) => first, (error: unknown) => error);
    expect(bodies, `fetch ${index}`).toEqual(responses.map(({ request }): unknown => expect.stringContaining(request)));
    expect(outcome, `fetch ${index}`).toMatchObject(expected.failure ? { kind: expected.failure, message: expect.stringContaining(expected.message ?? '') } : { reading: { version: BigInt(expected.version ?? 0) } });
  }
});

test('a balance in another unit fails only the native balances of a batch, whose request names no gas', async () => {
  const formatWords = (...words: number[]): string => `0x${words.map((word) => formatHash(word).slice(2)).join('')}`;
  const fetch = vi.fn((_: string, init: RequestInit) =>
    Promise.resolve(Response.json({ result: (init.body as string).includes('eth_getBalance') ? formatWords(250e10) : formatWords(16, 1, 1, 0x41, 7, 0x41, 250, 1) })),
  );
  const chain = ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'private', multicall: 'deployless', batch: {}, fetch });
  const [owner, token] = [`0x${'aa'.repeat(20)}`, `0x${'bb'.repeat(20)}`];
  const feeds = [chain.balances([owner], { token }), chain.balances([owner])].map(getDefinition);
  const outcomes = await Promise.all(await fetchReadings(new ProviderClient(), feeds, new AbortController().signal));
  expect(outcomes).toMatchObject([{ data: { balances: { [owner]: 7n } } }, { kind: 'rejected' }]);
  expect(fetch.mock.calls[0]?.[1].body).not.toContain('"gas"');
});

test('the chain is checked once, and again when the URL leads to another', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks()];
  mesh.subscribe(feed, () => undefined);
  await advance(9000);
  expect([node.methods.filter((method) => method === 'eth_call').length, mesh.getStats().paidRequestCount]).toEqual([1, node.methods.length]);
  Object.assign(node, { chainId: 10, blockNumber: 120_000_000 });
  await advance(20_000);
  expect(mesh.getState(feed)).toMatchObject({ status: 'error', error: { message: expect.stringContaining('node is on chain 10, expected chainId 1') }, version: 20_000_000n });
});

test('the check of the chain is within a cap of 1, and the block that has waited for it is stale', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks(1)];
  mesh.subscribe(feed, () => undefined);
  await advance(59_000);
  expect(node.methods).toEqual(['eth_getBlockByNumber']);
  await advance(2000);
  expect([node.methods.length, mesh.getState(feed)]).toMatchObject([2, { status: 'stale', version: 20_000_000n }]);
});

test('all declarations of a feed share one check', async () => {
  const mesh = openMesh({ mode: 'direct' });
  let unsubscribe: (() => void) | undefined;
  for (let index = 0; index < 5; index++) {
    unsubscribe?.();
    unsubscribe = mesh.subscribe(declareBlocks(), () => undefined);
    await advance(4000);
    await mesh.fetchDirect(declareBlocks());
  }
  expect(node.methods.filter((method) => method === 'eth_call')).toHaveLength(1);
});

/** Returns the numbers that show if only the first request for a block reaches a node at `otherBlockNumber`. */
async function listShownNumbers(otherBlockNumber: number): Promise<number[]> {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks()];
  const numbers = new Set<number>();
  node.otherBlockNumber = otherBlockNumber;
  mesh.subscribe(feed, ({ data }) => void (data && numbers.add(data.number)));
  await advance(100);
  node.otherBlockNumber = undefined;
  await advance(19_000);
  return [...numbers];
}

test('a first block from another node than the one that has passed the check is not shown', async () => {
  expect(await listShownNumbers(120_000_000)).toEqual([20_000_000]);
});

test('a node of another chain that denies eth_chainId shows no block', async () => {
  Object.assign(node, { chainId: 10, deniedMethods: ['eth_chainId'] });
  expect(await listShownNumbers(20_000_000)).toEqual([]);
});

test('no block of another chain shows if the gateway denies eth_call', async () => {
  node.deniedMethods = ['eth_call'];
  expect(await listShownNumbers(120_000_000)).not.toContain(120_000_000);
});

test('no block shows of another chain that has nearly the same height', async () => {
  expect(await listShownNumbers(20_000_010)).not.toContain(20_000_010);
});

test('no block shows of a node that denies both eth_call and eth_chainId', async () => {
  Object.assign(node, { chainId: 10, deniedMethods: ['eth_call', 'eth_chainId'] });
  expect(await listShownNumbers(20_000_000)).toEqual([]);
});

test.fails('hooks-6: with a cap of 1, the first block does not take a minute', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks(1)];
  mesh.subscribe(feed, () => undefined);
  await advance(30_000);
  expect(mesh.getState(feed).status).toBe('live');
});
