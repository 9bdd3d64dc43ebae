import { callListener, toError } from '../errors.ts';
import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';
import { countDataBytes, MAX_CALL_DATA_BYTES } from '../sources/call-data.ts';
import type { Ethereum, EthereumCall, EthereumCallResults } from '../sources/ethereum.ts';
import type { Feed, FeedState, Mesh } from '../types.ts';
import { BlockFloor } from './block-floor.ts';
import { ExcludedCalls } from './excluded-calls.ts';
import type { ReadStatus } from './read-status.ts';
import { StaleReadError } from './stale-read-error.ts';

/** New calls are collected for this long, so that the hooks of one render join one feed. */
const REGROUP_DELAY_MS = 20;
/** A call leaves the set when it has not been read for this long and for `IDLE_BLOCK_COUNT` new blocks. */
const IDLE_TIMEOUT_MS = 30_000;
const IDLE_BLOCK_COUNT = 3;
/** A failing feed has no blocks to count, and one of its calls may be the cause. Such calls and idle ones are looked for at this interval. */
const FAILURE_CHECK_INTERVAL_MS = 1000;
/** An outage that ends before the control feed's first request leaves a feed in its backoff for up to this long. */
const SHORT_RECOVERY_MS = 14_000;
/** After an outage a feed can be in its backoff for this long, and so fail although another is live. */
const RECOVERY_MS = 90_000;
/** The key of the block number, which every feed has. */
const BLOCK_NUMBER_KEY = '';

export interface CallAnswer {
  blockNumber: number;
  timestamp: number;
  /** Undefined for a read of the block number, and for a call that may have lacked gas, which only the provider can answer. */
  result: EthereumCallResults['results'][number] | undefined;
}

interface Member {
  call: EthereumCall | undefined;
  readAt: number;
  /** `CallSet.blockCount` at `readAt`. */
  readAtBlockCount: number;
  /** The block that a feed must have for the call, or the status is not `live`. It is undefined until a read has been answered, has failed or is overdue. */
  requiredBlockNumber: number | undefined;
}

interface Group {
  feed: Feed<EthereumCallResults>;
  /** The index of each call's result, by the call's key. */
  indexes: Map<string, number>;
  unsubscribe?: () => void;
  /** Set if the mesh refused the subscription. */
  error?: Error;
  hasBeenLive?: boolean;
  /** The `performance.now()` of the first failure since the feed was last live. */
  failedAt?: number | undefined;
}

export function getCallKey(call: EthereumCall | undefined): string {
  if (!call) return BLOCK_NUMBER_KEY;
  return ('data' in call ? call.to + call.data : call.balanceOf).toLowerCase();
}

function hasKey({ indexes }: Group, key: string): boolean {
  return key === BLOCK_NUMBER_KEY || indexes.has(key);
}

function isFailing({ error, staleReason }: FeedState<unknown>): boolean {
  return error !== undefined || staleReason === 'provider_failed';
}

/** A call that fails with no data may have run out of gas, or have used that of the later ones. Returns its index, or else Infinity. */
function findEmptyFailure({ results }: EthereumCallResults): number {
  const index = results.findIndex((result) => !result?.isSuccess && result?.data === '0x');
  return index < 0 ? Infinity : index;
}

/**
 * The calls that a tab keeps reading on one chain. They form one feed, or as few as the limits of a feed allow, which depends
 * only on the set: a tab pays for at most that feed, and tabs that read the same calls share it. Invariant: an answer comes from
 * a live version, and from no earlier block than any that had been live when the read began, unless that has been withdrawn.
 */
