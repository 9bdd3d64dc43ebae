// Several calls in one eth_call that also yields the block's number and timestamp and the chain id.
// Byte strings are hex digits without 0x. internal/provider/multicall.go explains both encodings.

/** Calls `to` with `data` or, with no data, reads the native balance of `to`. */
export interface ContractCall {
  to: string;
  data?: string;
}

export interface BatchOutput {
  blockNumber: number;
  timestamp: number;
  chainId: number;
  results: string[];
}

const SELECTOR_AGGREGATE = '252dba42';
const SELECTOR_GET_CURRENT_BLOCK_TIMESTAMP = '0f28c97d';
const SELECTOR_GET_CHAIN_ID = '3408e470';
const SELECTOR_GET_ETH_BALANCE = '4d2301cc';
const WORD_BYTES = 32;

const formatInteger = (value: number, byteCount = WORD_BYTES): string => value.toString(16).padStart(2 * byteCount, '0');
const padToWords = (data: string): string => data.padEnd(Math.ceil(data.length / 64) * 64, '0');
export const padAddress = (address: string): string => address.padStart(64, '0');

/** Returns the call data of Multicall3's aggregate((address,bytes)[]). */
export function encodeAggregate(contract: string, batch: ContractCall[]): string {
  const calls = [{ to: contract, data: SELECTOR_GET_CURRENT_BLOCK_TIMESTAMP }, { to: contract, data: SELECTOR_GET_CHAIN_ID }, ...batch];
  let head = SELECTOR_AGGREGATE + formatInteger(WORD_BYTES) + formatInteger(calls.length);
  let tail = '';
  for (const call of calls) {
    const [to, data] = call.data === undefined ? [contract, SELECTOR_GET_ETH_BALANCE + padAddress(call.to)] : [call.to, call.data];
    head += formatInteger(calls.length * WORD_BYTES + tail.length / 2);
    tail += padAddress(to) + formatInteger(2 * WORD_BYTES) + formatInteger(data.length / 2) + padToWords(data);
  }
  return head + tail;
}

/** Returns a program that eth_call runs as a contract creation, so that the chain needs no contract. */
export function encodeCreationCode(calls: ContractCall[]): string {
  const storeWord = '8152602001'; // DUP2 MSTORE PUSH1 32 ADD
  let code = `600043${storeWord}42${storeWord}46${storeWord}`; // PUSH1 0, then NUMBER, TIMESTAMP, CHAINID
  for (const { to, data } of calls) {
    if (data === undefined) {
      code += `6020${storeWord}73${to}31${storeWord}`; // PUSH1 32, then PUSH20 to BALANCE
      continue;
    }
    for (const { 0: word, index } of padToWords(data).matchAll(/.{64}/g)) {
      code += `7f${word}8161${formatInteger(index / 2, 2)}0152`; // PUSH32 word DUP2 PUSH2 offset ADD MSTORE
    }
    code += `60008061${formatInteger(data.length / 2, 2)}83600073${to}5af1`; // CALL with the staged data
    code += '5860090157600080fd5b'; // REVERT if it failed
    code += `3d${storeWord}3d6000823e3d01`; // Append RETURNDATASIZE and the returned data
  }
  return `${code}6000f3`; // PUSH1 0 RETURN
}

export function decodeOutput(encoded: string, callCount: number, isDeployless: boolean): BatchOutput {
  const readRaw = (offset: number, size: number): string => {
    if (!(2 * (offset + size) <= encoded.length)) throw new Error('eth_call result is malformed');
    return encoded.slice(2 * offset, 2 * (offset + size));
  };
  const readInteger = (offset: number): number => Number(`0x${readRaw(offset, WORD_BYTES)}`);
  const readBytes = (offset: number): string => readRaw(offset + WORD_BYTES, readInteger(offset));
  const blockNumber = readInteger(0);
  if (isDeployless) {
    let offset = 3 * WORD_BYTES;
    const results = Array.from({ length: callCount }, () => {
      const result = readBytes(offset);
      offset += WORD_BYTES + result.length / 2;
      return result;
    });
    return { blockNumber, timestamp: readInteger(WORD_BYTES), chainId: readInteger(2 * WORD_BYTES), results };
  }
  const elements = readInteger(WORD_BYTES) + WORD_BYTES;
  const locateElement = (index: number): number => elements + readInteger(elements + index * WORD_BYTES);
  return {
    blockNumber,
    timestamp: readInteger(locateElement(0) + WORD_BYTES),
    chainId: readInteger(locateElement(1) + WORD_BYTES),
    results: Array.from({ length: callCount }, (_, index) => readBytes(locateElement(index + 2))),
  };
}
