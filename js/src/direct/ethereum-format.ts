import { MAX_CALL_COUNT } from '../sources/batch-options.ts';
import type { EthereumBlock, EthereumCall, EthereumOptions } from '../sources/ethereum-types.ts';
import type { BatchFormat, DirectFormat, HttpRequest, Reading, ResponseCheck } from '../sources/feed-definition.ts';
import { quote } from '../sources/section.ts';
import type { ChainCheck } from './chain-check.ts';
import { readCacheHeaders } from './headers.ts';
import { buildHttpRequest, parseNumber } from './http-format.ts';
import { findNode, formatNode, parseJson, parseTree, type JsonNode } from './json.ts';
import { decodeOutput, describeRevert, encodeAggregate, encodeCreationCode, ISOLATOR_OVERRIDE, MissingIsolatorError, padAddress, wrapIsolatedCalls, type BatchOutput, type BatchStep, type ContractCall } from './multicall.ts';
import { ProviderError, RpcError, type FailureKind } from './provider-error.ts';
import { redactCredentials } from './redact.ts';

/** Addresses and data are lower-case hex with 0x, and `addresses` is sorted. */
export type EthereumQuery =
  | { query: 'block' }
  | { query: 'call'; to: string; data: string }
  | { query: 'balances'; addresses: string[]; token: string | undefined }
  | { query: 'calls'; calls: EthereumCall[]; isolatesCalls?: true };

export const MULTICALL3_ADDRESS = '0xca11bde05977b3631167028862be2a173976ca11';
const SELECTOR_BALANCE_OF = '70a08231';
// JSON-RPC 2.0, EIP-1474, QuickNode's limits, and providers that put an HTTP status in the code.
const THROTTLED_CODES = ['-32005', '-32007', '-32008', '-32012', '429'];
const REJECTED_CODES = ['-32600', '-32601', '-32602', '-32004', '401', '403'];
/** The errors of a call that exceeds a limit on its gas, its code or its output. */
const DIVISIBLE_MESSAGE = /gas|revert|size|length/i;
/** Bounds a batch's creation code (EIP-3860: 49,152 bytes), of which a call takes at most 60 bytes and 40 per word of data. */
const MAX_CODE_BYTES = 48_000;
const BATCH_LACKS_GAS = 'a call of the batch may have run out of gas';
/** The URLs of the nodes that have refused or ignored a state override. */
const urlsWithoutOverrides = new Set<string>();

function classifyRpcError(failure: JsonNode): FailureKind {
  const [code = '', ...texts] = ['code', 'message', 'data'].map((key) => findNode(failure, [key])?.text ?? '');
  // Nodes have no common code for a revert.
  if (code === '3' || /revert/i.test(texts.join(' '))) return 'rejected';
  if (THROTTLED_CODES.includes(code) || /rate limit/i.test(texts.join(' '))) return 'throttled';
  return REJECTED_CODES.includes(code) ? 'rejected' : 'failed';
}

function buildReading(numberKey: string, number: number, timestamp: number, members: object): Reading {
  const content = new TextEncoder().encode(JSON.stringify({ [numberKey]: number, timestamp, ...members }));
  // A syncing node returns a timestamp of zero, which must not pass for no time.
  return { version: BigInt(number), publishedAt: Math.max(timestamp * 1000, 1), content };
}

function parseBlock(block: JsonNode): Reading {
  const readText = (key: string): string => findNode(block, [key])?.text.toLowerCase() ?? '';
  const readInteger = (key: string): number => Number(parseNumber(`result.${key}`, readText(key), 'hex'));
  const members: Record<string, string> = {};
  for (const key of ['hash', 'parentHash']) {
    if (!/^0x[0-9a-f]{64}$/.test(readText(key))) throw new Error(`block has no valid ${key}`);
    members[key] = readText(key);
  }
  for (const key of ['gasUsed', 'gasLimit', 'baseFeePerGas']) {
    if (readText(key) !== '') members[key] = String(BigInt(readText(key)));
  }
  return buildReading('number', readInteger('number'), readInteger('timestamp'), members);
}

