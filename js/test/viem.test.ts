// @vitest-environment happy-dom
import { act, cleanup, renderHook } from '@testing-library/react';
import { BaseError, createPublicClient, createWalletClient, custom, decodeFunctionData, encodeFunctionData, encodeFunctionResult, multicall3Abi, numberToHex, parseAbi, type CustomTransport, type Hex, type PublicClient } from 'viem';
import { getBlock, getLogs } from 'viem/actions';
import { mainnet, optimism } from 'viem/chains';
import { afterEach, beforeEach, expect, expectTypeOf, test, vi } from 'vitest';
import { createConfig, injected } from 'wagmi';
import { connect, getPublicClient, getTransactionConfirmations, getWalletClient, readContract, waitForCallsStatus } from 'wagmi/actions';
import { getFloorKey } from '../src/floor-store.ts';
import { ethereum, type Feed, type Mesh } from '../src/index.ts';
import { useReadStatus } from '../src/react.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { callContract, createSharedReads, StaleReadError, type ContractCallResult, type SharedReads, type SharedReadsOptions } from '../src/viem/index.ts';
import { advance, getWorker, openMesh, setDeviceClockError } from './page.ts';

const [TOKEN, TREASURY, WALLET] = [`0x${'aa'.repeat(20)}`, `0x${'bb'.repeat(20)}`, `0x${'cc'.repeat(20)}`] as const;
const abi = parseAbi([
  'function totalSupply() view returns (uint256)',
  'function decimals() pure returns (uint256)',
  'function balanceOf(address) view returns (uint256)',
  'function sumOf(address[]) view returns (uint256)',
  'function getShare((address owner, uint256 index)) view returns (uint256)',
  'function getPool(uint256) view returns (uint256)',
  'function getQuote(uint256) view returns (uint256)',
  'function harvest() returns (uint256)',
  'function getPrice() view returns (uint256)',
  'function getRemote() view returns (uint256)',
  'error NoPrice()',
]);
const token = { address: TOKEN, abi } as const;
const supply = { ...token, functionName: 'totalSupply' } as const;
const decimals = { ...token, functionName: 'decimals' } as const;
const BLOCK_TIME_MS = 12_000;
const READ_TIMEOUT_MS = BLOCK_TIME_MS + 10_000;
/** What the application's own transport returns for every read of the latest block. A feed, and a read of an earlier one, returns the block's number. */
const PROVIDER_VALUE = 999_999n;
const REVERTS: Record<string, Hex> = {
  [encodeFunctionData({ abi, functionName: 'getPrice' })]: encodeFunctionData({ abi: parseAbi(['function NoPrice()']) }),
  [encodeFunctionData({ abi, functionName: 'getRemote' })]: '0x556f1830',
};

const node = { startTime: 0, status: 200, feedRequests: [] as string[], providerMethods: [] as string[] };
const getHead = (): bigint => 100n + BigInt(Math.floor((Date.now() - node.startTime) / BLOCK_TIME_MS));
const toWord = (value: bigint | number): Hex => numberToHex(value, { size: 32 });

function answerAggregate(data: Hex, getValue: (callData: Hex) => bigint | number): Hex {
  const [calls] = decodeFunctionData({ abi: multicall3Abi, data }).args as unknown as [{ callData: Hex }[]];
  const result = calls.map(({ callData }) => {
    // The isolator reverts with the output of its own aggregate.
    const revertData = callData.startsWith('0x82ad56cb') ? answerAggregate(callData, getValue) : REVERTS[callData];
    return { success: !revertData, returnData: revertData ?? toWord(getValue(callData)) };
  });
  return encodeFunctionResult({ abi: multicall3Abi, functionName: 'aggregate3', result });
}

function answerFeed(_url: string, init: RequestInit): Promise<Response> {
  const { params } = JSON.parse(init.body as string) as { params: [{ data: Hex }] };
  node.feedRequests.push(params[0].data);
  const chainState: Record<string, number> = { '0x0f28c97d': (node.startTime + Number(getHead() - 100n) * BLOCK_TIME_MS) / 1000, '0x3408e470': 1 };
  return Promise.resolve(new Response(JSON.stringify({ result: answerAggregate(params[0].data, (data) => chainState[data] ?? getHead()) }), node));
}

function answerProvider({ method, params }: { method: string; params: [{ data: Hex }, string?] }): Promise<unknown> {
  node.providerMethods.push(method);
  const receipt = { blockNumber: numberToHex(getHead()), gasUsed: '0x1', status: '0x1', logs: [] };
  if (method === 'eth_getTransactionReceipt' || method === 'eth_getTransactionByHash' || method === 'eth_sendRawTransactionSync') return Promise.resolve(receipt);
  if (method === 'wallet_getCallsStatus') return Promise.resolve({ status: 200, receipts: [receipt] });
  if (method === 'eth_blockNumber') return Promise.resolve(numberToHex(getHead()));
  if (method === 'eth_getBlockByNumber') return Promise.resolve({ number: numberToHex(getHead()), transactions: [] });
  if (method === 'eth_getLogs' || method === 'eth_getFilterLogs') return Promise.resolve([{ ...receipt, topics: [], data: '0x' }]);
  if (method === 'eth_newFilter') return Promise.reject(new Error('filters are not supported'));
  const isAggregate = method === 'eth_call' && params[0].data.startsWith('0x82ad56cb');
  const value = Number(params[1]) >= 100 && Number(params[1]) <= getHead() ? Number(params[1]) : PROVIDER_VALUE;
  return Promise.resolve(isAggregate ? answerAggregate(params[0].data, () => value) : toWord(value));
}

/** wagmi's default, with which plain viem sends a call through Multicall3 as a feed does. */
const batch = { multicall: true };
type TestClient = PublicClient<CustomTransport, typeof mainnet>;
/** Each test has its own, because viem keeps a batch whose fake timer never fires. */
let providerClient: TestClient;

/** For a test that moves `node.startTime`. After a block that precedes its slot, only the declared lag keeps the feed live. */
const EARLY_BLOCKS = { timing: { mode: 'declared', periodMs: BLOCK_TIME_MS, jitterMs: 4000, maxLagMs: 0 } } as const;

function openReads(options: Partial<SharedReadsOptions> = {}): { client: TestClient; reads: SharedReads; mesh: Mesh } {
  const mesh = options.mesh ?? openMesh({ mode: 'direct' });
  const lists = { contracts: [TOKEN], addresses: [`0x${'BB'.repeat(20)}`], functionsWithPublicArguments: ['getPool', 'getShare'] };
  const reads = createSharedReads({ mesh, chain: mainnet, url: 'https://rpc.test', trust: 'trustPeers', fetch: answerFeed, ...lists, ...options });
  return { client: reads.extend(providerClient), reads, mesh };
}

/** Advances the clocks, and returns the promise's value or its error. */
async function settle<T>(promise: Promise<T>, durationMs = 100): Promise<T | BaseError | 'pending'> {
  const outcome = promise.catch((error: unknown) => error as BaseError);
  await advance(durationMs);
  // viem sends a batch from a timer.
  await advance(0);
  return Promise.race([outcome, new Promise<'pending'>((resolve) => setImmediate(() => resolve('pending')))]);
}

const findStaleError = (error: unknown): unknown => (error instanceof BaseError ? error.walk((cause) => cause instanceof StaleReadError) : undefined);
const encodeResults = (blockNumber: number, count: number): object => ({ blockNumber, timestamp: 1, results: Array(count).fill({ isSuccess: true, data: toWord(blockNumber) }) });

beforeEach(() => {
  providerClient = createPublicClient({ chain: mainnet, cacheTime: 0, batch, transport: custom({ request: answerProvider }) });
  Object.assign(node, { startTime: Math.floor(Date.now() / 1000) * 1000, status: 200, feedRequests: [], providerMethods: [] });
});
afterEach(cleanup);

