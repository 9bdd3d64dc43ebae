/** Returns the result of the eth_call that checks the chain, from a node without ArbSys. */
export function encodeChainState(number: number, timestamp: number, chainId: number): string {
  return `0x${[number, timestamp, chainId, 1].map((word) => word.toString(16).padStart(64, '0')).join('')}`;
}
