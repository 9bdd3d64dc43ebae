import type { Abi, Address, ContractFunctionArgs, ContractFunctionName, ContractFunctionParameters, ContractFunctionReturnType, Hex } from 'viem';
import { decodeFunctionResult, encodeFunctionData, getAbiItem } from 'viem/utils';
import type { DerivedFeed } from '../derived-feed.ts';
import type { Ethereum, EthereumCallResult } from '../sources/ethereum.ts';
import type { Feed } from '../types.ts';

type ReadOnly = 'pure' | 'view';

export interface ContractCallResult<Result> {
  blockNumber: number;
  timestamp: number;
  result: Result;
}

/** Returns the feed of `source.call` for a function of an ABI, with the argument and result types of viem's `readContract`. */
export function callContract<
  const ContractAbi extends Abi | readonly unknown[],
  Name extends ContractFunctionName<ContractAbi, ReadOnly>,
  const Arguments extends ContractFunctionArgs<ContractAbi, ReadOnly, Name>,
>(
  source: Ethereum,
  parameters: ContractFunctionParameters<ContractAbi, ReadOnly, Name, Arguments>,
): Feed<ContractCallResult<ContractFunctionReturnType<ContractAbi, ReadOnly, Name, Arguments>>>;
export function callContract(source: Ethereum, parameters: object): Feed<ContractCallResult<unknown>> {
  const call = parameters as { address: Address; abi: Abi; functionName: string; args?: unknown[] };
  const base = source.call({ to: call.address, data: encodeFunctionData(call) });
  const feed: DerivedFeed<ContractCallResult<unknown>, EthereumCallResult> = {
    id: base.id + JSON.stringify(getAbiItem({ abi: call.abi, name: call.functionName, args: call.args })),
    key: base.key,
    parameters: base.parameters,
    base,
    derive: (data) => ({ ...data, result: decodeFunctionResult({ ...call, data: data.result as Hex }) }),
  };
  return feed;
}