test.for<[string, boolean, (client: TestClient) => Promise<unknown>]>([
  ['the block number', true, (client) => client.getBlockNumber()],
  ['a function without arguments', true, (client) => client.readContract(supply)],
  ['a listed address as an argument', true, (client) => client.readContract({ ...token, functionName: 'balanceOf', args: [TREASURY] })],
  ['a public argument', true, (client) => client.readContract({ ...token, functionName: 'getPool', args: [1n] })],
  ['a tuple with a listed address', true, (client) => client.readContract({ ...token, functionName: 'getShare', args: [{ owner: TOKEN, index: 1n }] })],
  ['the balance of the wallet', false, (client) => client.getBalance({ address: WALLET })],
  ['the wallet as an argument', false, (client) => client.readContract({ ...token, functionName: 'balanceOf', args: [WALLET] })],
  ['the wallet in an array', false, (client) => client.readContract({ ...token, functionName: 'sumOf', args: [[TREASURY, WALLET]] })],
  ['the wallet in a tuple', false, (client) => client.readContract({ ...token, functionName: 'getShare', args: [{ owner: WALLET, index: 1n }] })],
  ['an argument that is not declared public', false, (client) => client.readContract({ ...token, functionName: 'getQuote', args: [1n] })],
  ['a contract that is listed only as an address', false, (client) => client.readContract({ ...supply, address: TREASURY })],
  ['a function that writes', false, (client) => client.readContract({ ...token, functionName: 'harvest' as never })],
  ['a read with an account', false, (client) => client.readContract({ ...supply, account: WALLET })],
  ['a read of an earlier block', false, (client) => client.readContract({ ...supply, blockNumber: 1n })],
  ['a pending balance', false, (client) => client.getBalance({ address: TREASURY, blockTag: 'pending' })],
  ['a multicall of an earlier block', false, async (client) => (await client.multicall({ contracts: [supply], blockNumber: 20_000_000n }))[0].result],
  ['a simulation', false, async (client) => (await client.simulateContract({ ...token, functionName: 'harvest' })).result],
])('%s has isShared %s', async ([, isShared, read]) => {
  expect(await settle(read(openReads().client))).toBe(isShared ? 100n : PROVIDER_VALUE);
  expect([node.feedRequests.length, node.providerMethods.length]).toEqual(isShared ? [1, 0] : [0, 1]);
});

test.for<[string, string[], object, (client: TestClient) => Promise<unknown>]>([
  ['a call through the same Multicall3', [], { batch }, (client) => client.readContract(supply)],
  ['a multicall of a client without batches', [], {}, async (client) => (await client.multicall({ contracts: [supply] }))[0].result],
  ['a caller-independent call without Multicall3', [], {}, (client) => client.readContract(supply)],
  ['a caller-independent multicall through another contract', [], {}, async (client) => (await client.multicall({ contracts: [supply], multicallAddress: TREASURY }))[0].result],
  ['a balance', ['eth_getBalance'], {}, (client) => client.getBalance({ address: TREASURY })],
])("%s is shared after the provider's answers to %j", async ([name, expectedMethods, options, read]) => {
  const client = openReads(name.includes('caller-independent') ? { contracts: [], callerIndependentContracts: [TOKEN] } : {}).reads.extend(createPublicClient({ chain: mainnet, transport: custom({ request: answerProvider }), ...options }));
  for (let index = 0n; index < 3n; index++) {
    expect(await settle(read(client))).toBe(100n + index);
    await advance(BLOCK_TIME_MS + 4000 * Number(index === 0n));
  }
  expect(node.providerMethods).toEqual(expectedMethods);
});

test.for<[string, object, (client: TestClient) => Promise<unknown>]>([
  ['a default client', {}, (client) => client.readContract(supply)],
  ['a client that has turned batching off', { batch: { multicall: false } }, (client) => client.readContract(supply)],
  ['a chain without Multicall3', { batch, chain: { ...mainnet, contracts: {} } }, (client) => client.readContract(supply)],
  ['a multicall through another contract', { batch }, async (client) => (await client.multicall({ contracts: [supply], multicallAddress: TREASURY }))[0].result],
])('%s has another caller than a feed, so it shares no undeclared contract and gets one warning', async ([, options, read]) => {
  const onWarning = vi.fn();
  const client = openReads({ onWarning }).reads.extend(createPublicClient({ chain: mainnet, transport: custom({ request: answerProvider }), ...options }));
  expect([await settle(read(client)), await settle(read(client)), node.feedRequests]).toEqual([PROVIDER_VALUE, PROVIDER_VALUE, []]);
  expect(onWarning).toHaveBeenCalledExactlyOnceWith({ address: TOKEN, message: expect.stringContaining('callerIndependentContracts') });
});

test("a balance whose comparison fails is the provider's, and is compared again after 30 s", async () => {
  let lacksBlock = true;
  const request = (call: Parameters<typeof answerProvider>[0]): Promise<unknown> => (lacksBlock && call.params[1] !== 'latest' ? Promise.reject(new Error('header not found')) : answerProvider(call));
  const client = openReads().reads.extend(createPublicClient({ chain: mainnet, transport: custom({ request }, { retryCount: 0 }) }));
  expect(await settle(client.getBalance({ address: TREASURY }))).toBe(PROVIDER_VALUE);
  lacksBlock = false;
  expect(await settle(client.getBalance({ address: TREASURY }), 31_000)).toBe(PROVIDER_VALUE);
  expect(await settle(client.getBalance({ address: TREASURY }))).toBe(102n);
});

test('a multicall keeps its order, and a revert fails only its own item', async () => {
  const { client } = openReads();
  const contracts = [supply, { ...token, functionName: 'getPrice' }, decimals] as const;
  expect(await settle(client.multicall({ contracts }))).toMatchObject([
    { status: 'success', result: 100n },
    { status: 'failure', error: { cause: { name: 'ContractFunctionRevertedError', data: { errorName: 'NoPrice' } } } },
    { status: 'success', result: 100n },
  ]);
  expect(await settle(client.multicall({ contracts: [supply, decimals], allowFailure: false }))).toEqual([100n, 100n]);
  expect(await settle(client.multicall({ contracts, allowFailure: false }))).toMatchObject({ name: 'ContractFunctionExecutionError' });
  expect(node.providerMethods).toEqual([]);
});

test.for([
  ["the wallet's read", { ...token, functionName: 'balanceOf', args: [WALLET] }],
  ['a call that continues off chain', { ...token, functionName: 'getRemote' }],
] as const)('a multicall with %s comes from one request of the provider, and so from one block', async ([, other]) => {
  const results = await settle(openReads().client.multicall({ contracts: [supply, other] }));
  expect([(results as unknown[])[0], node.providerMethods]).toEqual([{ status: 'success', result: PROVIDER_VALUE }, ['eth_call']]);
  expect(node.feedRequests.join()).not.toContain(WALLET.slice(2));
});

test('a call that continues off chain goes to the provider', async () => {
  await settle(openReads().client.readContract({ ...token, functionName: 'getRemote' }));
  expect([node.feedRequests.length, node.providerMethods]).toEqual([1, ['eth_call']]);
});

test('the order of the reads does not change the feed, and 300 reads make two feeds', async () => {
  const indexes = Array.from({ length: 300 }, (_, index) => BigInt(index));
  for (const order of [indexes, indexes.toReversed()]) {
    const { client } = openReads();
    const values = await settle(Promise.all(order.map((index) => client.readContract({ ...token, functionName: 'getPool', args: [index] }))));
    expect(values).toEqual(indexes.map(() => 100n));
  }
  expect([node.feedRequests.length, new Set(node.feedRequests).size]).toEqual([4, 2]);
});

