import type { EthereumBlock } from '../sources/ethereum-types.ts';

/** Covers the blocks that lagging replicas return. An older block costs another check. */
const MAX_KNOWN_HASH_COUNT = 32;

type BlockLink = Pick<EthereumBlock, 'hash' | 'parentHash'>;

/** What the checks of a page have shown about its node, as provider.chainEvidence. provider.Check explains them. */
export class ChainCheck {
  /** Recent blocks of the declared chain, oldest first. */
  private knownHashes: string[] = [];
  /** Set once the opcode BALANCE has equaled eth_getBalance. */
  private hasEqualBalance = false;
  /** Set once it has for a balance other than zero. */
  private hasEqualUnit = false;

  /** Reports whether `block` or its parent is a known block. */
  isLinked({ hash, parentHash }: BlockLink): boolean {
    return this.knownHashes.includes(hash) || this.knownHashes.includes(parentHash);
  }

  addBlock({ hash, parentHash }: BlockLink): void {
    // Every chain's first block has the parent zero.
    const hashes = [parentHash, hash].filter((candidate) => BigInt(candidate) !== 0n);
    this.knownHashes = [...new Set([...this.knownHashes, ...hashes])].slice(-MAX_KNOWN_HASH_COUNT);
  }

  /** Reports whether an earlier comparison covers `balance`. */
  coversBalance(balance: bigint): boolean {
    return balance === 0n ? this.hasEqualBalance : this.hasEqualUnit;
  }

  addEqualBalance(balance: bigint): void {
    this.hasEqualBalance = true;
    this.hasEqualUnit ||= balance !== 0n;
  }
}
