import { checkKeys, checkRange, toError } from './errors.ts';
import { parseRelease } from './release.ts';
import { parseSigners } from './sources/signers.ts';
import type { Mode, RemoteConfig, Rollout, Signers } from './types.ts';

const MODES: readonly Mode[] = ['off', 'direct', 'shadow', 'mesh'];
const DEFAULT_ROLLBACK_WINDOW_MS = 60_000;
const MAX_ROLLBACK_WINDOW_MS = 3_600_000;
/** Replaces an invalid cap if the previous file had none: its author did not mean unlimited polling. */
const FALLBACK_REQUESTS_PER_MINUTE = 1;
const MAX_TOTAL_REQUESTS_PER_MINUTE = 1e9;

export type ResolvedConfig = RemoteConfig & Required<Omit<RemoteConfig, 'signers' | 'minRelease' | 'maxTotalRequestsPerMinute'>>;

export function checkMode(name: string, mode: unknown): asserts mode is Mode {
  if (!MODES.includes(mode as Mode)) throw new TypeError(`${name} is ${JSON.stringify(mode)}, expected "off", "direct", "shadow" or "mesh"`);
}

/** Returns the configuration that has one mode and no cap. */
export function buildConfig(mode: Mode): ResolvedConfig {
  return { mode, sources: {}, rollbackWindowMs: DEFAULT_ROLLBACK_WINDOW_MS, maxRequestsPerMinute: Infinity };
}

function toLowerCaseKeys(name: string, value: unknown): Record<string, unknown> {
  checkKeys(name, value);
  return Object.fromEntries(Object.entries(value).map(([key, member]) => [key.toLowerCase(), member]));
}

/** Reports whether at most `limit` insertions, deletions and substitutions turn `a` into `b`. */
function isWithinEditDistance(a: string, b: string, limit: number): boolean {
  if (Math.abs(a.length - b.length) > limit) return false;
  if (a === '' || b === '') return true;
  if (a[0] === b[0]) return isWithinEditDistance(a.slice(1), b.slice(1), limit);
  return limit > 0 && [[a.slice(1), b], [a, b.slice(1)], [a.slice(1), b.slice(1)]].some(([x = '', y = '']) => isWithinEditDistance(x, y, limit - 1));
}

/** Returns the field `name`. Throws if it is missing and another is a misspelling of it, because its default would undo a restriction. A name that begins with a symbol is a disabled field. */
function getRestriction(fields: Record<string, unknown>, name: string): unknown {
  const key = name.toLowerCase();
  const misspelled = key in fields ? undefined : Object.keys(fields).find((other) => /^\s*[a-z]/.test(other) && isWithinEditDistance(other.replace(/[^a-z]/g, ''), key, 2));
  if (misspelled !== undefined) throw new TypeError(`the field "${misspelled}" is unknown, expected "${name}"`);
  return fields[key] ?? undefined;
}

function parseNumber(name: string, value: unknown, maximum: number, minimum = 0): number {
  const number = typeof value === 'string' && /\d/.test(value) && !Number.isNaN(Number(value)) ? Number(value) : value;
  checkRange(name, number, minimum, maximum);
  return number;
}

function parseMinRelease(value: unknown): RemoteConfig['minRelease'] {
  if (value !== undefined) parseRelease('minRelease', value);
  return value as RemoteConfig['minRelease'];
}

function parseRollout(name: string, value: unknown): Rollout {
  if (typeof value !== 'object') {
    const mode = typeof value === 'string' ? value.trim().toLowerCase() : value;
    checkMode(name, mode);
    return mode;
  }
  const percentages = toLowerCaseKeys(name, value);
  checkKeys(name, percentages, ['mesh', 'shadow']);
  // The sum may exceed 100: `mesh` is assigned first, so raising it takes browsers from `shadow`.
  const mesh = parseNumber(`${name}.mesh`, percentages.mesh ?? 0, 100);
  return { mesh, shadow: parseNumber(`${name}.shadow`, percentages.shadow ?? 0, 100) };
}

/**
 * Reads each field by itself, so that an invalid one cannot block a rollback: it is listed in `problems` and
 * replaced, an invalid mode by `direct`. Unknown fields are ignored, because tabs of an earlier release must
 * obey a file for a later one. Throws only if `text` is not a JSON object.
 */
export function parseRemoteConfig(text: string, previousCap = Infinity, previousSigners?: Signers, previousTotalCap?: number): { config: ResolvedConfig; problems: string[] } {
  const fields = toLowerCaseKeys('the document', JSON.parse(text));
  const problems: string[] = [];
  const parseField = <T>(parse: () => T, fallback: T): T => {
    try {
      return parse();
    } catch (error) {
      problems.push(toError(error).message);
      return fallback;
    }
  };

  const mode = parseField(() => parseRollout('mode', fields.mode), 'direct');
  const fallbackMode = mode === 'off' ? mode : 'direct';
  const listed = fields.sources ?? {};
  const entries = parseField(() => (checkKeys('sources', listed), Object.entries(listed)), undefined);
  const config = {
    // Invalid `sources` may have been meant to roll any source back.
    mode: entries ? mode : fallbackMode,
    sources: Object.fromEntries((entries ?? []).map(([key, value]) => [key, parseField(() => parseRollout(`sources["${key}"]`, value), fallbackMode)])),
    rollbackWindowMs: parseField(
      () => parseNumber('rollbackWindowMs', fields.rollbackwindowms ?? DEFAULT_ROLLBACK_WINDOW_MS, MAX_ROLLBACK_WINDOW_MS),
      DEFAULT_ROLLBACK_WINDOW_MS,
    ),
    maxRequestsPerMinute: parseField(
      () => parseNumber('maxRequestsPerMinute', getRestriction(fields, 'maxRequestsPerMinute') ?? Infinity, Infinity),
      previousCap < Infinity ? previousCap : FALLBACK_REQUESTS_PER_MINUTE,
    ),
    maxTotalRequestsPerMinute: parseField(() => {
      const value = getRestriction(fields, 'maxTotalRequestsPerMinute');
      return value === undefined ? undefined : parseNumber('maxTotalRequestsPerMinute', value, MAX_TOTAL_REQUESTS_PER_MINUTE, 1);
    }, previousTotalCap),
    minRelease: parseField(() => parseMinRelease(getRestriction(fields, 'minRelease')), undefined),
    signers: parseField(() => (getRestriction(fields, 'signers') === undefined ? undefined : parseSigners(fields.signers)), previousSigners),
  };
  return { config, problems };
}