test('a stale value fails its reads and sets the mark, while the wallet is read as before', async () => {
  const { client, reads } = openReads();
  const { result: mark } = renderHook(() => useReadStatus(reads));
  const onError = vi.fn();
  expect(mark.current).toEqual({ status: 'idle' });
  client.watchBlockNumber({ onBlockNumber: () => undefined, onError });
  await act(() => settle(client.readContract(supply)));
  expect(mark.current).toEqual({ status: 'live' });

  node.status = 503;
  await act(() => advance(18_000));
  expect(mark.current).toEqual({ status: 'stale', staleReason: 'provider_failed' });
  expect(onError).toHaveBeenCalledExactlyOnceWith(expect.any(StaleReadError));
  expect(await settle(client.getBalance({ address: WALLET }))).toBe(PROVIDER_VALUE);
  const attempts = [client.readContract(supply), client.getBlockNumber(), client.multicall({ contracts: [supply], allowFailure: false })];
  const errors = await act(() => settle(Promise.all(attempts.map((attempt) => attempt.catch(findStaleError))), READ_TIMEOUT_MS));
  expect(errors).toMatchObject(Array(3).fill({ name: 'StaleReadError', staleReason: 'provider_failed' }));
  expect(node.providerMethods).toEqual(['eth_call']);

  node.status = 200;
  await act(() => advance(60_000));
  expect(mark.current).toEqual({ status: 'live' });
  expect(await settle(client.readContract(supply))).toBeGreaterThanOrEqual(getHead() - 1n);
});

test('a read waits for the next block if the lease of the last one has ended', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(8, encodeResults(8, 1), { leaseMs: 0 });
  const read = client.readContract(supply);
  expect(await settle(read, BLOCK_TIME_MS + 2000)).toBe('pending');
  await getWorker().display(9, encodeResults(9, 1));
  expect(await settle(read)).toBe(9n);
});

test('a value from storage does not answer a read', async () => {
  const first = openReads();
  await settle(first.client.readContract(supply));
  first.mesh.close();
  node.status = 503;
  expect(findStaleError(await settle(openReads().client.readContract(supply), READ_TIMEOUT_MS))).toBeInstanceOf(StaleReadError);
});

test('a rejected request and a closed mesh fail a read at once, with the cause', async () => {
  node.status = 401;
  const { client, reads, mesh } = openReads();
  expect(await settle(client.getBalance({ address: TREASURY }))).toMatchObject({ name: 'StaleReadError', cause: { message: 'provider returned HTTP 401' } });
  expect(reads.getStatus().status).toBe('error');
  mesh.close();
  expect(await settle(client.getBalance({ address: TOKEN }))).toMatchObject({ cause: { message: 'the mesh is closed' } });
});

test('a new read does not delay the others, and is not answered from an earlier block than they are', async () => {
  const { client, reads } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(8, encodeResults(8, 1));
  const newRead = client.readContract(decimals);
  expect(await settle(client.readContract(supply))).toBe(8n);
  await getWorker().display(7, encodeResults(7, 2));
  expect(await settle(newRead)).toBe('pending');
  expect(reads.getStatus().status).toBe('live');
  await getWorker().display(8, encodeResults(8, 2));
  expect(await settle(newRead, 1000)).toBe(8n);
  expect(getWorker().findMessages('unsubscribe')).toHaveLength(1);
});

test.for([null, encodeResults(8, 2), encodeResults(9, 1)])('content of another shape or block than its feed answers no read: %#', async (content) => {
  const read = openReads({ mesh: openMesh() }).client.readContract(supply);
  await settle(read);
  await getWorker().display(8, content);
  expect(findStaleError(await settle(read, READ_TIMEOUT_MS))).toBeInstanceOf(StaleReadError);
});

test('a watcher gets each block, also a lower one in a new epoch, and none after it stops', async () => {
  const onBlockNumber = vi.fn();
  const unwatch = openReads({ mesh: openMesh() }).client.watchBlockNumber({ onBlockNumber });
  await advance(100);
  await getWorker().display(8, encodeResults(8, 0));
  await getWorker().display(9000, encodeResults(9000, 0));
  await getWorker().display(9, encodeResults(9, 0), { epoch: 1 });
  unwatch();
  await getWorker().display(10, encodeResults(10, 0), { epoch: 1 });
  expect(onBlockNumber.mock.calls).toEqual([[8n, undefined], [9000n, 8n], [9n, 9000n]]);
});

test('after a receipt, reads go to the provider until the feed has its block', async () => {
  const { client } = openReads(EARLY_BLOCKS);
  await settle(client.readContract(supply));
  node.startTime -= BLOCK_TIME_MS;
  expect(await settle(client.waitForTransactionReceipt({ hash: toWord(1) }))).toMatchObject({ blockNumber: 101n });
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
  await advance(4000);
  expect(await settle(client.readContract(supply))).toBe(101n);
});

test('an unused read leaves the feed, and an unused feed stops polling', async () => {
  const { client, reads } = openReads();
  const unwatch = client.watchBlockNumber({ onBlockNumber: () => void client.readContract(supply) });
  await settle(client.readContract(decimals));
  await advance(5 * BLOCK_TIME_MS);
  expect(node.feedRequests.at(-1)).toContain(encodeFunctionData(supply).slice(2));
  expect(node.feedRequests.at(-1)).not.toContain(encodeFunctionData(decimals).slice(2));
  unwatch();
  await advance(31_000);
  node.feedRequests = [];
  await advance(10_000);
  expect([reads.getStatus().status, node.feedRequests]).toEqual(['idle', []]);
});

test('a client is extended once, and not for another chain or on a server', () => {
  const { client, reads } = openReads();
  const [otherChainClient, serverClient] = [optimism, mainnet].map((chain) => createPublicClient({ chain, transport: custom({ request: answerProvider }) }));
  expect(reads.extend(providerClient)).toBe(client);
  expect(reads.extend(otherChainClient as TestClient)).toBe(otherChainClient);
  const { document } = globalThis;
  vi.stubGlobal('document', undefined);
  const extended = reads.extend(serverClient as TestClient);
  vi.stubGlobal('document', document);
  expect(extended).toBe(serverClient);
});

test.for<[object, string]>([
  [{ contracts: [token] }, 'contracts[0] is {"address"'],
  [{ addresses: TREASURY }, 'expected an array of addresses'],
  [{ contract: [TOKEN] }, 'unknown key "contract"'],
  [{ trust: undefined }, 'trust is missing'],
  [{ chain: 1 }, 'chain is missing or invalid'],
  [{ chain: { id: 5 } }, 'blockTimeMs is missing'],
  [{ blockTag: 'safe' }, 'unknown key "blockTag"'],
])('createSharedReads refuses option set %#', ([change, message]) => {
  expect(() => openReads(change)).toThrow(message);
});

test('createSharedReads passes cacheBusting to its feeds', async () => {
  const mesh = openMesh({ mode: 'direct' });
  const subscribe = vi.spyOn(mesh, 'subscribe');
  expect(await settle(openReads({ mesh, cacheBusting: false }).client.readContract(supply))).toBe(getHead());
  expect(new Set(subscribe.mock.calls.map(([feed]) => getDefinition(feed).options.cacheBusting))).toEqual(new Set([false]));
});

test('callContract has the types of the ABI, and shares one subscription with other views of its call', async () => {
  const mesh = openMesh();
  const chain = ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'public', trust: 'trustPeers', fetch: answerFeed });
  const balance = { ...token, functionName: 'balanceOf', args: [TREASURY] } as const;
  const [typed, encoded] = [callContract(chain, balance), chain.call({ to: TOKEN, data: encodeFunctionData(balance) })];
  expectTypeOf(typed).toEqualTypeOf<Feed<ContractCallResult<bigint>>>();
  const mismatched = callContract(chain, { ...balance, abi: parseAbi(['function balanceOf(address) view returns (uint256, uint256)']) });
  const listener = vi.fn();
  for (const feed of [encoded, mismatched, typed]) mesh.subscribe<unknown>(feed, listener);
  await advance(100);
  await getWorker().display(100, { blockNumber: 100, timestamp: 1, result: toWord(100) });
  expect(getWorker().findMessages('subscribe')).toHaveLength(1);
  expect([mesh.getState(typed).data?.result, mesh.getState(encoded).data?.result]).toEqual([100n, toWord(100)]);
  expect(mesh.getState(mismatched)).toMatchObject({ status: 'error', error: expect.any(BaseError) });
  const liveState = mesh.getState(callContract(chain, balance));
  expect(listener.mock.lastCall?.[0]).toBe(liveState);
  await advance(5000);
  expect(mesh.getState(typed).status).toBe('stale');
  expect(mesh.getState(typed).data).toBe(liveState.data);
  expect(await settle(mesh.fetchDirect(typed))).toMatchObject({ data: { result: 100n } });
  // @ts-expect-error -- The argument is missing.
  expect(() => callContract(chain, { ...token, functionName: 'balanceOf' })).toThrow('mismatch');
  // @ts-expect-error -- The function is misspelled.
  expect(() => callContract(chain, { ...token, functionName: 'totalSuply' })).toThrow('not found on ABI');
});

