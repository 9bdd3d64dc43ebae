import { checkKeys } from './errors.ts';
import type { FeedValue, GetOptions } from './types.ts';

/** Ends a `get` without a hash if the version number may name several contents, as after a reorg or a restart of the provider's numbering. */
export class UnconfirmedVersionError<T = unknown> extends Error {
  override readonly name = 'UnconfirmedVersionError';
  /** The contents that were found, in no order. A later one can be missing if its holders are not reachable. It omits those that the feed's `parse` or `validate` rejects. */
  readonly values: FeedValue<T>[];

  constructor(version: bigint, values: FeedValue<T>[]) {
    super(`version ${version} may have other contents than those found: use values, or pass one of the hashes ${values.map(({ hash }) => hash).join(', ')} to get`);
    this.values = values;
  }
}

/** Throws the reason of the first content if none of them decodes. */
export async function buildUnconfirmedError<T>(version: bigint, contents: Promise<FeedValue<T>>[]): Promise<UnconfirmedVersionError<T>> {
  const values = (await Promise.allSettled(contents)).flatMap((result) => (result.status === 'fulfilled' ? [result.value] : []));
  if (values.length === 0) await contents[0];
  return new UnconfirmedVersionError(version, values);
}

export function checkGetArguments(version: bigint | number, options: GetOptions): void {
  const isInteger = typeof version === 'bigint' || Number.isSafeInteger(version);
  if (!isInteger || version < 0 || version >= 2n ** 64n) throw new RangeError(`version is ${version}, expected an integer from 0 to 2^64 - 1`);
  checkKeys('options', options, ['hash']);
  const { hash } = options;
  if (hash !== undefined && (typeof hash !== 'string' || !/^[0-9a-f]{64}$/i.test(hash))) {
    throw new TypeError(`hash is ${JSON.stringify(hash)}, expected 64 hex digits`);
  }
}
