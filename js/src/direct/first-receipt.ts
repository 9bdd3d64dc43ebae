import { sha256 } from '@noble/hashes/sha2.js';
import { getMaxInterval, type Contract, type Sample } from '../lease/contract.ts';
import { hasSameContent } from '../lease/history.ts';
import { MAX_FEED_COUNT } from '../value-store.ts';

/** A sample, and a local time at which the provider had already returned it. */
export interface Receipt {
  sample: Sample;
  receivedAt: number;
}

/** Returns the earliest of `receipts` that `fetched` repeats, with the same times. */
export function findFirstReceipt(contract: Contract, fetched: Sample, receipts: (Receipt | undefined)[]): Receipt | undefined {
  const isRepeated = (sample: Sample): boolean => {
    if (contract.hasSampleVersions) return sample.content !== undefined && sample.asOf === fetched.asOf && hasSameContent(sample, fetched);
    // Without versions or content, only `asOf` identifies a private feed's stored sample.
    const isSameVersion = contract.isUnversioned ? sample.content !== undefined || sample.asOf !== 0 : sample.version === fetched.version;
    return isSameVersion && sample.publishedAt === fetched.publishedAt && sample.asOf === fetched.asOf && hasSameContent(sample, fetched);
  };
  return receipts.filter((receipt): receipt is Receipt => receipt !== undefined && isRepeated(receipt.sample)).sort((a, b) => a.receivedAt - b.receivedAt)[0];
}

/** The first receipt of each private feed's last content, which is not stored. It has a hash in place of that content. */
export class PrivateReceipts {
  /** By feed id, oldest first. */
  private readonly receipts = new Map<string, Receipt>();

  /** Returns the earlier receipt that `current` repeats. Without one, `current` becomes the feed's. */
  findOrAdd(id: string, contract: Contract, current: Receipt): Receipt | undefined {
    const sample = { ...current.sample, content: sha256(current.sample.content ?? new Uint8Array()) };
    const first = findFirstReceipt(contract, sample, [this.receipts.get(id)]);
    if (first) return { sample: current.sample, receivedAt: first.receivedAt };
    this.receipts.delete(id);
    const [oldestId = id] = this.receipts.set(id, { sample, receivedAt: current.receivedAt }).keys();
    if (this.receipts.size > MAX_FEED_COUNT) this.receipts.delete(oldestId);
    return undefined;
  }
}

/** Returns the latest `Evidence.leaseAt` of `fetched`, which has no `asOf` and which the provider had already returned at `receivedAt`. */
export function getReceiptLimit(contract: Contract, fetched: Sample, receivedAt: number): number {
  return receivedAt + (getMaxInterval(contract, fetched)[0] || Infinity);
}