test.for([[[]], [null]])('`components` of %j on a plain parameter does not make the wallet public', async ([components]) => {
  const { client } = openReads();
  const inputs = [{ name: 'owner', type: 'address', components }];
  const balanceOf = { address: TOKEN, functionName: 'balanceOf', abi: [{ type: 'function', name: 'balanceOf', stateMutability: 'view', inputs, outputs: [{ type: 'uint256' }] }] };
  expect(await settle(client.readContract({ ...balanceOf, args: [WALLET] }))).toBe(PROVIDER_VALUE);
  expect(await settle(client.readContract({ ...balanceOf, args: [TREASURY] }))).toBe(100n);
  expect(node.feedRequests.join()).not.toContain(WALLET.slice(2));
});

/** Has a private field and is frozen, as a wallet's provider may be. */
class WalletProvider {
  readonly #chainId: number;

  constructor(chainId: number) {
    this.#chainId = chainId;
    Object.freeze(this);
  }

  request(parameters: Parameters<typeof answerProvider>[0]): Promise<unknown> {
    if (parameters.method === 'eth_chainId') return Promise.resolve(numberToHex(this.#chainId));
    if (parameters.method === 'wallet_requestPermissions') return Promise.resolve([]);
    return parameters.method.endsWith('ccounts') ? Promise.resolve([WALLET]) : answerProvider(parameters);
  }

  on(): number {
    return this.#chainId;
  }

  removeListener(): void {}
}

function openWagmi(reads: SharedReads): ReturnType<typeof createConfig> {
  const transport = custom({ request: answerProvider }, { retryCount: 0 });
  const config = createConfig({ chains: [mainnet, optimism], transports: { [mainnet.id]: transport, [optimism.id]: transport }, storage: null, multiInjectedProviderDiscovery: false });
  reads.attach(config);
  return config;
}

async function connectWallet(config: ReturnType<typeof createConfig>, chainId: number): Promise<void> {
  const provider = new WalletProvider(chainId);
  await connect(config, { connector: injected({ target: { id: 'test', name: 'test', provider: provider as never } }) });
}

test.for<[string, (config: ReturnType<typeof createConfig>, reads: SharedReads) => Promise<unknown>]>([
  ['writeContractSync', async (config) => (await getWalletClient(config)).writeContractSync({ ...token, functionName: 'harvest' })],
  ['sendTransactionSync', async (config) => (await getWalletClient(config)).sendTransactionSync({ to: TOKEN })],
  ['waitForCallsStatus', (config) => waitForCallsStatus(config, { id: '0x01' })],
  ["wagmi's public client", (config) => (getPublicClient(config) as TestClient).sendRawTransactionSync({ serializedTransaction: '0x02' })],
  ['a request', (_, reads) => reads.extend(providerClient).request({ method: 'eth_getTransactionReceipt', params: [toWord(1)] })],
  ['an extended wallet client', (_, reads) => reads.extend(createWalletClient({ account: WALLET, chain: mainnet, transport: custom(new WalletProvider(1)) })).sendTransactionSync({ to: TOKEN })],
])('a read after a receipt from %s does not come from before it', async ([, getReceipt]) => {
  const { reads } = openReads(EARLY_BLOCKS);
  const config = openWagmi(reads);
  await connectWallet(config, mainnet.id);
  expect(await settle(readContract(config, supply))).toBe(100n);
  node.startTime -= BLOCK_TIME_MS;
  expect(await settle(getReceipt(config, reads))).toMatchObject({ status: expect.stringMatching(/success|0x1/) });
  expect(await settle(readContract(config, supply))).toBe(PROVIDER_VALUE);
  await advance(4000);
  expect(await settle(readContract(config, supply))).toBe(101n);
});

test("a call status with another chainId than its wallet's counts, as wagmi's mock connector gives one", async () => {
  const { client, reads } = openReads(EARLY_BLOCKS);
  const request = async (call: Parameters<typeof answerProvider>[0]): Promise<unknown> => ({ ...((await answerProvider(call)) as object), chainId: numberToHex(optimism.id) });
  const wallet = reads.extend(createWalletClient({ account: WALLET, chain: mainnet, transport: custom({ request }) }));
  expect(await settle(client.readContract(supply))).toBe(100n);
  node.startTime -= BLOCK_TIME_MS;
  expect(await settle(wallet.waitForCallsStatus({ id: '0x01' }))).toMatchObject({ status: 'success' });
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
});

test("a receipt of the wallet's other chain does not stop the sharing", async () => {
  const { client, reads } = openReads(EARLY_BLOCKS);
  const config = openWagmi(reads);
  await connectWallet(config, optimism.id);
  await settle(client.readContract(supply));
  node.startTime -= BLOCK_TIME_MS;
  expect(await settle((await getWalletClient(config)).sendTransactionSync({ to: TOKEN }))).toMatchObject({ blockNumber: 101n });
  expect(await settle(client.readContract(supply))).toBe(100n);
});

test('a multicall with a write goes to the provider whole', async () => {
  const results = await settle(openReads().client.multicall({ contracts: [{ ...token, functionName: 'harvest' as never }, supply], allowFailure: false }));
  expect([results, node.feedRequests]).toEqual([[PROVIDER_VALUE, PROVIDER_VALUE], []]);
});

test('the shared items of a multicall come from one block', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(8, encodeResults(8, 1));
  const read = client.multicall({ contracts: [supply, decimals], allowFailure: false });
  await advance(100);
  await getWorker().display(9, encodeResults(9, 2));
  expect(await settle(read)).toEqual([9n, 9n]);
});

test('after reads that went to the provider, no shared read comes from an earlier block', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(99, encodeResults(99, 1));
  await settle(client.getTransactionReceipt({ hash: toWord(1) }));
  node.startTime -= BLOCK_TIME_MS;
  expect(await settle(client.getBlockNumber())).toBe(101n);
  await getWorker().display(100, encodeResults(100, 1));
  const read = client.readContract(supply);
  expect(await settle(read)).toBe('pending');
  await getWorker().display(101, encodeResults(101, 1));
  expect(await settle(read)).toBe(101n);
});

