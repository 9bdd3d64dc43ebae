import { isAddress, type Abi, type AbiFunction, type AbiParameter, type Hex } from 'viem';
import { getAbiItem } from 'viem/utils';
import { MAX_CALL_DATA_BYTES } from '../sources/call-data.ts';

export interface AllowlistOptions {
  /** The contracts whose `view` and `pure` functions are shared. */
  contracts?: readonly string[];
  /** Further such contracts, whose results do not depend on `msg.sender`. They are shared also where plain viem has another caller than a feed. */
  callerIndependentContracts?: readonly string[];
  /** Further addresses whose balances are shared, and which may be arguments of a shared call. */
  addresses?: readonly string[];
  /** The functions whose arguments of other types than `address` are public, and the same for many users. */
  functionsWithPublicArguments?: readonly string[];
}

export interface ContractRead {
  address: string;
  abi: Abi | readonly unknown[];
  functionName: string;
  args?: readonly unknown[] | undefined;
}

function normalizeAddresses(name: string, addresses: unknown): string[] {
  if (!Array.isArray(addresses)) throw new TypeError(`${name} is ${JSON.stringify(addresses)}, expected an array of addresses`);
  return addresses.map((address: string, index) => {
    if (!isAddress(address, { strict: false })) throw new TypeError(`${name}[${index}] is ${JSON.stringify(address)}, expected an address of 0x and 40 hex digits`);
    return address.toLowerCase();
  });
}

/** Returns the function that `read` calls, if the ABI declares that it cannot write. */
function findReadOnlyFunction({ abi, functionName, args = [] }: ContractRead): AbiFunction | undefined {
  try {
    const item = getAbiItem({ abi: abi as Abi, name: functionName, args }) as AbiFunction | undefined;
    return item?.stateMutability === 'view' || item?.stateMutability === 'pure' ? item : undefined;
  } catch {
    return undefined; // The arguments fit several overloads.
  }
}

/** Decides which reads are public. A read with an address that the application has not listed never is. */
export class Allowlist {
  private readonly contracts: Set<string>;
  private readonly callerIndependentContracts: Set<string>;
  private readonly addresses: Set<string>;
  private readonly functionsWithPublicArguments: Set<string>;

  constructor({ contracts = [], callerIndependentContracts = [], addresses = [], functionsWithPublicArguments = [] }: AllowlistOptions) {
    this.callerIndependentContracts = new Set(normalizeAddresses('callerIndependentContracts', callerIndependentContracts));
    this.contracts = new Set([...normalizeAddresses('contracts', contracts), ...this.callerIndependentContracts]);
    this.addresses = new Set([...this.contracts, ...normalizeAddresses('addresses', addresses)]);
    this.functionsWithPublicArguments = new Set(functionsWithPublicArguments);
  }

  hasAddress(address: unknown): boolean {
    return this.addresses.has(String(address).toLowerCase());
  }

  isCallerIndependent(address: string): boolean {
    return this.callerIndependentContracts.has(address.toLowerCase());
  }

  /** `data` is the encoding of the call. A function that may write is not shared, because later calls of a feed would see its effects. */
  hasCall(read: ContractRead, data: Hex): boolean {
    const { address, args = [] } = read;
    if (!this.contracts.has(String(address).toLowerCase()) || data.length / 2 - 1 > MAX_CALL_DATA_BYTES) return false;
    const item = findReadOnlyFunction(read);
    if (!item) return false;
    return (item.inputs ?? []).every((input, index) => this.hasArgument(input, args[index], this.functionsWithPublicArguments.has(item.name)));
  }

  /** Follows `type` alone, as viem's encoder does: some tools give every parameter `components`. */
  private hasArgument(parameter: AbiParameter, value: unknown, areOtherTypesPublic: boolean): boolean {
    const elementType = /^(.*)\[\d*\]$/.exec(parameter.type)?.[1];
    if (elementType) return (value as unknown[]).every((element) => this.hasArgument({ ...parameter, type: elementType }, element, areOtherTypesPublic));
    if (parameter.type !== 'tuple') return parameter.type === 'address' ? this.hasAddress(value) : areOtherTypesPublic;
    const { components } = parameter as { components: readonly AbiParameter[] };
    const members = value as Record<string | number, unknown>;
    return components.every((component, index) => this.hasArgument(component, members[Array.isArray(value) ? index : (component.name ?? '')], areOtherTypesPublic));
  }
}
