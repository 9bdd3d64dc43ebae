// @vitest-environment happy-dom
// Random programs run with shared reads, and each answer must be plain viem's for a block that is no earlier than any that the program has seen.
import { createHash } from 'node:crypto';
import { BaseError, createPublicClient, custom, stringify, type Hex, type PublicClient } from 'viem';
import { getLogs } from 'viem/actions';
import { mainnet } from 'viem/chains';
import { afterAll, expect, test } from 'vitest';
import { createSharedReads, StaleReadError } from '../src/viem/index.ts';
import { abi, CALLER_INDEPENDENT_NAMES, CONTRACT, DECLARED_CONTRACT, FIRST_BLOCK, ForkingNode, FUNCTION_NAMES, ModelNode, OWNER, type ModelBlock } from './model-node.ts';
import { advance, getUtc, openMesh } from './page.ts';

const SEED_COUNT = Number(process.env.FETCHMESH_SEED_COUNT ?? 24);
const STEP_COUNT = 120;

type Read = (client: PublicClient) => Promise<unknown>;

const isStale = (error: unknown): boolean => error instanceof BaseError && error.walk((cause) => cause instanceof StaleReadError) !== null;
const formatError = (error: unknown): string => (isStale(error) ? 'stale' : `error: ${(error as BaseError).shortMessage}`);

/** Returns the outcome of `promise` as text, after as much time as it needs. */
async function formatOutcome(promise: Promise<unknown>): Promise<string> {
  let text: string | undefined;
  promise.then(
    (value) => (text = stringify(value, (key, member: unknown) => (key === 'error' ? formatError(member) : member))),
    (error: unknown) => (text = formatError(error)),
  );
  for (let delayMs = 0; text === undefined; delayMs = Math.min(2 * delayMs + 25, 250)) await advance(delayMs);
  return text;
}

function createDraw(seed: number): <T>(choices: readonly T[]) => T {
  let drawCount = 0;
  return (choices) => choices[createHash('sha256').update(`${seed} ${drawCount++}`).digest().readUInt32BE() % choices.length] as never;
}

const SEEDS = Array.from({ length: SEED_COUNT }, (_, index) => index + 1);
const totals = { readCount: 0, sharedCount: 0 };
afterAll(() => expect(totals.sharedCount, 'reads that the provider did not see').toBeGreaterThanOrEqual(totals.readCount / 4));

