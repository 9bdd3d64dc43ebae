// @vitest-environment happy-dom
// Random programs run with shared reads, and each answer must be plain viem's for a block that is no earlier than any that the program has seen.
import { createHash } from 'node:crypto';
import { BaseError, createPublicClient, custom, stringify, type Hex, type PublicClient } from 'viem';
import { getLogs } from 'viem/actions';
import { mainnet } from 'viem/chains';
import { afterAll, expect, test } from 'vitest';
import { createSharedReads, StaleReadError } from '../src/viem/index.ts';
import { abi, CALLER_INDEPENDENT_NAMES, CONTRACT, DECLARED_CONTRACT, FIRST_BLOCK, FUNCTION_NAMES, ModelNode, OWNER } from './model-node.ts';
import { advance, openMesh } from './page.ts';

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

const totals = { readCount: 0, sharedCount: 0 };
afterAll(() => expect(totals.sharedCount, 'reads that the provider did not see').toBeGreaterThanOrEqual(totals.readCount / 4));

test.for(Array.from({ length: SEED_COUNT }, (_, index) => index + 1))('every shared read of seed %d equals plain viem', { timeout: 60_000 }, async (seed) => {
  let drawCount = 0;
  const draw = <T>(choices: readonly T[]): T => choices[createHash('sha256').update(`${seed} ${drawCount++}`).digest().readUInt32BE() % choices.length] as T;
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