export class CallSet {
  /** Called when the live block number has fallen, because the chain has withdrawn the higher one. */
  onWithdrawal: (() => void) | undefined;
  private readonly members = new Map<string, Member>();
  /** The feeds of `members`. */
  private currentGroups: Group[] = [];
  /** The feeds of earlier sets, which answer until `currentGroups` have caught up. */
  private previousGroups: Group[] = [];
  /** The feed without calls, while one with calls fails. If it is live, a call is the cause and not the node. */
  private controlGroup: Group | undefined;
  private controlFailedAt = -Infinity;
  private readonly floor: BlockFloor;
  private readonly excludedCalls = new ExcludedCalls();
  /** The pending reads and the block watchers. They keep the feeds subscribed. */
  private readonly readers = new Set<() => void>();
  private readonly statusListeners = new Set<() => void>();
  /** Set if a read has been answered since the set was empty. */
  private hasAnswered = false;
  private lastBlockNumber: number | undefined;
  /** Counts changes of the live block number. Unlike time it stops in an outage, when applications do not refetch. */
  private blockCount = 0;
  private status: ReadStatus = { status: 'idle' };
  private regroupTimer: ReturnType<typeof setTimeout> | undefined;
  private idleTimer: ReturnType<typeof setTimeout> | undefined;
  private failureTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly mesh: Mesh;
  private readonly source: Ethereum;
  /** The most calls of one feed. */
  private readonly maxCallCount: number;

  constructor(mesh: Mesh, source: Ethereum, maxCallCount: number) {
    this.mesh = mesh;
    this.source = source;
    this.maxCallCount = maxCallCount;
    this.floor = new BlockFloor(source.calls([]).id);
  }

  /** Calls `listener` when the status may have changed. Returns the function that unsubscribes. */
  subscribe(listener: () => void): () => void {
    const wrapper = (): void => listener();
    this.statusListeners.add(wrapper);
    return () => void this.statusListeners.delete(wrapper);
  }

  /** Reports whether the provider must answer `call`. */
  isExcluded(call: EthereumCall | undefined): boolean {
    return this.excludedCalls.has(getCallKey(call));
  }

  /** Takes in that the provider has answered `call` with a value. */
  release(call: EthereumCall): void {
    this.excludedCalls.release(getCallKey(call));
  }

  /**
   * Answers `call` or, without one, the block number, from `earliestBlockNumber` or later unless the chain goes back. Resolves with undefined if the call is
   * or becomes excluded. Rejects with a StaleReadError if a feed fails, or after `timeoutMs`.
   */
  read(call: EthereumCall | undefined, timeoutMs: number, earliestBlockNumber: number): Promise<CallAnswer | undefined> {
    const key = getCallKey(call);
    const initialBlockNumber = this.getBlockNumber() ?? this.floor.getBlockNumber();
    const { withdrawalCount } = this.floor;
    const getMinBlockNumber = (): number => Math.max(Math.min(initialBlockNumber, this.getBlockNumber() ?? Infinity), withdrawalCount === this.floor.withdrawalCount ? earliestBlockNumber : 0);
    return new Promise((resolve, reject) => {
      const trySettle = (isTimedOut: boolean): void => {
        const isExcluded = this.isExcluded(call);
        const answer = isExcluded ? undefined : this.answer(call, getMinBlockNumber());
        const state = this.getCurrentState(key);
        if (!isExcluded && !answer && !isTimedOut && (!state.error || this.regroupTimer !== undefined || this.isControlPending())) return;
        clearTimeout(timer);
        clearTimeout(overdueTimer);
        removeReader();
        if (answer || isExcluded) return resolve(answer);
        this.requireAnswer(key, getMinBlockNumber());
        reject(new StaleReadError(state));
      };
      const timer = setTimeout(() => trySettle(true), timeoutMs);
      const overdueTimer = setTimeout(() => this.requireAnswer(key, getMinBlockNumber()), FRESHNESS_BOUND_MS);
      const removeReader = this.addReader(() => trySettle(false));
      trySettle(false);
    });
  }