test.for([
  ['a block watcher', 0],
  ['nothing', 0],
  ['a block watcher', 120_000],
] as const)('a new set of calls, kept by %s, does not take the reads back to a lagging node (the device is %d ms slow)', async ([keeper, clockLagMs]) => {
  setDeviceClockError(-clockLagMs);
  node.startTime -= clockLagMs;
  let lagBlockCount = 0;
  const fetch = (_url: unknown, init?: RequestInit): Promise<Response> => {
    const { params } = JSON.parse(init?.body as string) as { params: [{ data: Hex }] };
    const head = getHead() - BigInt(lagBlockCount);
    const chainState: Record<string, number> = { '0x0f28c97d': (node.startTime + clockLagMs + Number(head - 100n) * BLOCK_TIME_MS) / 1000, '0x3408e470': 1 };
    return Promise.resolve(Response.json({ result: answerAggregate(params[0].data, (data) => chainState[data] ?? head) }));
  };
  const { client, reads } = openReads({ fetch });
  const blockNumbers: bigint[] = [];
  if (keeper === 'a block watcher') client.watchBlockNumber({ onBlockNumber: (blockNumber) => blockNumbers.push(blockNumber), onError: () => undefined });
  const readSupply = async (): Promise<void> => {
    void client.readContract(supply).then((value) => blockNumbers.push(value), () => undefined);
    await advance(2000);
  };
  for (let index = 0; index < 14; index++) await readSupply();
  const highest = blockNumbers.at(-1);
  lagBlockCount = 3;
  for (let index = 0; index < 6; index++) await readSupply();
  void client.readContract(decimals).then((value) => blockNumbers.push(value), () => undefined);
  await advance(4000);
  expect(reads.getStatus().status).toBe('stale');
  for (let index = 0; index < 30; index++) await readSupply();
  expect(blockNumbers.at(-1), 'the node is still 36 s behind').toBe(highest);
  lagBlockCount = 0;
  for (let index = 0; index < 8; index++) await readSupply();
  expect(blockNumbers).toEqual(blockNumbers.toSorted((a, b) => Number(a - b)));
  expect(blockNumbers.at(-1)).toBeGreaterThan(highest ?? Infinity);
});

test.for([
  ['an earlier', 1, 'pending'],
  ['a later', 3, 7n],
] as const)('after a reload with another set of calls, a lower block with %s timestamp', async ([, timestamp, expected]) => {
  const first = openReads({ mesh: openMesh() });
  await settle(first.client.readContract(supply));
  await getWorker().display(100, { ...encodeResults(100, 1), timestamp: 2 });
  first.mesh.close();
  const { client } = openReads({ mesh: openMesh() });
  const read = client.readContract(decimals);
  await advance(100);
  await getWorker().display(7, { ...encodeResults(7, 1), timestamp });
  expect(await settle(read)).toBe(expected);
  await getWorker().display(100, { ...encodeResults(100, 1), timestamp: 4 });
  expect(await settle(client.readContract(decimals))).toBe(100n);
});

test.for([
  ['its present', 0, 'pending'],
  ['its future', 120, 7n],
] as const)('a block floor that 0.3.0 stored with a timestamp of %s decides on a lower block', async ([, leadSeconds, expected]) => {
  const { client } = openReads({ mesh: openMesh() });
  const feedId = ethereum({ url: 'https://rpc.test', chainId: 1, scope: 'public', trust: 'trustPeers' }).calls([]).id;
  localStorage.setItem(getFloorKey(`block ${feedId}`), `${Date.now()} 100 ${Math.floor(Date.now() / 1000) + leadSeconds} 0 abcdef`);
  const read = client.readContract(supply);
  await advance(100);
  await getWorker().display(7, encodeResults(7, 1));
  expect(await settle(read)).toBe(expected);
});

test('a tab whose feed was not live takes the block floor that another page has raised meanwhile', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  const worker = getWorker();
  await worker.display(100, encodeResults(100, 1));
  await advance(6000);
  await settle(openReads({ mesh: openMesh() }).client.readContract(decimals));
  await getWorker().display(120, { ...encodeResults(120, 1), timestamp: 3 });
  await worker.display(101, { ...encodeResults(101, 1), timestamp: 2 });
  expect(await settle(client.readContract(supply))).toBe('pending');
});

test('a block watcher reports no lower number than getBlockNumber has returned after a receipt', async () => {
  const { client } = openReads(EARLY_BLOCKS);
  await settle(client.getBlockNumber());
  node.startTime -= BLOCK_TIME_MS;
  await settle(client.waitForTransactionReceipt({ hash: toWord(1) }));
  expect(await settle(client.getBlockNumber())).toBe(101n);
  const [onBlockNumber, onError] = [vi.fn(), vi.fn()];
  client.watchBlockNumber({ onBlockNumber, onError });
  await advance(4000);
  expect([onBlockNumber.mock.calls, onError.mock.calls]).toEqual([[[101n, undefined]], []]);
});

test.for<[string, bigint, (client: TestClient) => Promise<unknown>]>([
  ['watchEvent', 102n, (client) => new Promise((onLogs) => client.watchEvent({ onLogs, pollingInterval: 20 }))],
  ['watchBlocks', 101n, (client) => new Promise((onBlock) => client.watchBlocks({ onBlock, emitOnBegin: true }))],
  ['getLogs', 101n, (client) => client.getLogs()],
  ['getFilterLogs', 101n, (client) => client.getFilterLogs({ filter: { id: '0x1', type: 'event', request: client.request } as never })],
  ['emitMissed', 101n, (client) => new Promise((onBlockNumber) => client.watchBlockNumber({ onBlockNumber, emitMissed: true, emitOnBegin: true }))],
  ['getBlock', 101n, (client) => client.getBlock()],
  ['getTransactionConfirmations', 101n, (client) => client.getTransactionConfirmations({ hash: toWord(1) })],
  ['getTransaction', 101n, (client) => client.getTransaction({ hash: toWord(1) })],
  ['an action of viem/actions', 101n, (client) => getLogs(client)],
  ['a request for the block number', 101n, (client) => client.request({ method: 'eth_blockNumber' })],
  ['a request for the pending block', 100n, (client) => getBlock(client, { blockTag: 'pending' })],
  ['a pending block', 100n, (client) => client.getBlock({ blockTag: 'pending' })],
])('after %s, a shared read waits for block %d', async ([name, expected, observeChain]) => {
  const { client } = openReads(EARLY_BLOCKS);
  await settle(client.readContract(supply));
  node.startTime -= BLOCK_TIME_MS;
  const read = observeChain(client).then(() => client.readContract(supply));
  await advance(name === 'watchEvent' ? 5000 : 100);
  if (name === 'watchEvent') node.startTime -= BLOCK_TIME_MS;
  expect(await settle(read, 8000)).toBe(expected);
  expect(node.providerMethods).not.toContain('eth_call');
});

/** Returns the outcome of a refetch for each of 4 blocks, within 100 ms. The feed stays 2 blocks behind the application's transport. */
async function refetchAheadOfFeed(action: 'getBlock' | 'getLogs'): Promise<unknown[]> {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(100, encodeResults(100, 1));
  node.startTime -= BLOCK_TIME_MS;
  const outcomes = [];
  for (let blockNumber = 101; blockNumber <= 104; blockNumber++) {
    node.startTime -= BLOCK_TIME_MS;
    await settle<unknown>(action === 'getBlock' ? client.getBlock() : client.getLogs());
    const read = client.readContract(supply);
    await advance(100);
    await getWorker().display(blockNumber, encodeResults(blockNumber, 1));
    outcomes.push(await settle(read));
  }
  return outcomes;
}

test.for(['getBlock', 'getLogs'] as const)('refetches after %s go to the provider while the feed stays behind', async (action) => {
  expect(await refetchAheadOfFeed(action)).toEqual(['pending', PROVIDER_VALUE, PROVIDER_VALUE, PROVIDER_VALUE]);
});

test('the refetch for the last of several blocks that the feed lacks has no earlier state', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(100, encodeResults(100, 1));
  for (let index = 0; index < 2; index++) {
    node.startTime -= BLOCK_TIME_MS;
    await settle(client.getBlock());
  }
  const read = client.readContract(supply);
  await getWorker().display(101, encodeResults(101, 1));
  expect(await settle(read)).toBe(PROVIDER_VALUE);
  await getWorker().display(102, encodeResults(102, 1));
  expect(await settle(client.readContract(supply))).toBe(102n);
});

