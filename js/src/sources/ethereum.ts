import { EthereumFormat, MULTICALL3_ADDRESS, type EthereumQuery } from '../direct/ethereum-format.ts';
import { parseJson } from '../direct/json.ts';
import { VerifiedFormat } from '../direct/verified-format.ts';
import { checkKeys, checkRange } from '../errors.ts';
import type { ChainTiming } from '../lease/contract.ts';
import type { Feed, Timing } from '../types.ts';
import { describeBatch, MAX_CALL_COUNT, UNDECLARED_GAS_LIMIT } from './batch-options.ts';
import { countDataBytes, MAX_CALL_DATA_BYTES } from './call-data.ts';
import { checkEthereumDocument } from './check-document.ts';
import type { Proxied } from './common-options.ts';
import { hashEndpoint } from './endpoint.ts';
import type { EthereumBalances, EthereumBlock, EthereumCall, EthereumCallResult, EthereumCallResults, EthereumMembers, EthereumOptions } from './ethereum-types.ts';
import { defineFeed, readDocument } from './feed-definition.ts';

export type * from './ethereum-types.ts';

export interface Ethereum {
  blocks(): Feed<EthereumBlock>;
  call(call: { to: string; data: string }): Feed<EthereumCallResult>;
  /** Up to 256 calls with 16 KiB of data in all, in one request per block. A call that reverts does not fail the feed. With `isolatesCalls`, no call changes another's result. */
  calls(calls: readonly EthereumCall[], options?: { isolatesCalls?: boolean }): Feed<EthereumCallResults>;
  /** Up to 256 balances of the native currency or of an ERC-20 `token`, in one request per block. */
  balances(addresses: readonly string[], options?: { token?: string }): Feed<EthereumBalances>;
}

const MAINNET_BLOCK_TIME_MS = 12_000;
/** Four times the rate of a chain with 250 ms blocks. */
const MAX_BLOCKS_PER_SECOND = 16;

/** The content of a feed with `T` as its data: integers that may exceed 2^53 are decimal strings. */
type Content<T> = { [Key in keyof T]: bigint extends T[Key] ? string | undefined : T[Key] };

function normalizeHex(name: string, text: string, pattern: RegExp, expected: string): string {
  const digits = String(text).toLowerCase().replace(/^0x/, '');
  if (!pattern.test(digits)) throw new TypeError(`${name} is "${String(text).slice(0, 80)}", expected ${expected}`);
  return `0x${digits}`;
}

function normalizeAddress(name: string, text: string): string {
  return normalizeHex(name, text, /^[0-9a-f]{40}$/, 'an address of 40 hex digits');
}

function normalizeData(name: string, text: string): string {
  return normalizeHex(name, text, /^([0-9a-f]{2}){0,16384}$/, 'at most 16384 bytes in hex');
}

function normalizeCall(name: string, call: EthereumCall): EthereumCall {
  checkKeys(name, call);
  checkKeys(name, call, 'balanceOf' in call ? ['balanceOf', 'isOpcode'] : ['to', 'data']);
  if (!('balanceOf' in call)) return { to: normalizeAddress(`${name}.to`, call.to), data: normalizeData(`${name}.data`, call.data) };
  const { balanceOf, isOpcode = false } = call;
  if (typeof isOpcode !== 'boolean') throw new TypeError(`${name}.isOpcode has type ${typeof isOpcode}, expected boolean`);
  return { balanceOf: normalizeAddress(`${name}.balanceOf`, balanceOf), ...(isOpcode && { isOpcode }) };
}

/** Returns the timing for direct polling. The mesh engine derives its own from the same keys. */
function getTiming({ blockTimeMs, blockTag = 'latest' }: EthereumOptions, timing: Timing | undefined): ChainTiming {
  const isDelayed = blockTag !== 'latest';
  if (timing) return { ...timing, isDelayed };
  const periodMs = blockTimeMs || MAINNET_BLOCK_TIME_MS;
  if (periodMs < 2000) return { mode: 'sampled', periodMs: 2000, blockTimeMs: isDelayed ? 0 : periodMs, isDelayed };
  return { mode: 'declared', periodMs, jitterMs: Math.min(Math.max(Math.floor(periodMs / 3), 1000), 4000), isDelayed };
}