  /**
   * Calls `onBlockNumber` with each new live block number, and `onError` each time that the number stops being live.
   * A lower number is reported too: it begins a new epoch, in which the application must refetch.
   * `getMinBlockNumber` replaces a lower number: leaving that out would silence the watcher while the provider stays ahead.
   */
  watchBlockNumber(onBlockNumber: (blockNumber: bigint, previous: bigint | undefined) => void, onError: (error: Error) => void, getMinBlockNumber: () => number): () => void {
    let reported: bigint | undefined;
    let hasFailed = false;
    const check = (): void => {
      if (!this.readers.has(check)) return;
      const answer = this.answer(undefined, 0);
      const state = this.getCurrentState(BLOCK_NUMBER_KEY);
      const wasFailing = hasFailed;
      hasFailed = !answer && (reported !== undefined || state.error !== undefined);
      if (hasFailed && !wasFailing) onError(new StaleReadError(state));
      if (!answer) return;
      const previous = reported;
      reported = BigInt(Math.max(answer.blockNumber, getMinBlockNumber()));
      if (reported !== previous) onBlockNumber(reported, previous);
    };
    queueMicrotask(check);
    return this.addReader(check);
  }

  /** Returns the highest live block number. */
  getBlockNumber(): number | undefined {
    return this.findAnswer(BLOCK_NUMBER_KEY)?.blockNumber;
  }

  /** Reads the clocks, as `Mesh.getState` does. */
  getStatus(): ReadStatus {
    const next = this.computeStatus();
    const { status } = this;
    if (next.status !== status.status || next.staleReason !== status.staleReason || next.error !== status.error) this.status = next;
    return this.status;
  }

  private computeStatus(): ReadStatus {
    if (this.members.size === 0) return { status: 'idle' };
    const required = [...this.members].filter(([, { requiredBlockNumber }]) => requiredBlockNumber !== undefined);
    const [staleKey] = required.find(([key, { requiredBlockNumber = 0 }]) => (this.findAnswer(key)?.blockNumber ?? -1) < requiredBlockNumber) ?? [];
    if (required.length > 0 && staleKey === undefined) return { status: 'live' };
    const { staleReason, error } = this.getCurrentState(staleKey ?? BLOCK_NUMBER_KEY);
    if (error) return { status: 'error', error };
    return staleKey === undefined || !this.hasAnswered ? { status: 'loading', staleReason } : { status: 'stale', staleReason: staleReason ?? 'unconfirmed' };
  }

  /** Takes in that a read of `key` has failed or is overdue, so that its caller shows an earlier value. */
  private requireAnswer(key: string, minBlockNumber: number): void {
    const member = this.members.get(key);
    if (member) member.requiredBlockNumber = Math.max(minBlockNumber, member.requiredBlockNumber ?? 0);
    this.notifyStatusListeners();
  }

  private notifyStatusListeners(): void {
    for (const listener of [...this.statusListeners]) callListener(listener, undefined);
  }

  /** Calls `reader` after each change of a feed. Returns the function that removes it. The set is emptied IDLE_TIMEOUT_MS after its last reader. */
  private addReader(reader: () => void): () => void {
    this.readers.add(reader);
    clearTimeout(this.idleTimer);
    return () => {
      if (!this.readers.delete(reader) || this.readers.size > 0) return;
      this.idleTimer = setTimeout(() => {
        this.members.clear();
        this.hasAnswered = false;
        this.regroup();
      }, IDLE_TIMEOUT_MS);
    };
  }

  /** Makes `call` a member that was just read, and returns its live answer if that is from `minBlockNumber` or later. */
  private answer(call: EthereumCall | undefined, minBlockNumber: number): CallAnswer | undefined {
    const key = getCallKey(call);
    const found = this.findAnswer(key);
    const answer = found && found.blockNumber >= minBlockNumber ? found : undefined;
    const member = this.members.get(key);
    if (!member) this.scheduleRegroup();
    this.members.set(key, { call, readAt: performance.now(), readAtBlockCount: this.blockCount, requiredBlockNumber: answer ? 0 : member?.requiredBlockNumber });
    this.hasAnswered ||= answer !== undefined;
    return answer;
  }

