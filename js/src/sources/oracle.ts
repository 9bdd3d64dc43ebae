import { parseJson } from '../direct/json.ts';
import { VerifiedFormat } from '../direct/verified-format.ts';
import { checkKeys } from '../errors.ts';
import type { Feed, FeedParameters, PublishDelay, SignerSet, Source } from '../types.ts';
import { checkOracleBatch, describeBatch, type OracleBatchOptions } from './batch-options.ts';
import { checkCommonKeys, hasSchedule } from './check-document.ts';
import type { CommonSourceOptions, Proxied } from './common-options.ts';
import { hashEndpoint } from './endpoint.ts';
import { defineFeed, readDocument } from './feed-definition.ts';
import { checkParameters } from './http-source.ts';
import type { Section } from './section.ts';
import { checkSignerSet } from './signers.ts';

const DEFAULT_PERIOD_MS = 2000;
/** An update counts its feeds in one byte. */
const MAX_UPDATE_FEED_COUNT = 255;

export interface OracleOptions extends Omit<CommonSourceOptions, 'trust' | 'timing'> {
  scheme: 'pyth-hermes' | 'pyth-pro-ed25519' | 'pyth-pro-ecdsa' | (string & {});
  /** Default: the scheme's name. */
  key?: string;
  /** Replaces the provider's production signers, and is part of the feeds' identity. Rotate with the `signers` of the mesh. */
  signers?: SignerSet;
  /** Default: a sample every `pollIntervalMs`, or else every 2,000 ms. */
  timing?: ({ mode: 'sampled'; periodMs: number } & Partial<PublishDelay>) | PublishDelay;
  /** Lets one request name several feeds. */
  batch?: OracleBatchOptions;
  /** Reads the oracle's stream in place of polling it. The `url` of Pyth Pro must then be that of its WebSocket. */
  stream?: boolean;
}

/** The price is exactly `price` * 10^`exponent`, and likewise for `confidence`. */
export interface OraclePrice {
  /** The nearest number to the price. */
  value: number;
  price: bigint;
  /** It is undefined while the oracle has none for the price. */
  confidence: bigint | undefined;
  exponent: number;
  /** When the price was last updated, in Unix milliseconds. It stands still while a market is closed. */
  publishTime: number;
}

/** Only the WebAssembly module knows the schemes, so it checks their names, and the form of their keys and ids, on first use. */
function checkOracleDocument(root: Section): void {
  if (root.getString('scheme') === '') root.fail('scheme', 'is missing, expected a name such as "pyth-hermes"');
  if (root.has('trust')) root.fail('trust', "is set, but every peer verifies an oracle's proof: remove it");
  const secrets = root.getSection('secrets');
  const parameter = checkCommonKeys(root, 'scheme signers batch stream', true).find((name) => !secrets.has(name));
  if (parameter) root.fail('url', `has the placeholder {${parameter}}, expected its value in secrets`);
  const timing = root.getSection('timing');
  if (hasSchedule(root) && timing.getString('mode') !== 'sampled') timing.fail('mode', 'must be "sampled": an oracle signs new prices continuously');
  if (root.has('signers')) checkSignerSet(root.getSection('signers'));
  root.getValue('stream', 'boolean');
  checkOracleBatch(root);
}

/** The spellings of one 32-byte id are one feed. */
const normalizeId = (id: string): string => id.replace(/^(?:0x)?([0-9a-f]{64})$/i, (_, digits: string) => digits.toLowerCase());

function parsePrice(content: Uint8Array): OraclePrice {
  const { price, confidence = '0', exponent, publishTime } = parseJson(content) as { price: string; confidence?: string; exponent: number; publishTime: number };
  // Releases up to 0.3.0 stored an absent confidence as 0.
  return { value: Number(`${price}e${exponent}`), price: BigInt(price), confidence: BigInt(confidence) || undefined, exponent, publishTime };
}

/** Declares a price oracle, whose proofs every tab verifies in every mode. `url` is the base of its API. */
export function oracle(declared: OracleOptions | Proxied<OracleOptions>): Source<OraclePrice, 'id'> {
  checkKeys('the argument of oracle', declared);
  const { document: members, options, schedule } = readDocument<OracleOptions>(declared, ['fetch'], checkOracleDocument);
  const { scheme, signers, pollIntervalMs } = options;
  const key = options.key || scheme;
  const document = { ...members, key, kind: 'oracle' };
  const endpoint = hashEndpoint(options, [scheme, signers], ...describeBatch(options.batch, { allowedValues: [] }, normalizeId), ...(options.stream ? ['stream'] : []));
  const timing = schedule ?? { mode: 'sampled', periodMs: pollIntervalMs ?? DEFAULT_PERIOD_MS };

  const withParameters = (values: FeedParameters): Feed<OraclePrice> => {
    checkParameters(key, { ...values }, ['id']);
    const parameters = { id: normalizeId(String(values.id)) };
    const format = new VerifiedFormat(document, parameters, options.batch && { key: JSON.stringify(document), weight: 1 / Math.min(options.batch.limit, MAX_UPDATE_FEED_COUNT) });
    return defineFeed({ key, parameters, options, timing, document, endpoint, identity: scheme, format1Identity: scheme, isVersioned: true, format, parse: parsePrice });
  };
  return { id: key, key, parameters: {}, withParameters };
}
