// Several calls in one eth_call that also yields the block's number and timestamp and the chain id.
// Byte strings are hex digits without 0x. internal/provider/multicall.go explains both encodings.
import { quote } from '../sources/section.ts';

/** Calls `to` with `data` or, with no data, reads the native balance of `to`. */
export interface ContractCall {
  to: string;
  data?: string;
}

/** Calls that run in a frame that reverts, so that no later call sees their writes. */
export type BatchStep = ContractCall | ContractCall[];

export interface BatchOutput {
  blockNumber: number;
  timestamp: number;
  chainId: number;
  results: { isSuccess: boolean; data: string }[];
}

const SELECTOR_AGGREGATE3 = '82ad56cb';
const SELECTOR_GET_BLOCK_NUMBER = '42cbb15c';
const SELECTOR_GET_CURRENT_BLOCK_TIMESTAMP = '0f28c97d';
const SELECTOR_GET_CHAIN_ID = '3408e470';
const SELECTOR_GET_ETH_BALANCE = '4d2301cc';
const SELECTOR_ERROR = '08c379a0';
const WORD_BYTES = 32;
/** ArbSys.arbBlockNumber(), the last call of every batch. On Arbitrum chains the EVM's block number is the parent chain's. */
const ARB_BLOCK_NUMBER_CALL: ContractCall = { to: '0000000000000000000000000000000000000064', data: 'a3b1b31d' };
const CHAIN_STATE_SELECTORS = [SELECTOR_GET_BLOCK_NUMBER, SELECTOR_GET_CURRENT_BLOCK_TIMESTAMP, SELECTOR_GET_CHAIN_ID];
const ISOLATOR_ADDRESS = '66657463686d6573682069736f6c61746f722031';
/** The third parameter of an eth_call to Multicall3 with isolated calls. */
export const ISOLATOR_OVERRIDE = { [`0x${ISOLATOR_ADDRESS}`]: { code: '0x5a366000803760008036600080335af1503d6000803e5a600402113d026000fd' } };
const STORE_WORD = '8152602001'; // DUP2 MSTORE PUSH1 32 ADD
const STORE_RETURN_DATA = '3d6000823e3d01';

const formatInteger = (value: number, byteCount = WORD_BYTES): string => value.toString(16).padStart(2 * byteCount, '0');
const padToWords = (data: string): string => data.padEnd(Math.ceil(data.length / 64) * 64, '0');
export const padAddress = (address: string): string => address.padStart(64, '0');

/** Returns the call data of `batch` for Multicall3. */
export function encodeAggregate(contract: string, batch: BatchStep[]): string {
  return encodeAggregateOf(contract, [...CHAIN_STATE_SELECTORS.map((data) => ({ to: contract, data })), ...batch, ARB_BLOCK_NUMBER_CALL]);
}

/** Returns the call data of aggregate3((address,bool,bytes)[]), with every failure allowed. */
function encodeAggregateOf(contract: string, steps: BatchStep[]): string {
  let head = SELECTOR_AGGREGATE3 + formatInteger(WORD_BYTES) + formatInteger(steps.length);
  let tail = '';
  for (const step of steps) {
    const call = Array.isArray(step) ? { to: ISOLATOR_ADDRESS, data: encodeAggregateOf(contract, step) } : step;
    const [to, data] = call.data === undefined ? [contract, SELECTOR_GET_ETH_BALANCE + padAddress(call.to)] : [call.to, call.data];
    head += formatInteger(steps.length * WORD_BYTES + tail.length / 2);
    tail += padAddress(to) + formatInteger(1) + formatInteger(3 * WORD_BYTES) + formatInteger(data.length / 2) + padToWords(data);
  }
  return head + tail;
}

/** Returns `steps` for a creation on a node without state overrides. Isolated calls still go through Multicall3, so that their caller is the same. */
export function wrapIsolatedCalls(contract: string, steps: BatchStep[]): BatchStep[] {
  return steps.map((step) => (Array.isArray(step) ? [{ to: contract, data: encodeAggregateOf(contract, step) }] : step));
}

/** Returns a program that eth_call runs as a contract creation, so that the chain needs no contract. */
export function encodeCreationCode(steps: BatchStep[]): string {
  const chainState = `600043${STORE_WORD}42${STORE_WORD}46${STORE_WORD}`; // PUSH1 0, then NUMBER, TIMESTAMP, CHAINID
  return `${chainState}${steps.map((step) => encodeStep(step)).join('')}${encodeStep(ARB_BLOCK_NUMBER_CALL, '61ffff')}6000f3`; // PUSH1 0 RETURN
}

