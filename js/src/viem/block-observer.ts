import type { Client } from 'viem';
import type { BlockBarrier } from './block-barrier.ts';

const QUERY_NAMES = ['getBlock', 'getContractEvents', 'getFilterChanges', 'getFilterLogs', 'getLogs', 'getTransaction'] as const;
/** The callback that receives each watcher's results. */
const CALLBACK_NAMES = { watchBlocks: 'onBlock', watchContractEvent: 'onLogs', watchEvent: 'onLogs' } as const;
/** Matches the JSON-RPC methods behind those actions. */
const METHOD_PATTERN = /^eth_get(BlockBy|TransactionBy|Logs$|Filter)/;

type Action = (parameters?: Record<string, unknown>) => unknown;
type ObservedActions = Record<(typeof QUERY_NAMES)[number] | keyof typeof CALLBACK_NAMES, unknown>;

/** Returns the number of a block, that of a transaction, or the highest in a list of logs, or else -1. */
function findBlockNumber(result: unknown): number {
  if (Array.isArray(result)) return result.reduce((highest: number, item) => Math.max(highest, findBlockNumber(item)), -1);
  const { number, blockNumber = number, removed } = (result ?? {}) as { number?: unknown; blockNumber?: unknown; removed?: unknown };
  const found = Number(blockNumber ?? -1);
  return Number.isSafeInteger(found) && !removed ? found : -1;
}

/** `parameters` are those of an action, or one element of those of a JSON-RPC request. */
function isPending(parameters: unknown): boolean {
  const { blockTag, toBlock } = (parameters ?? {}) as Record<string, unknown>;
  return [parameters, blockTag, toBlock].includes('pending');
}

function observeResult<Result>(barrier: BlockBarrier, result: Result, parameters: unknown): Result {
  if (!isPending(parameters)) barrier.addObservedBlock(findBlockNumber(result));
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
    if (call.method === 'eth_blockNumber') barrier.addMinBlock(findBlockNumber({ number: result }));
    return METHOD_PATTERN.test(call.method) ? observeResult(barrier, result, call.params?.[0]) : result;
  }) as Client['request'];
}
