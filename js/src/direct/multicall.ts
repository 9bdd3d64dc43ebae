// Several calls in one eth_call that also yields the block's number and timestamp and the chain id.
// Byte strings are hex digits without 0x. internal/provider/multicall.go explains both encodings.
import { quote } from '../sources/section.ts';

/** Calls `to` with `data` or, with no data, reads the native balance of `to`. */
export interface ContractCall {
  to: string;
  data?: string;
}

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

const formatInteger = (value: number, byteCount = WORD_BYTES): string => value.toString(16).padStart(2 * byteCount, '0');
const padToWords = (data: string): string => data.padEnd(Math.ceil(data.length / 64) * 64, '0');
export const padAddress = (address: string): string => address.padStart(64, '0');

/** Returns the call data of Multicall3's aggregate3((address,bool,bytes)[]), with every failure allowed. */
export function encodeAggregate(contract: string, batch: ContractCall[]): string {
  const calls = [...CHAIN_STATE_SELECTORS.map((data) => ({ to: contract, data })), ...batch, ARB_BLOCK_NUMBER_CALL];
  let head = SELECTOR_AGGREGATE3 + formatInteger(WORD_BYTES) + formatInteger(calls.length);
  let tail = '';
  for (const call of calls) {
    const [to, data] = call.data === undefined ? [contract, SELECTOR_GET_ETH_BALANCE + padAddress(call.to)] : [call.to, call.data];
    head += formatInteger(calls.length * WORD_BYTES + tail.length / 2);
    tail += padAddress(to) + formatInteger(1) + formatInteger(3 * WORD_BYTES) + formatInteger(data.length / 2) + padToWords(data);
  }
  return head + tail;
}

/** Returns a program that eth_call runs as a contract creation, so that the chain needs no contract. */
export function encodeCreationCode(calls: ContractCall[]): string {
  const storeWord = '8152602001'; // DUP2 MSTORE PUSH1 32 ADD
  let code = `600043${storeWord}42${storeWord}46${storeWord}`; // PUSH1 0, then NUMBER, TIMESTAMP, CHAINID
  for (const [callIndex, { to, data }] of [...calls, ARB_BLOCK_NUMBER_CALL].entries()) {
    if (data === undefined) {
      code += `6041${storeWord}73${to}31${storeWord}`; // PUSH1 65, then PUSH20 to BALANCE
      continue;
    }
    for (const { 0: word, index } of padToWords(data).matchAll(/.{64}/g)) {
      code += `7f${word}8161${formatInteger(index / 2, 2)}0152`; // PUSH32 word DUP2 PUSH2 offset ADD MSTORE
    }
    const gas = callIndex < calls.length ? '5a' : '61ffff'; // GAS or PUSH2
    code += `60008061${formatInteger(data.length / 2, 2)}83600073${to}${gas}f1`; // CALL with the staged data
    code += `3d800101${storeWord}3d6000823e3d01`; // Append twice RETURNDATASIZE plus the success flag, and the returned data
  }
  return `${code}6000f3`; // PUSH1 0 RETURN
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

export function decodeOutput(encoded: string, callCount: number, isDeployless: boolean): BatchOutput {
  const reader = new AbiReader(encoded);
  const stateCount = CHAIN_STATE_SELECTORS.length;
  const length = stateCount + callCount + 1;
  let offset = isDeployless ? 0 : reader.readInteger(0) + WORD_BYTES;
  if (!isDeployless && reader.readInteger(offset - WORD_BYTES) !== length) throw new Error('eth_call result is malformed');
  const results = Array.from({ length }, (_, index) => {
    if (!isDeployless) {
      const element = offset + reader.readInteger(offset + index * WORD_BYTES);
      return { isSuccess: reader.readInteger(element) === 1, data: reader.readBytes(element + reader.readInteger(element + WORD_BYTES)) };
    }
    const word = reader.readRaw(offset, WORD_BYTES);
    offset += WORD_BYTES;
    if (index < stateCount) return { isSuccess: true, data: word };
    const header = Number(`0x${word}`);
    const data = reader.readRaw(offset, Math.floor(header / 2));
    offset += data.length / 2;
    return { isSuccess: header % 2 === 1, data };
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