/** `pushGas` is the code that pushes a call's gas. */
function encodeStep(step: BatchStep, pushGas = '5a'): string {
  // A nested program reverts with its output, or with none if it has used three quarters of its gas.
  const data = Array.isArray(step) ? `5a6000${step.map((call) => encodeStep(call)).join('')}5a6004028210026000fd` : step.data;
  const to = Array.isArray(step) ? undefined : step.to;
  if (data === undefined) return `6041${STORE_WORD}73${to}31${STORE_WORD}`; // PUSH1 65, then PUSH20 to BALANCE
  let code = '';
  for (const { 0: word, index } of padToWords(data).matchAll(/.{64}/g)) {
    code += `7f${word}8161${formatInteger(index / 2, 2)}0152`; // PUSH32 word DUP2 PUSH2 offset ADD MSTORE
  }
  const pushSize = `61${formatInteger(data.length / 2, 2)}`;
  if (to === undefined) return `${code}${pushSize}816000f050${STORE_RETURN_DATA}`; // CREATE with the staged program, POP
  // CALL with the staged data, then append twice RETURNDATASIZE plus the success flag, and the returned data.
  return `${code}600080${pushSize}83600073${to}${pushGas}f13d800101${STORE_WORD}${STORE_RETURN_DATA}`;
}

/** Reads at byte offsets, and throws beyond the end. */
class AbiReader {
  private readonly encoded: string;

  constructor(encoded: string) {
    this.encoded = encoded;
  }

  readRaw(offset: number, size: number): string {
    if (!(2 * (offset + size) <= this.encoded.length)) throw new Error('eth_call result is malformed');
    return this.encoded.slice(2 * offset, 2 * (offset + size));
  }

  readInteger(offset: number): number {
    return Number(`0x${this.readRaw(offset, WORD_BYTES)}`);
  }

  /** Reads a length word and that many bytes. */
  readBytes(offset: number): string {
    return this.readRaw(offset + WORD_BYTES, this.readInteger(offset));
  }
}

/** Reads the output of aggregate3 for `count` calls. Their data must not exceed the whole, as with offsets that all name one large result. */
function decodeAggregate(encoded: string, count: number): BatchOutput['results'] {
  const reader = new AbiReader(encoded);
  const offset = reader.readInteger(0) + WORD_BYTES;
  if (reader.readInteger(offset - WORD_BYTES) !== count) throw new Error('eth_call result is malformed');
  const results = Array.from({ length: count }, (_, index) => {
    const element = offset + reader.readInteger(offset + index * WORD_BYTES);
    return { isSuccess: reader.readInteger(element) === 1, data: reader.readBytes(element + reader.readInteger(element + WORD_BYTES)) };
  });
  if (results.reduce((sum, { data }) => sum + data.length, 0) > encoded.length) throw new Error('eth_call result is malformed');
  return results;
}

function decodeCreationOutput(encoded: string, count: number): BatchOutput['results'] {
  const reader = new AbiReader(encoded);
  let offset = 0;
  return Array.from({ length: count }, (_, index) => {
    const word = reader.readRaw(offset, WORD_BYTES);
    offset += WORD_BYTES;
    if (index < CHAIN_STATE_SELECTORS.length) return { isSuccess: true, data: word };
    const header = Number(`0x${word}`);
    const data = reader.readRaw(offset, Math.floor(header / 2));
    offset += data.length / 2;
    return { isSuccess: header % 2 === 1, data };
  });
}

/** The node has ignored the state override, so the isolator had no code. */
export class MissingIsolatorError extends Error {}

/** Returns one result for each call, with those of isolated calls in their place. If `isOneFeed`, a frame has one call, which fails with no data if the frame has no output. */
export function decodeOutput(encoded: string, steps: BatchStep[], isDeployless: boolean, isOneFeed = false): BatchOutput {
  const stateCount = CHAIN_STATE_SELECTORS.length;
  // Isolated calls are sent as a creation to a node without state overrides. Its output starts with a block's number and time.
  const isCreation = steps.some(Array.isArray) && !encoded.startsWith(formatInteger(WORD_BYTES) + formatInteger(stateCount + steps.length + 1));
  const results = isDeployless
    ? decodeCreationOutput(encoded, stateCount + steps.flat().length + 1)
    : (isCreation ? decodeCreationOutput : decodeAggregate)(encoded, stateCount + steps.length + 1).flatMap((result, index) => {
        const step = steps[index - stateCount];
        if (Array.isArray(step) && result.isSuccess && !isCreation) throw new MissingIsolatorError('node ignores state overrides, so the next request is deployless');
        return Array.isArray(step) && !(isOneFeed && result.data === '') ? decodeAggregate(result.data, step.length) : [result];
      });
  const [evmNumber = 0, timestamp = 0, chainId = 0] = results.splice(0, stateCount).map(({ data }) => new AbiReader(data).readInteger(0));
  const own = results.pop();
  const blockNumber = own?.isSuccess && own.data.length === 2 * WORD_BYTES ? Number(`0x${own.data}`) : evmNumber;
  return { blockNumber, timestamp, chainId, results };
}

/** Returns the reason of Solidity's Error(string), or else the data in hex. */
export function describeRevert(data: string): string {
  try {
    if (data.startsWith(SELECTOR_ERROR)) {
      const reader = new AbiReader(data.slice(SELECTOR_ERROR.length));
      return `: ${quote(decodeURIComponent(reader.readBytes(reader.readInteger(0)).replace(/../g, '%$&')))}`;
    }
  } catch {
    // The data only starts like an Error.
  }
  return ` with the data ${quote(`0x${data}`)}`;
}
