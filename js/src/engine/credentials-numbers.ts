import type { FeedDefinition } from '../sources/feed-definition.ts';

interface NumberedCredentials {
  requestSettings: string;
  fetch: unknown;
  number: number;
}

/** A page can attach to one Worker several times, so its numbers are unique across all instances. */
let numberCount = 0;

/** Numbers the credentials of each source, so that a Worker which sees only masks can tell rejected ones from their successors. */
export class CredentialsNumbers {
  private readonly lastBySource = new Map<string, NumberedCredentials>();

  /** The number rises whenever `feed` has other credentials than the last feed of its source. */
  getNumber({ key, requestSettings, options: { fetch } }: FeedDefinition): number {
    const last = this.lastBySource.get(key);
    if (last?.requestSettings === requestSettings && last.fetch === fetch) return last.number;
    const number = ++numberCount;
    this.lastBySource.set(key, { requestSettings, fetch, number });
    return number;
  }
}