test.for([0, 1, 2, 4])('a read that is refetched on each block of 1 s is never 2 s old, with a feed that is %d blocks behind', async (lagBlockCount) => {
  const { client, reads } = openReads({ mesh: openMesh(), blockTimeMs: 1000 });
  await settle(client.readContract(supply));
  await getWorker().display(100 - lagBlockCount, encodeResults(100 - lagBlockCount, 1));
  let shownBlockNumber = 100 - lagBlockCount;
  for (let blockNumber = 101; blockNumber <= 120; blockNumber++) {
    node.startTime = Date.now() - (blockNumber - 100) * BLOCK_TIME_MS;
    await settle(client.getBlock());
    void client.readContract(supply).then((value) => (shownBlockNumber = Math.max(shownBlockNumber, value === PROVIDER_VALUE ? blockNumber : Number(value))));
    await advance(400);
    if (blockNumber > 101) expect([reads.getStatus().status, blockNumber - shownBlockNumber <= 1], `block ${blockNumber}`).toEqual(['live', true]);
    const feedBlockNumber = blockNumber - lagBlockCount;
    await getWorker().display(feedBlockNumber, { ...encodeResults(feedBlockNumber, 1), timestamp: feedBlockNumber });
    await advance(500);
  }
  expect(node.providerMethods.includes('eth_call')).toBe(lagBlockCount > 0);
});

test.fails('wake-4: a refetch on a log every second costs no more requests than without fetchmesh', async () => {
  const { client } = openReads(EARLY_BLOCKS);
  await settle(client.readContract(supply));
  for (let index = 0; index < 20; index++) {
    node.startTime -= BLOCK_TIME_MS;
    await settle(client.getLogs());
    await settle(client.readContract(supply), 900);
  }
  expect(node.feedRequests.length + node.providerMethods.filter((method) => method !== 'eth_getLogs').length).toBeLessThanOrEqual(21);
});

test('reads do not wait for an observed block after the chain has gone back', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(100, encodeResults(100, 1));
  node.startTime -= BLOCK_TIME_MS;
  await settle(client.getBlock());
  const pendingRead = client.readContract(supply);
  await advance(6000);
  await getWorker().display(7, { ...encodeResults(7, 1), timestamp: 2 }, { epoch: 1 });
  expect([await settle(pendingRead), await settle(client.readContract(supply))]).toEqual([7n, 7n]);
});

test('a new set of calls follows a chain that has a lower block with a later timestamp', async () => {
  const { client } = openReads({ mesh: openMesh() });
  await settle(client.readContract(supply));
  await getWorker().display(100, encodeResults(100, 1));
  await advance(60_000);
  const read = client.readContract(decimals);
  await advance(100);
  await getWorker().display(7, { ...encodeResults(7, 1), timestamp: 2 });
  expect(await settle(read)).toBe(7n);
});

test.for(['reads', 'a block watcher'])('a call that fails its feed leaves the set, which is kept by %s', async (keeper) => {
  const oversizedData = encodeFunctionData(decimals).slice(2);
  const { client } = openReads({ fetch: (url, init) => ((init?.body as string).includes(oversizedData) ? Promise.resolve(new Response('', { status: 413 })) : answerFeed(url as string, init as RequestInit)) });
  if (keeper === 'a block watcher') client.watchBlockNumber({ onBlockNumber: () => undefined });
  expect(await settle(client.readContract(decimals))).toBe(PROVIDER_VALUE);
  for (let index = 0; index < 8; index++) await settle<unknown>(keeper === 'reads' ? client.readContract(supply) : Promise.resolve(), 5000);
  expect(await settle(client.readContract(supply))).toBe(getHead());
});

test.for([false, true])("an event watcher of wagmi's public client does not need the mesh, with isExtended %s", async (isExtended) => {
  const { reads } = openReads({ mesh: openMesh({ mode: 'off' }) });
  const client = getPublicClient(openWagmi(reads)) as TestClient;
  const onLogs = vi.fn();
  const unwatch = (isExtended ? reads.extend(client) : client).watchEvent({ onLogs, pollingInterval: 4000 });
  await advance(5 * BLOCK_TIME_MS);
  unwatch();
  expect(onLogs.mock.calls.length).toBeGreaterThanOrEqual(4);
});

test("a receipt at the feed's own height may be of a reorg, so reads wait for the next block", async () => {
  const { client } = openReads();
  await settle(client.readContract(supply));
  await settle(client.getTransactionReceipt({ hash: toWord(2) }));
  expect(await settle(client.readContract(supply)), "a lookup of anybody's receipt").toBe(100n);
  expect(await settle(client.waitForTransactionReceipt({ hash: toWord(1) }))).toMatchObject({ blockNumber: 100n });
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
  await advance(BLOCK_TIME_MS + 4000);
  expect(await settle(client.readContract(supply))).toBe(101n);
});

test.for<[string, number, (client: TestClient) => Promise<unknown>]>([
  ['getBlock', 0, (client) => client.getBlock()],
  ['getLogs', 1, (client) => client.getLogs()],
  ['getTransaction', 1, (client) => client.getTransaction({ hash: toWord(1) })],
  ['getTransactionReceipt', 1, (client) => client.getTransactionReceipt({ hash: toWord(1) })],
])("after %s has shown a block at the feed's height, with %d requests for its timestamp, no read is of a block that it has replaced", async ([, lookupCount, observeChain]) => {
  let timestamp = 1000;
  const request = async (call: Parameters<typeof answerProvider>[0]): Promise<unknown> => {
    const result = await answerProvider(call);
    return call.method === 'eth_getBlockByNumber' ? { ...(result as object), timestamp: numberToHex(timestamp) } : result;
  };
  const client = openReads({ mesh: openMesh() }).reads.extend(createPublicClient({ chain: mainnet, batch, transport: custom({ request }) }));
  await settle(client.readContract(supply));
  await getWorker().display(100, { ...encodeResults(100, 1), timestamp });
  await settle(observeChain(client));
  node.providerMethods = [];
  expect(await settle(Promise.all([client.readContract(supply), client.readContract(supply)]))).toEqual([100n, 100n]);
  expect(node.providerMethods).toEqual(Array(lookupCount).fill('eth_getBlockByNumber'));
  timestamp += 12;
  await settle(observeChain(client));
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
  [node.startTime, timestamp] = [node.startTime - BLOCK_TIME_MS, timestamp + 12];
  await getWorker().display(101, { ...encodeResults(101, 1), timestamp });
  expect(await settle(client.readContract(supply))).toBe(101n);
});

test.for<[string, object, (client: TestClient) => Promise<unknown>]>([
  ['a block with another hash', { hash: toWord(2) }, (client) => client.getBlock()],
  ['a log with another hash', { blockHash: toWord(2) }, (client) => client.getLogs()],
  ['a removed log', { removed: true }, (client) => client.getLogs()],
  ['a transaction with another hash', { blockHash: toWord(2) }, (client) => client.getTransaction({ hash: toWord(1) })],
  ['a receipt with another hash', { blockHash: toWord(2) }, (client) => client.getTransactionReceipt({ hash: toWord(1) })],
])('after %s at a seen height and timestamp, reads go to the provider until the feed advances', async ([, change, observeChain]) => {
  let fork = {};
  const request = async (call: Parameters<typeof answerProvider>[0]): Promise<unknown> => {
    const result = await answerProvider(call);
    const fields = call.method === 'eth_getBlockByNumber' ? { hash: toWord(1), timestamp: '0x1' } : { hash: toWord(7), blockHash: toWord(1) };
    const addFields = (item: unknown): unknown => (typeof item === 'object' ? { ...item, ...fields, ...fork } : item);
    return Array.isArray(result) ? result.map(addFields) : addFields(result);
  };
  const client = openReads({ mesh: openMesh() }).reads.extend(createPublicClient({ chain: mainnet, batch, transport: custom({ request }) }));
  await settle(client.readContract(supply));
  await getWorker().display(100, encodeResults(100, 1));
  await settle(client.getBlock());
  await settle(observeChain(client));
  expect(await settle(client.readContract(supply))).toBe(100n);
  fork = change;
  await settle(observeChain(client));
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
  await getWorker().display(101, encodeResults(101, 1));
  expect(await settle(client.readContract(supply))).toBe(101n);
});

