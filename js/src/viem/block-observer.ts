import type { Client } from 'viem';
import type { BlockBarrier } from './block-barrier.ts';
import type { SeenBlock } from './fork-check.ts';

const QUERY_NAMES = ['getBlock', 'getContractEvents', 'getFilterChanges', 'getFilterLogs', 'getLogs', 'getTransaction'] as const;
/** The callback that receives each watcher's results. */
const CALLBACK_NAMES = { watchBlocks: 'onBlock', watchContractEvent: 'onLogs', watchEvent: 'onLogs' } as const;
/** Matches the JSON-RPC methods behind those actions. */
const METHOD_PATTERN = /^eth_get(BlockBy|TransactionBy|Logs$|Filter)/;

const NO_BLOCK: SeenBlock = { blockNumber: -1, timestamp: undefined };

type Action = (parameters?: Record<string, unknown>) => unknown;
type ObservedActions = Record<(typeof QUERY_NAMES)[number] | keyof typeof CALLBACK_NAMES, unknown>;

/** Returns a block, that of a transaction, or the highest of a list of logs. Its number is -1 if there is none. */
export function findBlock(result: unknown): SeenBlock {
  if (Array.isArray(result)) return result.map(findBlock).reduce((highest, block) => (block.blockNumber > highest.blockNumber ? block : highest), NO_BLOCK);
  const { number, blockNumber = number, timestamp, blockTimestamp = timestamp, removed } = (result ?? {}) as Record<string, unknown>;
  const found = { blockNumber: Number(blockNumber ?? -1), timestamp: Number(blockTimestamp) || undefined };
  return Number.isSafeInteger(found.blockNumber) && found.blockNumber >= 0 && !removed ? found : NO_BLOCK;
}

/** Gives `barrier` the block hashes and the removed logs in a block, a transaction, a log, a receipt or a call status, or in a list of them. */
export function observeForks(barrier: BlockBarrier, result: unknown): void {
  if (typeof result !== 'object' || result === null) return;
  const { number, hash, blockNumber = number, blockHash = number === undefined ? undefined : hash, removed, receipt, receipts } = result as Record<string, unknown>;
  for (const item of Array.isArray(result) ? (result as unknown[]) : [receipt, receipts]) observeForks(barrier, item);
  const height = Number(blockNumber ?? NaN);
  if (!Number.isSafeInteger(height)) return;
  if (removed) barrier.addReplacedBlock(height);
  else if (typeof blockHash === 'string') barrier.addBlockHash(height, blockHash.toLowerCase());
}

/** `parameters` are those of an action, or one element of those of a JSON-RPC request. */
function isPending(parameters: unknown): boolean {
  const { blockTag, toBlock } = (parameters ?? {}) as Record<string, unknown>;
  return [parameters, blockTag, toBlock].includes('pending');
}

function observeResult<Result>(barrier: BlockBarrier, result: Result, parameters: unknown): Result {
  if (isPending(parameters)) return result;
  const { blockNumber, timestamp } = findBlock(result);
  observeForks(barrier, result);
  barrier.addObservedBlock(blockNumber, timestamp);
  return result;
}

/** Returns the actions of `provider` for blocks and logs. They give `barrier` each result's block first, because an application refetches its reads in response. */
export function observeBlocks<Actions extends ObservedActions>(provider: Actions, barrier: BlockBarrier): Partial<Actions> {
  const actions: Record<string, Action> = {};
  for (const name of QUERY_NAMES) actions[name] = async (parameters) => observeResult(barrier, await (provider[name] as Action)(parameters), parameters);
  for (const [name, callbackName] of Object.entries(CALLBACK_NAMES)) {
    actions[name] = (parameters) => {
      const callback = parameters?.[callbackName] as (...values: unknown[]) => unknown;
      const observedCallback = (result: unknown, ...others: unknown[]): unknown => callback(observeResult(barrier, result, parameters), ...others);
      return (provider[name as keyof typeof CALLBACK_NAMES] as Action)({ ...parameters, [callbackName]: observedCallback });
    };
  }
  return actions as Partial<Actions>;
}

/** Returns the `request` of `client` with the same effect, for the application's own requests and the actions that it imports from `viem/actions`. */
export function observeRequests(client: Client, barrier: BlockBarrier): Client['request'] {
  const request = client.request as (call: object, options: unknown) => Promise<unknown>;
  return (async (call: { method: string; params?: unknown[] }, options: unknown) => {
    const result = await request(call, options);
    if (call.method === 'eth_blockNumber') barrier.addMinBlock(findBlock({ number: result }).blockNumber);
    return METHOD_PATTERN.test(call.method) ? observeResult(barrier, result, call.params?.[0]) : result;
  }) as Client['request'];
}
