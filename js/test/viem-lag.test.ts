// @vitest-environment happy-dom
// Shared reads behind a node that lags and sends no Date header. Their freshness is that of their feed's lease.
import { createPublicClient, custom } from 'viem';
import { mainnet } from 'viem/chains';
import { expect, test } from 'vitest';
import { createSharedReads } from '../src/viem/index.ts';
import { abi, CONTRACT, FIRST_BLOCK, ModelNode } from './model-node.ts';
import { advance, getUtc, openMesh, setDeviceClockError } from './page.ts';

const FRESHNESS_BOUND_MS = 5000;
const STEP_MS = 250;

interface Lag {
  blockTimeMs: number;
  /** The `blockTimeMs` of the declaration, if it is not the real one. */
  declaredMs?: number;
  lagMs: number;
  /** What happens once the lag has begun. Both give the page a feed that has seen no punctual block. */
  change: 'a new read' | 'a reload';
  durationMs?: number;
  deviceErrorMs?: number;
}

/** Returns the fraction of the time after the change in which the notified status is live. It fails if that, or a read, is of an outdated block. */
async function measureLiveFraction({ blockTimeMs, declaredMs = blockTimeMs, lagMs, change, durationMs = 60_000, deviceErrorMs = 0 }: Lag): Promise<number> {
  setDeviceClockError(deviceErrorMs);
  const node = new ModelNode(blockTimeMs, 1n);
  let [currentLagMs, servedBlockNumber, status, readOutdatedMs] = [0, FIRST_BLOCK, '', -Infinity];
  const getOutdatedMs = (blockNumber: number): number => getUtc() - node.getPublishTime(blockNumber + 1);
  const fetch = (_: string, init: RequestInit): Promise<Response> => {
    servedBlockNumber = Math.max(servedBlockNumber, node.getHead(currentLagMs));
    return Promise.resolve(Response.json({ result: node.answer(JSON.parse(init.body as string) as { method: string }, node.getHead(currentLagMs)) }));
  };
  function openPage(): { read(functionName: string): void; close(): void } {
    const mesh = openMesh({ mode: 'direct' });
    const reads = createSharedReads({ mesh, chain: mainnet, blockTimeMs: declaredMs, url: 'https://rpc.test', trust: 'trustPeers', contracts: [CONTRACT], fetch });
    const client = reads.extend(createPublicClient({ chain: mainnet, batch: { multicall: true }, transport: custom({ request: () => expect.unreachable() }) }));
    const unsubscribe = reads.subscribe(() => (status = reads.getStatus().status));
    const addValue = (index: unknown): void => void (readOutdatedMs = Math.max(readOutdatedMs, getOutdatedMs(FIRST_BLOCK + Number(index))));
    return {
      read: (functionName) => void client.readContract({ address: CONTRACT, abi, functionName }).then(functionName === 'getIndex' ? addValue : undefined).catch(() => undefined),
      close: () => (unsubscribe(), mesh.close()),
    };
  }

  await advance(120_000 + 700);
  let page = openPage();
  for (const phaseLagMs of [0, lagMs]) {
    currentLagMs = phaseLagMs;
    for (let second = 0; second < 30; second++) await Promise.resolve(page.read('getIndex')).then(() => advance(1000));
  }
  if (change === 'a reload') {
    page.close();
    [status, page] = ['', openPage()];
  }
  let liveMs = 0;
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
    if (elapsedMs % 1000 === 0) for (const functionName of ['getIndex', 'getConstant']) page.read(functionName);
    await advance(STEP_MS);
    if (status !== 'live') continue;
    liveMs += STEP_MS;
    expect(getOutdatedMs(servedBlockNumber), `the age of the successor after ${elapsedMs} ms`).toBeLessThanOrEqual(FRESHNESS_BOUND_MS);
  }
  expect(readOutdatedMs, 'the age of the successor of a read').toBeLessThanOrEqual(FRESHNESS_BOUND_MS);
  return liveMs / durationMs;
}

test.for<[string, Lag]>([
  ['90 s, on a device that is 2 minutes slow', { blockTimeMs: 12_000, lagMs: 90_000, change: 'a new read', deviceErrorMs: -120_000 }],
  ['24 s, for over 10 minutes', { blockTimeMs: 2000, lagMs: 24_000, change: 'a new read', durationMs: 660_000 }],
  ['24 s, after a reload', { blockTimeMs: 2000, lagMs: 24_000, change: 'a reload' }],
  ['24 s, from the first block of a sampled chain', { blockTimeMs: 1000, lagMs: 24_000, change: 'a new read' }],
  ['24 s, on a sampled chain whose blocks are 6 s apart', { blockTimeMs: 6000, declaredMs: 1000, lagMs: 24_000, change: 'a new read' }],
])('reads are never live behind a lag of %s', { timeout: 60_000 }, async ([, lag]) => {
  expect(await measureLiveFraction(lag)).toBe(0);
});

test.for<[string, Lag]>([
  ['one block of 12 s', { blockTimeMs: 12_000, lagMs: 12_000, change: 'a new read', durationMs: 120_000 }],
  ['4.5 s on a page that has just opened', { blockTimeMs: 1000, lagMs: 4500, change: 'a reload' }],
])('reads are marked in time behind a lag of %s', async ([, lag]) => {
  expect(await measureLiveFraction(lag)).toBeLessThan(1);
});

test.for([1000, 2000, 12_000].flatMap((blockTimeMs) => [0, -120_000, 120_000].map((deviceErrorMs) => ({ blockTimeMs, deviceErrorMs }))))(
  'a new read stays live behind a current node with blocks of $blockTimeMs ms, on a device whose error is $deviceErrorMs ms',
  async (chain) => expect(await measureLiveFraction({ ...chain, lagMs: 0, change: 'a new read' })).toBe(1),
);
