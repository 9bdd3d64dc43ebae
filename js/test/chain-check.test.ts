// @vitest-environment happy-dom
import { beforeEach, expect, test, vi } from 'vitest';
import { ethereum, type EthereumBlock, type Feed } from '../src/index.ts';
import { advance, openMesh } from './page.ts';

const HASH = `0x${'ab'.repeat(32)}`;
const node = { chainBody: '', blockNumber: 0, methods: [] as string[] };

beforeEach(() => void Object.assign(node, { chainBody: '{"result":"0x1"}', blockNumber: 20_000_000, methods: [] }));

function declareBlocks(maxRequestsPerMinute?: number): Feed<EthereumBlock> {
  const fetch = vi.fn((_: string, init: RequestInit) => {
    const { method } = JSON.parse(init.body as string) as { method: string };
    node.methods.push(method);
    const result = { number: `0x${node.blockNumber.toString(16)}`, timestamp: `0x${Math.floor(Date.now() / 1000).toString(16)}`, hash: HASH, parentHash: HASH };
    return Promise.resolve(method === 'eth_chainId' ? new Response(node.chainBody) : Response.json({ result }));
  });
  return ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'public', trust: 'trustPeers', maxRequestsPerMinute, fetch }).blocks();
}

test('the chain is checked once, and again when the URL leads to another', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks()];
  mesh.subscribe(feed, () => undefined);
  await advance(9000);
  expect([node.methods.filter((method) => method === 'eth_chainId').length, mesh.getStats().paidRequestCount]).toEqual([1, node.methods.length]);
  Object.assign(node, { chainBody: '{"result":"0xa"}', blockNumber: 120_000_000 });
  await advance(20_000);
  expect(mesh.getState(feed)).toMatchObject({ status: 'error', error: { message: 'node is on chain 10, expected chainId 1' }, version: 20_000_000n });
});

test('the check of the chain is within the cap', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks(1)];
  mesh.subscribe(feed, () => undefined);
  await advance(59_000);
  expect(node.methods).toEqual(['eth_chainId']);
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
  expect(node.methods.filter((method) => method === 'eth_chainId')).toHaveLength(1);
});

test.fails('hooks-9: a first block from another node than the one that has passed the check is not shown', async () => {
  const [mesh, feed] = [openMesh({ mode: 'direct' }), declareBlocks()];
  const numbers = new Set<number | undefined>();
  node.blockNumber = 120_000_000;
  mesh.subscribe(feed, ({ data }) => numbers.add(data?.number));
  await advance(100);
  node.blockNumber = 20_000_000;
  await advance(9000);
  expect(numbers).not.toContain(120_000_000);
});
