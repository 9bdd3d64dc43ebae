/** One version of a feed, as it is displayed and stored. */
export interface Entry {
  /** Counts the times that the provider's numbering was abandoned; a value's epoch adds the page's `StartEpoch`. Entries are ordered by epoch, version and revision. */
  epoch: number;
  version: bigint;
  /** Orders different contents under one version. */
  revision: bigint;
  content: Uint8Array;
  publishedAt: number | undefined;
  /** The provider's time at which the entry was current when it was first shown. Earlier releases did not store it. */
  asOf?: number | undefined;
  /** The provider's hint, if the version was polled. Earlier releases did not store it. */
  nextAt?: number | undefined;
  /** The core's encoded record, if the version came through the mesh engine. */
  record: Uint8Array | undefined;
}

/** An entry of a private source has no content: only its version is kept. */
export type StoredEntry = Omit<Entry, 'content'> & {
  content: Uint8Array | undefined;
  /** The fingerprint of the credentials of a private source without `owner`. Earlier releases did not store it. */
  fingerprint?: string | undefined;
};

export type Row = StoredEntry & { storedAt: number };

type Position = Pick<Entry, 'epoch' | 'version' | 'revision'>;

export function isBefore(a: Position, b: Position): boolean {
  return a.epoch !== b.epoch ? a.epoch < b.epoch : a.version !== b.version ? a.version < b.version : a.revision < b.revision;
}