function listCalls(query: EthereumQuery): ContractCall[] {
  if (query.query === 'block') return [];
  if (query.query === 'call') return [{ to: query.to.slice(2), data: query.data.slice(2) }];
  if (query.query === 'calls') return query.calls.map((call) => ('balanceOf' in call ? { to: call.balanceOf.slice(2) } : { to: call.to.slice(2), data: call.data.slice(2) }));
  return query.addresses.map((address) =>
    query.token ? { to: query.token.slice(2), data: SELECTOR_BALANCE_OF + padAddress(address.slice(2)) } : { to: address.slice(2) },
  );
}

const mayWrite = (query: EthereumQuery): boolean => query.query !== 'balances' || query.token !== undefined;

function parseRpcResult(options: EthereumOptions, body: Uint8Array, hasIsolatedCalls = false): JsonNode {
  const document = parseTree(new TextDecoder().decode(body));
  const failure = findNode(document, ['error']);
  if (failure) {
    const [kind, text] = [classifyRpcError(failure), formatNode(failure)];
    // A single feed needs neither a state override nor a creation.
    const isCreationRefused = hasIsolatedCalls && kind === 'rejected' && urlsWithoutOverrides.has(options.url);
    const isDivisible = isCreationRefused || (kind !== 'throttled' && DIVISIBLE_MESSAGE.test(text));
    const isRequestRefused = kind === 'rejected' && !['401', '403'].includes(findNode(failure, ['code'])?.text ?? '');
    const lacksOverrides = hasIsolatedCalls && kind !== 'throttled' && !isDivisible && (/override|argument|param|support/i.test(text) || isRequestRefused);
    if (lacksOverrides) urlsWithoutOverrides.add(options.url);
    throw new RpcError(`node returned the error ${quote(redactCredentials(options, text))}`, lacksOverrides ? 'failed' : kind, 0, isDivisible);
  }
  const result = findNode(document, ['result']);
  if (!result) throw new Error('response has no JSON-RPC result');
  return result;
}

export class EthereumFormat implements DirectFormat {
  readonly batch: BatchFormat | undefined;
  private readonly options: EthereumOptions;
  private readonly query: EthereumQuery;
  private readonly calls: ContractCall[];
  /** The address of Multicall3, or undefined for a deployless call. */
  private readonly contract: string | undefined;

  constructor(options: EthereumOptions, query: EthereumQuery) {
    this.options = options;
    this.query = query;
    this.calls = listCalls(query);
    this.contract = options.multicall === 'deployless' ? undefined : options.multicall;
    if (query.query === 'block') return;
    const callBytes = this.calls.reduce((sum, { data = '' }) => sum + 60 + 40 * Math.ceil(data.length / 64), 0);
    // An isolated feed's code is the data of a nested creation.
    const frameCount = 'isolatesCalls' in query ? this.calls.length : 1;
    const codeBytes = this.contract || !mayWrite(query) ? callBytes : 60 * (frameCount - 1) + 20 + 40 * Math.ceil((callBytes + 13 * frameCount) / 32);
    this.batch = {
      // The queries have different default keys, and a cap belongs to a key.
      key: JSON.stringify([options, options.maxRequestsPerMinute !== undefined && (options.key || query.query)]),
      weight: Math.max(this.calls.length / (options.batch?.limit ?? MAX_CALL_COUNT), codeBytes / MAX_CODE_BYTES),
      buildRequest: (formats) => this.buildCallRequest(formats as EthereumFormat[]),
      parseResponse: (formats, body, headers) => this.parseCallResponse(formats as EthereumFormat[], body, headers),
    };
  }

  buildCheck(chain: ChainCheck, formats: readonly DirectFormat[], readings: readonly (Reading | undefined)[]): ResponseCheck | undefined {
    if (this.query.query === 'block') return this.buildBlockCheck(chain, parseJson((readings[0] as Reading).content) as EthereumBlock);
    return this.buildBalanceCheck(chain, formats as EthereumFormat[], readings);
  }

  buildRequest(): HttpRequest {
    return this.batch ? this.buildCallRequest([this]) : this.buildRpcRequest('eth_getBlockByNumber', [this.options.blockTag ?? 'latest', false]);
  }

  parseResponse(body: Uint8Array, headers: Headers): Reading {
    return this.batch ? this.parseCallResponse([this], body, headers)(0) : { ...parseBlock(parseRpcResult(this.options, body)), ...readCacheHeaders(headers) };
  }

