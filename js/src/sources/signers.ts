import { checkKeys } from '../errors.ts';
import type { Signers } from '../types.ts';
import { Section } from './section.ts';

const MAX_SIGNER_COUNT = 32;
const MAX_SET_COUNT = 8;

export function checkSignerSet(set: Section): void {
  set.checkKeys('threshold keys');
  const threshold = set.getInteger('threshold', MAX_SIGNER_COUNT);
  const keys = set.getStrings('keys').map((key) => key.toLowerCase().replace(/^0x/, ''));
  const digitCount = keys[0]?.length === 64 ? 64 : 40;
  if (keys.length === 0 || keys.length > MAX_SIGNER_COUNT) set.fail('keys', `has ${keys.length} elements, expected 1 to ${MAX_SIGNER_COUNT}`);
  if (keys.some((key) => key.length !== digitCount || /[^0-9a-f]/.test(key))) set.fail('keys', `has an invalid element, expected ${digitCount} hex digits`);
  if (new Set(keys).size < keys.length) set.fail('keys', 'has an element twice');
  if (threshold < 1 || threshold > keys.length) set.fail('threshold', `is ${threshold}, expected 1 to ${keys.length}`);
}

/** Returns a copy of the signer sets by source key, or throws if the mesh engine would refuse them. */
export function parseSigners(value: unknown): Signers {
  checkKeys('signers', value);
  const root = new Section(JSON.parse(JSON.stringify(value)) as Record<string, unknown>, 'signers.');
  for (const key of root.listKeys()) {
    const sets = root.getValue(key, 'array') ?? [];
    if (sets.length === 0 || sets.length > MAX_SET_COUNT) root.fail(key, `is invalid, expected 1 to ${MAX_SET_COUNT} signer sets`);
    for (const set of sets) checkSignerSet(new Section({ [key]: set }, 'signers.').getSection(key));
  }
  return root.members as Signers;
}
