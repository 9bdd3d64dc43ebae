/** Returns the result of the eth_call that checks the chain, from a node without ArbSys. */
export function encodeChainState(number: number, timestamp: number, chainId: number): string {
  return `0x${[number, timestamp, chainId, 1].map((word) => word.toString(16).padStart(64, '0')).join('')}`;
}

/** Returns the result of `requestBody` if it is an eth_getBalance, from a node that agrees with `contents`: their balance of that address, or else their first result of one word. */
export function findBalanceResult(requestBody: string, contents: string): string | undefined {
  const address = /"eth_getBalance","params":\["(\w+)"/.exec(requestBody)?.[1];
  return address && `0x${BigInt((new RegExp(`"${address}":"(\\d+)"`).exec(contents) ?? /"(0x\w{64})"/.exec(contents))?.[1] ?? 0).toString(16)}`;
}