  /** Reports whether the HTTP `status` may refuse a state override of the request for `formats`. The next request is then a creation. */
  recordRefusedOverride(formats: readonly DirectFormat[], status: number): boolean {
    const { url } = this.options;
    if (![400, 422].includes(status) || !this.contract || urlsWithoutOverrides.has(url) || !this.joinCalls(formats as EthereumFormat[]).some(Array.isArray)) return false;
    urlsWithoutOverrides.add(url);
    return true;
  }

  private buildBlockCheck(chain: ChainCheck, block: EthereumBlock): ResponseCheck | undefined {
    if (chain.isLinked(block)) return void chain.addBlock(block);
    const { contract } = this;
    const data = `0x${contract ? encodeAggregate(contract.slice(2), []) : encodeCreationCode([])}`;
    return {
      subject: `the chain of block ${block.number} with eth_call`,
      request: this.buildRpcRequest('eth_call', [{ to: contract, data }, { blockHash: block.hash }]),
      indexes: [0],
      acceptResponse: (body) => {
        const encoded = parseRpcResult(this.options, body).text.toLowerCase();
        const { chainId, blockNumber } = decodeOutput(/^0x[0-9a-f]*$/.test(encoded) ? encoded.slice(2) : '', [], !contract);
        this.checkChainId(chainId);
        if (blockNumber !== block.number) throw new Error(`node ran the call in block ${blockNumber}`);
        chain.addBlock(block);
      },
    };
  }

  /** Compares the first native balance that is not zero, or else the first one. */
  private buildBalanceCheck(chain: ChainCheck, formats: EthereumFormat[], readings: readonly (Reading | undefined)[]): ResponseCheck | undefined {
    const lists = formats.map((format, index) => format.listNativeBalances(readings[index]));
    const [balances, indexes] = [lists.flat(), lists.flatMap((list, index) => (list.length > 0 ? index : []))];
    const compared = balances.find(({ balance }) => balance !== 0n) ?? balances[0];
    if (!compared || chain.coversBalance(compared.balance)) return undefined;
    const { address, balance, blockNumber } = compared;
    return {
      subject: 'the unit of native balances with eth_getBalance',
      request: this.buildRpcRequest('eth_getBalance', [address, `0x${blockNumber.toString(16)}`]),
      indexes,
      acceptResponse: (body) => {
        const [, digits] = /^(?:0x)?([0-9a-f]{1,64})$/i.exec(parseRpcResult(this.options, body).text) ?? [];
        if (!digits) throw new Error('eth_getBalance result is malformed');
        const expected = BigInt(`0x${digits}`);
        if (balance !== expected) throw new ProviderError(`${address} has ${expected}, and ${balance} by the opcode BALANCE`, 'rejected');
        chain.addEqualBalance(balance);
      },
    };
  }

  /** Returns the balances in `reading` that must be those of `eth_getBalance`. */
  private listNativeBalances(reading: Reading | undefined): { address: string; balance: bigint; blockNumber: number }[] {
    const { query } = this;
    const calls = query.query === 'calls' ? query.calls : query.query === 'balances' && !query.token ? query.addresses.map((balanceOf): EthereumCall => ({ balanceOf })) : [];
    const checked = calls.flatMap((call, index) => ('balanceOf' in call && !call.isOpcode ? { address: call.balanceOf, index } : []));
    if (!reading || checked.length === 0) return [];
    const { blockNumber, balances, results } = parseJson(reading.content) as { blockNumber: number; balances?: Record<string, string>; results?: { data: string }[] };
    return checked.flatMap(({ address, index }) => {
      const text = balances?.[address] ?? results?.[index]?.data ?? '0x';
      return text === '0x' ? [] : { address, balance: BigInt(text), blockNumber };
    });
  }

  private checkChainId(chainId: number): void {
    if (chainId !== this.options.chainId) throw new ProviderError(`node is on chain ${chainId}, expected chainId ${this.options.chainId}`, 'rejected');
  }