/** Declares an Ethereum JSON-RPC endpoint. The version of each of its feeds is the block number. */
export function ethereum(declared: EthereumOptions | Proxied<EthereumMembers>): Ethereum {
  checkKeys('the argument of ethereum', declared);
  const { document, options, schedule } = readDocument<EthereumOptions>(declared, ['fetch'], checkEthereumDocument);
  const timing = getTiming(options, schedule);
  options.maxVersionsPerSecond ??= MAX_BLOCKS_PER_SECOND;
  if (options.multicall !== 'deployless') options.multicall = normalizeAddress('multicall', options.multicall ?? MULTICALL3_ADDRESS);

  const batchIdentity = describeBatch(options.batch, { limit: MAX_CALL_COUNT, gasLimit: UNDECLARED_GAS_LIMIT, allowedContracts: [] }, (text) => normalizeAddress('contract', text));

  const defineQuery = <T>(query: EthereumQuery, convert: (json: never) => T): Feed<T> => {
    const identity = [options.chainId, options.blockTag ?? 'latest', query];
    const queryDocument = { ...document, ...query, kind: 'ethereum' };
    // The check of a block needs no contract, unless one is declared.
    const unsigned = new EthereumFormat(query.query === 'block' && !declared.multicall ? { ...options, multicall: 'deployless' } : options, query);
    return defineFeed({
      key: options.key || `ethereum/${query.query}`,
      parameters: {},
      options,
      timing,
      document: queryDocument,
      // The result of a call can depend on its caller.
      endpoint: hashEndpoint(options, (query.query === 'call' || query.query === 'calls') && options.multicall, ...batchIdentity),
      identity,
      format1Identity: identity,
      isVersioned: true,
      // A request to a proxy has one query.
      format: options.proxy ? new VerifiedFormat(queryDocument, {}, unsigned.batch && { ...unsigned.batch, key: unsigned.batch.key + query.query }) : unsigned,
      parse: (content) => convert(parseJson(content) as never),
    });
  };

  return {
    blocks: () =>
      defineQuery({ query: 'block' }, (block: Content<EthereumBlock>) => {
        const [gasUsed, gasLimit, baseFeePerGas] = [block.gasUsed, block.gasLimit, block.baseFeePerGas].map((text) =>
          text === undefined ? undefined : BigInt(text),
        );
        return { ...block, gasUsed, gasLimit, baseFeePerGas };
      }),
    call: ({ to, data }) =>
      defineQuery({ query: 'call', to: normalizeAddress('to', to), data: normalizeData('data', data) }, (result: EthereumCallResult) => result),
    calls(list, { isolatesCalls = false } = {}) {
      if (typeof isolatesCalls !== 'boolean') throw new TypeError(`isolatesCalls has type ${typeof isolatesCalls}, expected boolean`);
      const calls = list.map((call, index) => normalizeCall(`calls[${index}]`, call));
      const dataBytes = calls.reduce((total, call) => total + countDataBytes(call), 0);
      if (calls.length > MAX_CALL_COUNT || dataBytes > MAX_CALL_DATA_BYTES) {
        throw new RangeError(`calls has ${calls.length} elements and ${dataBytes} bytes of data, expected at most ${MAX_CALL_COUNT} and ${MAX_CALL_DATA_BYTES}`);
      }
      return defineQuery({ query: 'calls', calls, ...(isolatesCalls && { isolatesCalls }) }, (results: EthereumCallResults) => results);
    },
    balances(list, { token } = {}) {
      const addresses = [...new Set(list.map((address, index) => normalizeAddress(`addresses[${index}]`, address)))].sort();
      checkRange('the number of addresses', addresses.length, 1, MAX_CALL_COUNT);
      return defineQuery(
        { query: 'balances', addresses, token: token === undefined ? undefined : normalizeAddress('token', token) },
        (content: Omit<EthereumBalances, 'balances'> & { balances: Record<string, string> }) => ({
          ...content,
          balances: Object.fromEntries(Object.entries(content.balances).map(([address, balance]) => [address, BigInt(balance)])),
        }),
      );
    },
  };
}
