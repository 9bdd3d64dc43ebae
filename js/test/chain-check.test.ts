// @vitest-environment happy-dom
import { beforeEach, expect, test, vi } from 'vitest';
import { ethereum, type EthereumBlock, type Feed } from '../src/index.ts';
import { encodeChainState } from './chain-state.ts';
import { advance, openMesh } from './page.ts';

const HASH = `0x${'ab'.repeat(32)}`;
const node = { chainId: 0, blockNumber: 0, deniedMethods: [] as string[], otherBlockNumber: undefined as number | undefined, methods: [] as string[] };

beforeEach(() => void Object.assign(node, { chainId: 1, blockNumber: 20_000_000, deniedMethods: [], otherBlockNumber: undefined, methods: [] }));

function declareBlocks(maxRequestsPerMinute?: number): Feed<EthereumBlock> {
  const fetch = vi.fn((_: string, init: RequestInit) => {
    const { method } = JSON.parse(init.body as string) as { method: string };
    node.methods.push(method);
    if (node.deniedMethods.includes(method)) return Promise.resolve(new Response('Forbidden', { status: 403 }));
    const timestamp = Math.floor(Date.now() / 1000);
    const block = { number: `0x${(node.otherBlockNumber ?? node.blockNumber).toString(16)}`, timestamp: `0x${timestamp.toString(16)}`, hash: HASH, parentHash: HASH };
    const result = { eth_call: encodeChainState(node.blockNumber, timestamp, node.chainId), eth_chainId: `0x${node.chainId.toString(16)}` }[method] ?? block;
    return Promise.resolve(Response.json({ result }));
  });
  return ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'public', trust: 'trustPeers', maxRequestsPerMinute, fetch }).blocks();
}

test('the chain is checked once, and again when the URL leads to another', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks()];
  mesh.subscribe(feed, () => undefined);
  await advance(9000);
  expect([node.methods.filter((method) => method === 'eth_call').length, mesh.getStats().paidRequestCount]).toEqual([1, node.methods.length]);
  Object.assign(node, { chainId: 10, blockNumber: 120_000_000 });
  await advance(20_000);
  expect(mesh.getState(feed)).toMatchObject({ status: 'error', error: { message: 'node is on chain 10, expected chainId 1' }, version: 20_000_000n });
});

test('the check of the chain is within the cap', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks(1)];
  mesh.subscribe(feed, () => undefined);
  await advance(59_000);
  expect(node.methods).toEqual(['eth_call']);
  await advance(2000);
  expect([node.methods.length, mesh.getState(feed).status]).toEqual([2, 'live']);
});

test('hooks-5: all declarations of a feed share one check', async () => {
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

test('hooks-9: a first block from another node than the one that has passed the check is not shown', async () => {
  expect(await listShownNumbers(120_000_000)).toEqual([20_000_000]);
});

test('hooks-9: a node of another chain that denies eth_chainId shows no block', async () => {
  Object.assign(node, { chainId: 10, deniedMethods: ['eth_chainId'] });
  expect(await listShownNumbers(20_000_000)).toEqual([]);
});

test.fails('hooks-9: nor does a block of another chain show if the gateway denies eth_call', async () => {
  node.deniedMethods = ['eth_call'];
  expect(await listShownNumbers(120_000_000)).not.toContain(120_000_000);
});

test.fails('hooks-9: nor if that chain has nearly the same height', async () => {
  expect(await listShownNumbers(20_000_010)).not.toContain(20_000_010);
});

test.fails('hooks-9: nor if its node denies both eth_call and eth_chainId', async () => {
  Object.assign(node, { chainId: 10, deniedMethods: ['eth_call', 'eth_chainId'] });
  expect(await listShownNumbers(20_000_000)).toEqual([]);
});

test.fails('hooks-6: with a cap of 1, the first block does not take a minute', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks(1)];
  mesh.subscribe(feed, () => undefined);
  await advance(30_000);
  expect(mesh.getState(feed).status).toBe('live');
});
