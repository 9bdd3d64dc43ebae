import type { EthereumCall } from '../sources/ethereum.ts';
import type { BlockBarrier } from './block-barrier.ts';
import { getCallKey, type CallAnswer, type CallSet } from './call-set.ts';
import type { Comparisons } from './comparisons.ts';
import type { BlockFetcher } from './fork-check.ts';

/** The selector of OffchainLookup (EIP-3668), a revert that asks the client to continue the call. */
const OFFCHAIN_LOOKUP_SELECTOR = '0x556f1830';
/** How often the items of a multicall are read to get them from one block, before they go to the provider. */
const MAX_ATTEMPT_COUNT = 3;

type CallResult = NonNullable<CallAnswer['result']>;
export type Outcome = PromiseSettledResult<unknown>;

/** One public call of an action. */
export interface SharedItem {
  call: EthereumCall;
  /** Returns the value, or throws as for a revert. */
  decode(result: CallResult): unknown;
  /** Returns the error of plain viem's action for one from the feed or from `decode`. */
  wrapError(error: unknown): unknown;
}

/** An action whose calls are all public. */
export interface SharedRead {
  items: SharedItem[];
  /** Names how plain viem sends the calls. It is undefined if the feed sends the same, so that its results and reverts are plain viem's. */
  route: string | undefined;
  /** Runs plain viem's action, and returns an outcome for each item. Only a balance is read at a `blockNumber`. */
  readFromProvider(blockNumber?: bigint): Promise<Outcome[]>;
}

export interface RouterContext {
  calls: CallSet;
  barrier: BlockBarrier;
  comparisons: Comparisons;
  timeoutMs: number;
}

/** Decides whether a feed or the provider answers the public reads of one client. Invariant: a feed's answer is plain viem's for its block. */
export class ReadRouter {
  private readonly context: RouterContext;
  private readonly fetchHead: () => Promise<bigint>;
  private readonly fetchBlock: BlockFetcher;

  constructor(context: RouterContext, fetchHead: () => Promise<bigint>, fetchBlock: BlockFetcher) {
    this.context = context;
    this.fetchHead = fetchHead;
    this.fetchBlock = fetchBlock;
  }

  async readBlockNumber(): Promise<bigint> {
    const { barrier } = this.context;
    if (!barrier.isBlocking()) return BigInt(((await this.readCall(undefined)) as CallAnswer).blockNumber);
    const head = await this.fetchHead();
    barrier.addMinBlock(Number(head));
    return head;
  }

  /** The outcomes are of one block, as plain viem's are, so a feed answers all items or none. */
  async read(read: SharedRead): Promise<Outcome[]> {
    const { calls, barrier, comparisons } = this.context;
    const { items, route } = read;
    const keys = items.map(({ call }) => `${route} ${getCallKey(call)}`);
    // A balance is the only item of its read.
    const isBalance = items.some(({ call }) => 'balanceOf' in call);
    const readUnshared = async (): Promise<Outcome[]> => {
      const outcomes = await read.readFromProvider();
      barrier.addUnsharedCalls(keys);
      for (const [index, { call }] of items.entries()) if (outcomes[index]?.status === 'fulfilled') calls.release(call);
      return outcomes;
    };

    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT && !barrier.isBlocking(); attempt++) {
      if (items.some(({ call }) => calls.isExcluded(call)) || keys.some((key) => comparisons.isUnshared(key))) return readUnshared();
      const settled = await Promise.allSettled(items.map(({ call }) => this.readCall(call)));
      const answers = settled.map((outcome) => (outcome.status === 'fulfilled' ? outcome.value : undefined));
      const outcomes = settled.map((outcome, index) => (outcome.status === 'rejected' ? outcome : decodeResult(items[index] as SharedItem, outcome.value?.result, route)));
      if (!outcomes.every((outcome) => outcome !== undefined)) return readUnshared();
      // A call that is new to the tab is answered later than the others.
      const blocks = new Set(answers.flatMap((answer) => (answer ? `${answer.blockNumber} ${answer.timestamp}` : [])));
      if (blocks.size > 1 || barrier.resumeSharedCalls(keys)) continue;
      const block = answers.find((answer) => answer !== undefined);
      const nextRoute = block && (await barrier.selectRoute(block, this.fetchBlock));
      if (nextRoute === 'provider') break;
      if (nextRoute === 'retry') continue;
      const [answer, key = '', data = ''] = [answers[0], keys[0], answers[0]?.result?.data];
      if (!answer || !isBalance || comparisons.covers(key, data)) return outcomes.map((outcome, index) => (outcome.status === 'rejected' ? { ...outcome, reason: items[index]?.wrapError(outcome.reason) } : outcome));
      const plainOutcomes = await read.readFromProvider(BigInt(answer.blockNumber));
      comparisons.add(key, data, compareOutcomes(outcomes[0], plainOutcomes[0]));
      return plainOutcomes.every(({ status }) => status === 'fulfilled') ? plainOutcomes : readUnshared();
    }
    return barrier.trackBypassedRead(read.readFromProvider());
  }

  private readCall(call: EthereumCall | undefined): Promise<CallAnswer | undefined> {
    const { calls, barrier, timeoutMs } = this.context;
    return barrier.runSharedRead(this.fetchHead, (minBlockNumber) => calls.read(call, timeoutMs, minBlockNumber));
  }
}

/** Returns undefined if only the provider can answer. A failure on another `route` than the feed's may depend on the caller. */
function decodeResult(item: SharedItem, result: CallResult | undefined, route: string | undefined): Outcome | undefined {
  if (!result || (!result.isSuccess && result.data.startsWith(OFFCHAIN_LOOKUP_SELECTOR))) return undefined;
  try {
    return { status: 'fulfilled', value: item.decode(result) };
  } catch (reason) {
    return route ? undefined : { status: 'rejected', reason };
  }
}

/** Returns undefined unless both have a balance. */
function compareOutcomes(shared: Outcome | undefined, plain: Outcome | undefined): boolean | undefined {
  return shared?.status === 'fulfilled' && plain?.status === 'fulfilled' ? shared.value === plain.value : undefined;
}