  private buildRpcRequest(method: string, params: unknown[]): HttpRequest {
    return buildHttpRequest(this.options, {}, JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }));
  }

  private buildCallRequest(formats: EthereumFormat[]): HttpRequest {
    const { url, batch, blockTag = 'latest' } = this.options;
    const calls = this.joinCalls(formats);
    const contract = calls.some(Array.isArray) && urlsWithoutOverrides.has(url) ? undefined : this.contract;
    const data = `0x${contract ? encodeAggregate(contract.slice(2), calls) : encodeCreationCode(this.contract ? wrapIsolatedCalls(this.contract.slice(2), calls) : calls)}`;
    const gas = batch?.gasLimit ? `0x${batch.gasLimit.toString(16)}` : undefined;
    return this.buildRpcRequest('eth_call', [{ to: contract, data, gas }, blockTag, ...(contract && calls.some(Array.isArray) ? [ISOLATOR_OVERRIDE] : [])]);
  }

  /** Calls that may write, as a token's `balanceOf` can too, are isolated from the other feeds. */
  private joinCalls(formats: EthereumFormat[]): BatchStep[] {
    return formats.flatMap(({ calls, query }): BatchStep[] => {
      if ('isolatesCalls' in query) return calls.map((call) => (call.data === undefined ? call : [call]));
      return mayWrite(query) && calls.length > 0 && formats.length > 1 ? [calls] : calls;
    });
  }

  private parseCallResponse(formats: EthereumFormat[], body: Uint8Array, headers: Headers): (index: number) => Reading {
    const { contract } = this;
    const steps = this.joinCalls(formats);
    const hasIsolatedCalls = steps.some(Array.isArray);
    const encoded = parseRpcResult(this.options, body, hasIsolatedCalls).text.toLowerCase();
    if (encoded === '0x' && contract) {
      throw new ProviderError(`chain has no Multicall3 contract at ${contract}: set multicall to its address or to "deployless"`, 'rejected');
    }
    if (!/^0x[0-9a-f]*$/.test(encoded)) throw new Error('eth_call result is malformed');
    let output: BatchOutput;
    try {
      output = decodeOutput(encoded.slice(2), steps, !contract, formats.length === 1);
    } catch (error) {
      if (error instanceof MissingIsolatorError) urlsWithoutOverrides.add(this.options.url);
      throw hasIsolatedCalls && !(error instanceof MissingIsolatorError) ? new ProviderError(BATCH_LACKS_GAS, 'failed', 0, true) : error;
    }
    this.checkChainId(output.chainId);
    const outputs = formats.map(({ calls }) => ({ ...output, results: output.results.splice(0, calls.length) }));
    // A call that is not isolated fails with no data when earlier feeds have used the gas.
    const mayLackGas = outputs.some(({ results }, index) => index > 0 && formats[index]?.query.query === 'balances' && results.some(({ isSuccess, data }) => !isSuccess && data === ''));
    if (mayLackGas) throw new ProviderError(BATCH_LACKS_GAS, 'failed', 0, true);
    return (index) => ({ ...(formats[index] as EthereumFormat).readOutput(outputs[index] as BatchOutput), ...readCacheHeaders(headers) });
  }

  /** `results` has only those of this feed's calls. */
  private readOutput({ blockNumber, timestamp, results: outcomes }: BatchOutput): Reading {
    const { query } = this;
    if (query.query === 'calls') return buildReading('blockNumber', blockNumber, timestamp, { results: outcomes.map(({ isSuccess, data }) => ({ isSuccess, data: `0x${data}` })) });
    const results = outcomes.map(({ isSuccess, data }, index) => {
      if (!isSuccess) throw new ProviderError(`call to 0x${this.calls[index]?.to} reverted${describeRevert(data)}`, 'rejected');
      return data;
    });
    if (query.query !== 'balances') return buildReading('blockNumber', blockNumber, timestamp, { result: `0x${results[0]}` });
    // Some tokens return further words, which Solidity's decoder ignores too.
    if (results.some((result) => result.length < 64)) throw new ProviderError('token did not return a balance, expected an ERC-20 contract', 'rejected');
    const balances = Object.fromEntries(query.addresses.map((address, index) => [address, String(BigInt(`0x${results[index]?.slice(0, 64)}`))]));
    return buildReading('blockNumber', blockNumber, timestamp, { balances });
  }
}