test('confirmations do not need the mesh', async () => {
  const config = openWagmi(openReads({ mesh: openMesh({ mode: 'off' }) }).reads);
  expect(await settle(getTransactionConfirmations(config, { transactionReceipt: { blockNumber: 99n } as never }))).toBe(2n);
});

test('a shared call that fails with no data is repeated at the provider', async () => {
  const { client } = openReads({ mesh: openMesh() });
  const read = client.readContract(supply);
  await advance(100);
  await getWorker().display(8, { blockNumber: 8, timestamp: 1, results: [{ isSuccess: false, data: '0x' }] });
  expect(await settle(read)).toBe(PROVIDER_VALUE);
});

test('the results after a failure with no data may have lacked gas, and the failing call leaves the set', async () => {
  const { client } = openReads({ mesh: openMesh() });
  const reads = Promise.all([client.readContract(supply), client.readContract(decimals)]);
  await advance(100);
  await getWorker().display(8, { blockNumber: 8, timestamp: 1, results: [{ isSuccess: false, data: '0x' }, { isSuccess: true, data: toWord(8) }] });
  expect(await settle(reads)).toEqual([PROVIDER_VALUE, PROVIDER_VALUE]);
  await getWorker().display(99, encodeResults(99, 1));
  const read = client.readContract(decimals);
  expect(await settle(read), "the provider's value was of block 100").toBe('pending');
  await getWorker().display(100, encodeResults(100, 1));
  expect(await settle(read)).toBe(100n);
});

test.for([
  ['from the start', 0, { message: 'out of gas' }],
  ['later', 30_000, { message: 'out of gas' }],
  ['as a revert', 0, { code: 3, message: 'execution reverted' }],
] as const)("a read that uses up the feed's gas %s does not fail the others, which are shared again", async ([, delayMs, error]) => {
  const isInvalid = (body: string): boolean => Date.now() >= node.startTime + delayMs && body.includes(encodeFunctionData(decimals).slice(2));
  const fetch = (url: string, init: RequestInit): Promise<Response> => (isInvalid(init.body as string) ? Promise.resolve(Response.json({ error })) : answerFeed(url, init));
  const request = (call: Parameters<typeof answerProvider>[0]): Promise<unknown> => (isInvalid(JSON.stringify(call)) ? Promise.reject(new Error('invalid opcode')) : answerProvider(call));
  const client = openReads({ fetch, callerIndependentContracts: [TOKEN] }).reads.extend(createPublicClient({ chain: mainnet, transport: custom({ request }, { retryCount: 0 }) }));
  const values: unknown[] = [];
  for (let index = 0; index < 8; index++) {
    void client.readContract(decimals).catch(() => undefined);
    values.push(await settle(client.readContract(supply), BLOCK_TIME_MS));
  }
  expect(values.map((value) => typeof value)).toEqual(Array(8).fill('bigint'));
  expect(values.filter((value) => value === PROVIDER_VALUE)).toHaveLength(1);
  expect(await settle(client.readContract(decimals))).toMatchObject({ details: 'invalid opcode' });
});

test('reads that fit only by themselves go to the provider, and the block number stays shared', async () => {
  const isOversized = (body: string): boolean => [supply, decimals].every((read) => body.includes(encodeFunctionData(read).slice(2)));
  const { client } = openReads({ fetch: (url, init) => (isOversized(init.body as string) ? Promise.resolve(new Response('', { status: 413 })) : answerFeed(url, init)) });
  for (let index = 0; index < 4; index++) expect(await settle(Promise.all([client.readContract(supply), client.readContract(decimals)]), 2000)).toEqual([PROVIDER_VALUE, PROVIDER_VALUE]);
  expect(await settle(client.getBlockNumber())).toBe(100n);
});

test('the end of an outage sends no shared read to the provider, although the feed without calls recovers first', async () => {
  let isSetDown = false;
  const { client } = openReads({ fetch: (url, init) => (isSetDown && (init.body as string).includes('18160ddd') ? Promise.resolve(new Response('', { status: 503 })) : answerFeed(url, init)) });
  client.watchBlockNumber({ onBlockNumber: () => undefined, onError: () => undefined });
  for (let second = 0; second < 180; second += 5) {
    [node.status, isSetDown] = [second >= 10 && second < 50 ? 503 : 200, second >= 10 && second < 90];
    await settle(client.readContract(supply), 5000);
  }
  expect([await settle(client.readContract(supply)), node.providerMethods]).toEqual([expect.any(BigInt), []]);
});

test('outages that end before the feed without calls starts send no shared read to the provider', async () => {
  const { client } = openReads({ mesh: openMesh() });
  client.watchBlockNumber({ onBlockNumber: () => undefined, onError: () => undefined });
  const values = [client.readContract(supply)];
  await advance(100);
  const [worker, handle] = [getWorker(), getWorker().getHandle()];
  const displaySet = (blockNumber: number): Promise<void> => {
    vi.spyOn(worker, 'getHandle').mockReturnValueOnce(handle);
    return worker.display(blockNumber, encodeResults(blockNumber, 1));
  };
  await displaySet(8);
  for (const blockNumber of [10, 20]) {
    worker.send({ type: 'freshness', handle, status: 'provider_failed', leaseMs: 0, sentAtWallMs: Date.now() });
    await advance(100);
    values.push(client.readContract(supply));
    await worker.display(blockNumber, encodeResults(blockNumber, 0), { leaseMs: 15_000 });
    await advance(10_000);
    await displaySet(blockNumber + 1);
    await advance(2000);
  }
  expect([await settle(Promise.all(values)), node.providerMethods]).toEqual([[8n, 11n, 21n], []]);
});

test('a call that was excluded twice while its new feed was in a backoff is shared again within 20 s', async () => {
  const isSetDown = (body: string): boolean => Date.now() < node.startTime + 8000 && body.includes('18160ddd');
  const { client } = openReads({ fetch: (url, init) => (isSetDown(init.body as string) ? Promise.resolve(new Response('', { status: 413 })) : answerFeed(url, init)) });
  const values: unknown[] = [];
  for (let index = 0; index < 10; index++) values.push(await settle(client.readContract(supply), 2000));
  expect([values[0], values[1], values[9]]).toEqual([PROVIDER_VALUE, PROVIDER_VALUE, 101n]);
});

test("shared reads resume after a receipt although the application's transport fails", async () => {
  let isDown = false;
  const transport = custom({ request: (request: Parameters<typeof answerProvider>[0]) => (isDown ? Promise.reject(new Error('down')) : answerProvider(request)) }, { retryCount: 0 });
  const client = openReads().reads.extend(createPublicClient({ chain: mainnet, batch, transport }));
  await settle(client.getTransactionReceipt({ hash: toWord(1) }));
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
  isDown = true;
  client.watchBlockNumber({ onBlockNumber: () => undefined });
  await advance(100);
  expect(await settle(client.readContract(supply), READ_TIMEOUT_MS - 1000)).toBe(101n);
});

/** Returns a client whose provider has `chain.blocks`, the timestamps by height, and whose feed the test drives. Logs and receipts are in `chain.eventBlock`. */
function openForkingChain(chain: { blocks: Record<number, number>; eventBlock: number }): TestClient {
  const request = async (call: { method: string; params: [never] }): Promise<unknown> => {
    const result = await answerProvider(call);
    const head = Math.max(...Object.keys(chain.blocks).map(Number));
    if (call.method === 'eth_blockNumber') return numberToHex(head);
    if (call.method === 'eth_call') return result;
    const number = Number(call.params[0]) || head;
    if (call.method === 'eth_getBlockByNumber') return chain.blocks[number] ? { number: numberToHex(number), timestamp: numberToHex(chain.blocks[number]), transactions: [] } : null;
    const event = { ...(result as object[])[0], status: '0x1', blockNumber: numberToHex(chain.eventBlock) };
    return Array.isArray(result) ? [event] : event;
  };
  return openReads({ mesh: openMesh() }).reads.extend(createPublicClient({ chain: mainnet, batch, cacheTime: 0, transport: custom({ request }) }));
}