  private findAnswer(key: string): CallAnswer | undefined {
    const liveGroups = [...this.currentGroups, ...this.previousGroups, this.controlGroup].flatMap((group) => {
      const data = group && this.getLiveData(group);
      return data ? [{ group, data }] : [];
    });
    const blocks = liveGroups.map(({ group, data: { blockNumber, timestamp } }) => ({ blockNumber, timestamp, feedId: group.feed.id, epoch: this.getState(group).epoch }));
    const { withdrawalCount } = this.floor;
    if (!this.floor.update(blocks)) return undefined;
    if (this.floor.withdrawalCount !== withdrawalCount) {
      for (const member of this.members.values()) member.requiredBlockNumber &&= 0;
      this.onWithdrawal?.();
    }
    let best: CallAnswer | undefined;
    for (const { group, data } of liveGroups) {
      if (!hasKey(group, key) || data.blockNumber <= (best?.blockNumber ?? -1)) continue;
      const index = group.indexes.get(key) ?? -1;
      best = { blockNumber: data.blockNumber, timestamp: data.timestamp, result: index < findEmptyFailure(data) ? data.results[index] : undefined };
    }
    return best;
  }

  private getState({ feed, error }: Group): FeedState<EthereumCallResults> {
    return error ? { status: 'error', error } : this.mesh.getState(feed);
  }

  /** Any peer can forge the content, so it must at least have the shape and the block number that its feed and its version imply. */
  private getLiveData(group: Group): EthereumCallResults | undefined {
    const { status, data, version } = this.getState(group);
    return status === 'live' && data?.blockNumber === Number(version) && data.results?.length === group.indexes.size ? data : undefined;
  }

  private getCurrentState(key: string): FeedState<EthereumCallResults> {
    const group = this.currentGroups.find((candidate) => hasKey(candidate, key));
    return group ? this.getState(group) : { status: 'loading' };
  }

  private scheduleRegroup(): void {
    this.regroupTimer ??= setTimeout(() => this.regroup(), REGROUP_DELAY_MS);
  }

  /** Sorts the calls, and splits them where a feed is full. The block number alone is a feed without calls. */
  private splitCalls(): EthereumCall[][] {
    if (this.members.size === 0) return [];
    let calls: EthereumCall[] = [];
    let dataBytes = 0;
    const lists = [calls];
    for (const key of [...this.members.keys()].sort()) {
      const call = this.members.get(key)?.call;
      if (!call) continue;
      if (calls.length === this.maxCallCount || dataBytes + countDataBytes(call) > MAX_CALL_DATA_BYTES) {
        lists.push((calls = []));
        dataBytes = 0;
      }
      calls.push(call);
      dataBytes += countDataBytes(call);
    }
    return lists;
  }

  private regroup(): void {
    clearTimeout(this.regroupTimer);
    this.regroupTimer = undefined;
    const groups = [...this.currentGroups, ...this.previousGroups];
    this.currentGroups = this.splitCalls().map((calls) => {
      // A call could otherwise write what another reads, or leave it too little gas.
      const feed = this.source.calls(calls, { isolatesCalls: calls.length > 1 && calls.some((call) => 'data' in call) });
      return groups.find((group) => group.feed.id === feed.id) ?? { feed, indexes: new Map(calls.map((call, index) => [getCallKey(call), index])) };
    });
    this.previousGroups = groups.filter((group) => !this.currentGroups.includes(group));
    for (const group of this.currentGroups) this.subscribeGroup(group);
    this.handleChange();
  }

  private subscribeGroup(group: Group): void {
    try {
      group.unsubscribe ??= this.mesh.subscribe(group.feed, () => this.handleChange());
    } catch (error) {
      group.error = toError(error);
    }
  }

  /** Reports whether it is still unknown if the node or a call makes a feed fail. */
  private isControlPending(): boolean {
    const state = this.controlGroup && this.getState(this.controlGroup);
    return state !== undefined && state.status !== 'live' && !isFailing(state);
  }