test.for(SEEDS)('every shared read of seed %d equals plain viem', { timeout: 60_000 }, async (seed) => {
  const draw = createDraw(seed);
  const [blockTimeMs, feedLagMs, batch] = [draw([1000, 2000, 12_000]), draw([0, 0, 900, 2500]), [undefined, { multicall: true }, undefined, { multicall: false }][seed % 4]];
  const node = new ModelNode(blockTimeMs, draw([1n, 10n ** 10n]));
  let providerCount = 0;
  const createClient = (getHead: () => number): PublicClient =>
    createPublicClient({ chain: mainnet, batch, cacheTime: 0, transport: custom({ request: (call: { method: string }) => Promise.resolve(call).then(() => node.answer(call, getHead())) }, { retryCount: 0 }) });
  const fetch = (_: string, init: RequestInit): Promise<Response> => Promise.resolve(Response.json({ result: node.answer(JSON.parse(init.body as string) as { method: string }, node.getHead(feedLagMs)) }));
  const lists = { contracts: [CONTRACT], callerIndependentContracts: [DECLARED_CONTRACT], addresses: [OWNER] };
  const reads = createSharedReads({ mesh: openMesh({ mode: 'direct' }), chain: mainnet, blockTimeMs, url: 'https://rpc.test', trust: 'trustPeers', ...lists, fetch, onWarning: () => undefined });
  const shared = reads.extend(createClient(() => (providerCount++, node.getHead())));

  const names = ['getIndex', 'getConstant', draw(FUNCTION_NAMES), draw(FUNCTION_NAMES), draw(FUNCTION_NAMES)];
  const drawCall = (): { address: Hex; abi: typeof abi; functionName: string } => {
    const functionName = draw(names);
    return { address: CALLER_INDEPENDENT_NAMES.includes(functionName) ? DECLARED_CONTRACT : CONTRACT, abi, functionName };
  };
  const observers: (() => Promise<bigint | null | undefined>)[] = [
    () => shared.getBlockNumber(),
    async () => (await shared.getBlock()).number,
    async () => (await getLogs(shared))[0]?.blockNumber,
    async () => (await shared.getTransactionReceipt({ hash: '0x01' })).blockNumber,
  ];
  let seenBlockNumber = FIRST_BLOCK;
  for (let step = 0; step < STEP_COUNT; step++) {
    await advance(draw([0, 0, 250, blockTimeMs / 4, blockTimeMs / 2]));
    if (draw([true, false, false, false])) {
      const seen = Number(JSON.parse((await formatOutcome(draw(observers)())).replace('stale', '0')));
      expect(seen || seenBlockNumber, `step ${step}`).toBeGreaterThanOrEqual(seenBlockNumber);
      seenBlockNumber = seen || seenBlockNumber;
      continue;
    }
    const [call, other, allowFailure] = [drawCall(), drawCall(), draw([true, false])];
    const readCall: Read = (client) => client.readContract(call);
    const read = draw<Read>([readCall, readCall, (client) => client.multicall({ contracts: [call, other], allowFailure }), (client) => client.getBalance({ address: OWNER })]);
    const countBefore = providerCount;
    const outcome = await formatOutcome(read(shared));
    totals.readCount++;
    if (outcome.includes('stale')) continue;
    if (providerCount === countBefore) totals.sharedCount++;
    const expected = [];
    for (let head = node.getHead(); head >= seenBlockNumber && expected.at(-1) !== outcome; head--) expected.push(await formatOutcome(read(createClient(() => head))));
    expect(expected, `step ${step}: ${call.functionName}, ${other.functionName} after block ${seenBlockNumber}`).toContain(outcome);
  }
});

const forkTotals = { readCount: 0, sharedCount: 0, staleCount: 0 };
afterAll(() => {
  expect(forkTotals.sharedCount, 'reads without an eth_call of the provider').toBeGreaterThanOrEqual(forkTotals.readCount / 5);
  expect(forkTotals.staleCount, 'reads that failed').toBeLessThanOrEqual(forkTotals.readCount / 10);
});