const displayBlock = (blockNumber: number, timestamp: number): Promise<void> => getWorker().display(blockNumber, { ...encodeResults(blockNumber, 1), timestamp });

test.for<[string, Record<number, number>, number, (client: TestClient) => Promise<unknown>]>([
  ['its own receipt, three blocks down', { 97: 990 }, 97, (client) => client.waitForTransactionReceipt({ hash: toWord(1) })],
  ["another's receipt, three blocks down", { 97: 1001 }, 97, (client) => client.getTransactionReceipt({ hash: toWord(1) })],
  ['a log of a fork with earlier timestamps', { 95: 939, 100: 999 }, 95, (client) => client.getLogs()],
  ['a replacement with an earlier timestamp', { 100: 999 }, 100, (client) => client.getBlock()],
])("after the application has seen %s, no read is of the feed's fork", async ([, blocks, eventBlock, observeChain]) => {
  const client = openForkingChain({ blocks, eventBlock });
  await settle(client.readContract(supply));
  await displayBlock(100, 1000);
  await settle(observeChain(client));
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
});

test('an orphan that the feed gets after the receipt of its replacement answers no read', async () => {
  const client = openForkingChain({ blocks: { 100: 1001 }, eventBlock: 100 });
  await settle(client.readContract(supply));
  await displayBlock(99, 988);
  await settle(client.waitForTransactionReceipt({ hash: toWord(1) }));
  await displayBlock(100, 1000);
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
});

test('an earlier log from a provider that lags does not stop the sharing', async () => {
  const client = openForkingChain({ blocks: { 99: 988 }, eventBlock: 50 });
  await settle(client.readContract(supply));
  await displayBlock(100, 1000);
  await settle(client.getLogs());
  expect(await settle(client.readContract(supply))).toBe(100n);
});

test.fails('sibling-timestamp: a seen replacement with the timestamp of the orphan sends reads to the provider', async () => {
  const client = openForkingChain({ blocks: { 100: 1000 }, eventBlock: 100 });
  await settle(client.readContract(supply));
  await displayBlock(100, 1000);
  await settle(client.getBlock());
  expect(await settle(client.readContract(supply))).toBe(PROVIDER_VALUE);
});

test('after a receipt and a reload, neither the block number nor a read goes back', async () => {
  const chain = { blocks: { 100: 1000, 101: 1012 }, eventBlock: 100 };
  const first = openForkingChain(chain);
  await settle(first.readContract(supply));
  await displayBlock(99, 988);
  await settle(first.waitForTransactionReceipt({ hash: toWord(1) }));
  expect(await settle(first.getBlockNumber())).toBe(101n);
  const second = openForkingChain(chain);
  const early = Promise.all([second.getBlockNumber(), second.readContract(supply)]);
  await advance(100);
  await displayBlock(99, 988);
  expect(await settle(early)).toEqual([101n, PROVIDER_VALUE]);
});

test("a watcher that starts after a receipt gets the receipt's block, and not the feed's earlier one", async () => {
  const client = openForkingChain({ blocks: { 102: 1024 }, eventBlock: 102 });
  await settle(client.readContract(supply));
  await displayBlock(100, 1000);
  await settle(client.waitForTransactionReceipt({ hash: toWord(1) }));
  const onBlockNumber = vi.fn();
  client.watchBlockNumber({ onBlockNumber });
  for (const blockNumber of [101, 102, 103]) await displayBlock(blockNumber, 12 * blockNumber);
  expect(onBlockNumber.mock.calls).toEqual([[102n, undefined], [103n, 102n]]);
});

test.for(['a new read', 'a read that waits for a seen block'])('the status is not live while %s is overdue or has failed', async (kind) => {
  const { client, reads } = openReads({ mesh: openMesh() });
  const { result: mark } = renderHook(() => useReadStatus(reads));
  await act(() => settle(client.readContract(supply)));
  await act(() => getWorker().display(99, encodeResults(99, 1), { leaseMs: 60_000 }));
  if (kind !== 'a new read') await settle(client.getBlockNumber().then(() => client.request({ method: 'eth_blockNumber' })));
  const read = client.readContract(kind === 'a new read' ? decimals : supply).catch(findStaleError);
  await act(() => advance(4500));
  expect(mark.current.status).toBe('live');
  await act(() => advance(1000));
  expect(mark.current.status).toBe('stale');
  expect([await act(() => settle(read, READ_TIMEOUT_MS - 5000)), mark.current.status]).toEqual([expect.any(StaleReadError), 'stale']);
  await act(() => getWorker().display(100, encodeResults(100, kind === 'a new read' ? 2 : 1)));
  expect(mark.current.status).toBe('live');
});

test.for(['writes what another reads', 'uses the gas that another needs'])('a read that %s does not change that one', async (effect) => {
  /** `isUsed` is set once `decimals` has run. A write ends with its frame, and a frame that has lacked gas has no output. */
  function runCalls(data: Hex, state: { isUsed: boolean }, isFrame: boolean): Hex {
    const [calls] = decodeFunctionData({ abi: multicall3Abi, data }).args as unknown as [{ callData: Hex }[]];
    if (isFrame && state.isUsed && effect.includes('gas')) return '0x';
    const result = calls.map(({ callData }) => {
      if (callData.startsWith('0x82ad56cb')) return { success: false, returnData: runCalls(callData, effect.includes('gas') ? state : { ...state }, true) };
      const values: Record<string, bigint | number> = { '0x0f28c97d': node.startTime / 1000, '0x3408e470': 1, [encodeFunctionData(balance)]: state.isUsed ? 0 : 42 };
      state.isUsed ||= callData === encodeFunctionData(decimals);
      return { success: true, returnData: toWord(values[callData] ?? getHead()) };
    });
    return encodeFunctionResult({ abi: multicall3Abi, functionName: 'aggregate3', result });
  }
  // A feed has its calls in the order of their data.
  const balance = { ...token, functionName: 'balanceOf', args: [TREASURY] } as const;
  const fetch = (_: string, init: RequestInit): Promise<Response> => Promise.resolve(Response.json({ result: runCalls((JSON.parse(init.body as string) as { params: [{ data: Hex }] }).params[0].data, { isUsed: false }, false) }));
  const { client } = openReads({ fetch });
  expect(await settle(Promise.all([client.readContract(decimals), client.readContract(balance)]))).toEqual([100n, effect.includes('gas') ? PROVIDER_VALUE : 42n]);
});

test('after a reload, reads do not wait for a seen block of a chain that has restarted', async () => {
  const chain = { blocks: { 100: 1000 } as Record<number, number>, eventBlock: 100 };
  const first = openForkingChain(chain);
  await settle(first.readContract(supply));
  await displayBlock(100, 1000);
  await settle(first.getBlock());
  chain.blocks = { 3: 1020 };
  const read = openForkingChain(chain).readContract(decimals);
  await advance(100);
  await displayBlock(3, 1020);
  expect(await settle(read)).toBe(3n);
});

test("a watcher does not get the block of a call status that names another chain than its wallet's", async () => {
  const { client, reads } = openReads();
  const status = { status: 200, chainId: numberToHex(optimism.id), receipts: [{ blockNumber: numberToHex(300_000_000), gasUsed: '0x1', status: '0x1', logs: [] }] };
  const wallet = reads.extend(createWalletClient({ account: WALLET, chain: mainnet, transport: custom({ request: () => Promise.resolve(status) }) }));
  const blockNumbers: bigint[] = [];
  client.watchBlockNumber({ onBlockNumber: (blockNumber) => blockNumbers.push(blockNumber) });
  await settle(wallet.getCallsStatus({ id: '0x01' }));
  await advance(BLOCK_TIME_MS + 4000);
  expect(blockNumbers).toEqual([100n, 101n]);
});