  /** Subscribes to the control feed while `isNeeded`, and returns its live block number unless the node has failed recently. */
  private updateControlGroup(isNeeded: boolean): number | undefined {
    if (!isNeeded) {
      this.controlGroup?.unsubscribe?.();
      return (this.controlGroup = undefined);
    }
    if (!this.controlGroup) {
      const group: Group = (this.controlGroup = { feed: this.source.calls([]), indexes: new Map() });
      // A subscription calls its listener at once, which would reenter `handleChange`.
      queueMicrotask(() => {
        if (this.controlGroup !== group) return;
        this.subscribeGroup(group);
        if (this.controlGroup !== group) group.unsubscribe?.();
        this.handleChange();
      });
    }
    const state = this.getState(this.controlGroup);
    if (isFailing(state) || state.staleReason === 'provider_throttled') this.controlFailedAt = performance.now();
    return performance.now() - this.controlFailedAt < RECOVERY_MS ? undefined : this.getLiveData(this.controlGroup)?.blockNumber;
  }

  /** Reports whether a feed whose calls have succeeded together may not have been requested since an outage. */
  private mayBeRecovering(group: Group): boolean {
    return group.hasBeenLive === true && !this.getState(group).error && performance.now() - (group.failedAt ?? Infinity) < SHORT_RECOVERY_MS;
  }

  /** Excludes each feed's first call that fails with no data, and the unanswered calls of a feed that fails while the node serves a later block. */
  private excludeFailingCalls(): void {
    const failingGroups = this.currentGroups.filter((group) => group.indexes.size > 0 && isFailing(this.getState(group)));
    const controlBlockNumber = this.updateControlGroup(failingGroups.length > 0) ?? -1;
    for (const group of this.currentGroups) {
      const data = this.getLiveData(group);
      const failedIndex = data && findEmptyFailure(data);
      if (data) [group.hasBeenLive, group.failedAt] = [true, undefined];
      if (failedIndex === Infinity) for (const key of group.indexes.keys()) this.excludedCalls.resetCount(key);
      if (failingGroups.includes(group)) group.failedAt ??= performance.now();
      const isCause = failingGroups.includes(group) && !this.mayBeRecovering(group) && controlBlockNumber > Number(this.getState(group).version ?? -1);
      for (const [key, index] of failedIndex !== Infinity ? group.indexes : []) {
        if (!this.members.has(key) || (index !== failedIndex && (!isCause || this.findAnswer(key)))) continue;
        this.excludedCalls.add(key);
        this.members.delete(key);
        this.scheduleRegroup();
      }
    }
  }

  private handleChange(isFailureCheck = false): void {
    const currentBlockNumber = Math.min(...this.currentGroups.map((group) => this.getLiveData(group)?.blockNumber ?? -1));
    this.previousGroups = this.previousGroups.filter((group) => {
      const isNeeded = (this.getLiveData(group)?.blockNumber ?? -1) > currentBlockNumber;
      if (!isNeeded) group.unsubscribe?.();
      return isNeeded;
    });
    // Until the next regroup, the feeds are those of an outdated set.
    if (this.regroupTimer === undefined) this.excludeFailingCalls();
    const blockNumber = this.getBlockNumber();
    const isNewBlock = blockNumber !== undefined && blockNumber !== this.lastBlockNumber;
    if (isNewBlock) {
      this.lastBlockNumber = blockNumber;
      this.blockCount++;
    }
    for (const reader of [...this.readers]) if (this.readers.has(reader)) callListener(reader, undefined);
    const hasFailure = this.currentGroups.some((group) => isFailing(this.getState(group)));
    if (isNewBlock) this.removeIdleMembers(IDLE_BLOCK_COUNT);
    if (hasFailure && isFailureCheck) this.removeIdleMembers(0);
    if (hasFailure) this.scheduleFailureCheck();
    this.notifyStatusListeners();
  }

  private scheduleFailureCheck(): void {
    this.failureTimer ??= setTimeout(() => {
      this.failureTimer = undefined;
      this.handleChange(true);
    }, FAILURE_CHECK_INTERVAL_MS);
  }

  private removeIdleMembers(idleBlockCount: number): void {
    for (const [key, { readAt, readAtBlockCount }] of this.members) {
      if (performance.now() - readAt < IDLE_TIMEOUT_MS || this.blockCount - readAtBlockCount < idleBlockCount) continue;
      this.members.delete(key);
      this.scheduleRegroup();
    }
  }
}