test.for(SEEDS)('through the reloads and reorgs of seed %d, reads and watchers include every seen block that the chain still has', { timeout: 60_000 }, async (seed) => {
  const draw = createDraw(seed);
  const [blockSeconds, feedLagMs] = [draw([4, 12]), draw([0, 900, 2500])];
  await advance(1000 - (getUtc() % 1000));
  const node = new ForkingNode(blockSeconds * 1000);
  setInterval(() => node.addBlocks(0, [Math.floor(getUtc() / 1000)]), blockSeconds * 1000);
  let [callCount, depth] = [0, 0];
  const request = (call: { method: string }): Promise<unknown> => Promise.resolve(node.answerOnChain(call, node.getChain(), depth)).finally(() => (callCount += Number(call.method === 'eth_call')));
  const fetch = (_: string, init: RequestInit): Promise<Response> => Promise.resolve(Response.json({ result: node.answerOnChain(JSON.parse(init.body as string) as { method: string }, node.getChain(feedLagMs)) }));

  const seenBlocks: ModelBlock[] = [];
  /** Those of the reads that the provider has answered. The application does not learn their numbers, so a watcher may still report earlier ones. */
  const readBlocks: ModelBlock[] = [];
  const listRequiredBlocks = (isWatcher = false): ModelBlock[] => [...seenBlocks, ...(isWatcher ? [] : readBlocks)].filter((block) => node.getChain().includes(block));
  const problems: string[] = [];
  const checkBlockNumber = (name: string, blockNumber: bigint): void => {
    const later = listRequiredBlocks(name.endsWith('watcher')).find(({ number }) => number > blockNumber);
    if (later) problems.push(`${name} has ${blockNumber} after ${later.number}`);
  };
  function openPage(): { client: PublicClient; close(): void } {
    const mesh = openMesh({ mode: 'direct' });
    const reads = createSharedReads({ mesh, chain: mainnet, blockTimeMs: blockSeconds * 1000, url: 'https://rpc.test', trust: 'trustPeers', contracts: [CONTRACT], fetch });
    const client = reads.extend(createPublicClient({ chain: mainnet, batch: { multicall: true }, cacheTime: 0, transport: custom({ request }, { retryCount: 0 }) }) as PublicClient);
    const unwatch = client.watchBlockNumber({ onBlockNumber: (blockNumber) => checkBlockNumber('the first watcher', blockNumber) });
    return { client, close: () => (unwatch(), mesh.close()) };
  }
  let page = openPage();

  const observers: (() => Promise<Hex | null | undefined>)[] = [
    async () => (await page.client.getBlock()).hash,
    async () => (await page.client.getLogs())[0]?.blockHash,
    async () => (await page.client.getTransactionReceipt({ hash: '0x01' })).blockHash,
    async () => (await page.client.waitForTransactionReceipt({ hash: '0x01' })).blockHash,
  ];
  const actions: Record<string, () => unknown> = {
    async observe() {
      depth = draw([0, 0, 1, 3]);
      seenBlocks.push(node.chains[Number(JSON.parse(await formatOutcome(draw(observers)())))]?.at(-1) as ModelBlock);
    },
    reorganize() {
      const removed = node.getChain().slice(1).slice(-draw([1, 1, 2, 3, 5]));
      const [first] = removed;
      if (!first) return;
      // Siblings with one timestamp cannot be told apart, and a shorter chain is preferred only for a later block.
      const isUnused = (timestamp: number, index: number): boolean => !node.chains.some((chain) => chain.at(-1)?.number === first.number + index && chain.at(-1)?.timestamp === timestamp);
      const [offset, now] = [draw([-1, 1, 0]), Math.floor(getUtc() / 1000)];
      const timestamps = offset === 0 ? [now] : removed.map(({ timestamp }) => timestamp + offset);
      const isOrdered = (timestamps[0] ?? 0) > (node.getChain().at(-1 - removed.length)?.timestamp ?? 0) && (timestamps.at(-1) ?? 0) <= now && (offset !== 0 || node.chains.every((chain) => chain.at(-1)?.timestamp !== now));
      if (isOrdered && timestamps.every(isUnused)) node.addBlocks(removed.length, timestamps);
    },
    reload() {
      page.close();
      page = openPage();
    },
    async watch() {
      const unwatch = page.client.watchBlockNumber({ onBlockNumber: (blockNumber) => checkBlockNumber('a new watcher', blockNumber) });
      await advance(0);
      unwatch();
    },
    readBlockNumber: () => formatOutcome(page.client.getBlockNumber().then((blockNumber) => (checkBlockNumber('getBlockNumber', blockNumber), blockNumber))),
    async read() {
      const countBefore = callCount;
      const outcome = await formatOutcome(page.client.readContract({ address: CONTRACT, abi, functionName: 'getIndex' }));
      forkTotals.readCount++;
      if (outcome === 'stale') return void forkTotals.staleCount++;
      const chain = node.chains[Number(JSON.parse(outcome))] ?? [];
      const missing = listRequiredBlocks().find((block) => !chain.includes(block));
      if (missing) problems.push(`a read of ${stringify(chain.at(-1))} lacks ${stringify(missing)}`);
      if (callCount === countBefore) forkTotals.sharedCount++;
      else readBlocks.push(chain.at(-1) as ModelBlock);
    },
  };
  for (let step = 0; step < STEP_COUNT; step++) {
    await advance(draw([0, 0, 250, 250 * blockSeconds]));
    const name = draw([...Array<string>(8).fill('read'), 'observe', 'observe', 'observe', 'watch', 'readBlockNumber', 'reload', draw(['reorganize', 'read'])]);
    await actions[name]?.();
    if (name === 'reorganize') await actions.observe?.();
    expect(problems, `step ${step}: ${name}`).toEqual([]);
  }
});
