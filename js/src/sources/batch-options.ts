// The key `batch` of a source document, with the rules of internal/provider/http_batch.go and ethereum_batch.go.
import { quote, type Section } from './section.ts';
import { listPlaceholders } from './template.ts';

/** How one request names several feeds of an HTTP source. docs/sources.md specifies each key. */
export interface HttpBatchOptions {
  /** The placeholder that becomes a list. */
  parameter: string;
  /** The most values in one request. */
  limit: number;
  /** The text between two values, such as `&ids[]=`. Default: a comma. */
  separator?: string;
  /** The path of an array with one element per value, if `itemKey` is set. Default: the whole body. */
  items?: string;
  /** The path of the value within an element of `items`. */
  itemKey?: string;
  /** A public source needs this or `allowedPattern`. */
  allowedValues?: readonly string[];
  /** Characters and classes with quantifiers, such as `[a-z0-9-]{1,64}`. It must match the whole value. */
  allowedPattern?: string;
}

/** How one `eth_call` carries several `call` and `balances` feeds. docs/sources.md specifies each key. */
export interface EthereumBatchOptions {
  /** The most calls in one request; each address of `balances` is one. Default: 256. */
  limit?: number;
  /** The contracts and tokens whose calls are batched with those of other peers. */
  allowedContracts?: readonly string[];
  /** The gas of one request. Default: the node's own limit. */
  gasLimit?: number;
}

/** How one request names several feeds of an oracle. */
export interface OracleBatchOptions {
  /** The most ids in one request. */
  limit: number;
  /** The ids that are batched with those of other peers. Default: every id. */
  allowedValues?: readonly string[];
}

export const MAX_CALL_COUNT = 256;
/** Stands for an absent `gasLimit` in feed ids. It is not sent, because some nodes refuse more gas than their cap. */
export const UNDECLARED_GAS_LIMIT = 30_000_000;
const MAX_BATCH_LIMIT = 1000;
const MIN_GAS_LIMIT = 100_000;
const PATTERN_SYNTAX = /^(?:(?:[\w~:/@=,-]|\\[^\w\s]|\\[dw]|\[(?!\^)(?:[^[\]\\]|\\[^\w\s]|\\[dw])+\])(?:[?*+]|\{\d{1,3}(?:,\d{1,3})?\})?)+$/;

function checkLimit(batch: Section, maximum: number): void {
  if (batch.has('limit') && batch.getInteger('limit', maximum) === 0) batch.fail('limit', 'is 0, expected at least 1');
}

function checkRequiredLimit(batch: Section): void {
  if (!batch.has('limit')) batch.fail('limit', 'is missing: set the most values that the provider accepts in one request');
  checkLimit(batch, MAX_BATCH_LIMIT);
}

function compilePattern(text: string): RegExp | undefined {
  try {
    return /^[!-~]{1,256}$/.test(text) && PATTERN_SYNTAX.test(text) ? new RegExp(`^${text}$`) : undefined;
  } catch {
    return undefined; // A range or a quantifier is out of order.
  }
}

/** `requestNames` has the parameters in the URL, the body and a subscription, and `itemNames` those that select a feed's content. */
export function checkHttpBatch(root: Section, requestNames: string[], itemNames: string[]): void {
  if (!root.has('batch')) return;
  const batch = root.getSection('batch');
  batch.checkKeys('parameter limit separator items itemKey allowedValues allowedPattern');
  const parameter = batch.getString('parameter');
  if (!requestNames.includes(parameter)) batch.fail('parameter', `is ${quote(parameter)}, expected the name of a parameter in url or body`);
  checkRequiredLimit(batch);
  if (!/^[!-"$-z|~]+$/.test(batch.getString('separator', ','))) batch.fail('separator', 'is invalid, expected printable ASCII without spaces, # and braces');
  const paths = [batch.getString('items'), batch.getString('itemKey')];
  if (batch.has('items') && !batch.has('itemKey')) batch.fail('items', 'needs batch.itemKey');
  if (paths.flatMap(listPlaceholders).length > 0) batch.fail('items', 'or batch.itemKey has a placeholder, expected a fixed path');
  if (!batch.has('itemKey') && !itemNames.includes(parameter)) {
    batch.fail('itemKey', `is missing and response.content lacks {${parameter}}, so every feed would get the same content`);
  }
  batch.getStrings('allowedValues');
  const pattern = batch.getString('allowedPattern');
  if (batch.has('allowedPattern') && !compilePattern(pattern)) {
    batch.fail('allowedPattern', `is ${quote(pattern)}, expected characters and classes with quantifiers, such as [a-z0-9-]{1,64}`);
  }
  if (root.getString('scope') === 'public' && !batch.has('allowedValues') && !batch.has('allowedPattern')) {
    batch.fail('allowedValues', 'is missing: set it or batch.allowedPattern, because a peer requests values that other peers name');
  }
  if (root.getSection('timing').getString('mode') === 'long_poll') root.fail('batch', 'excludes the timing mode "long_poll", whose request names one version');
}

/** Returns values that are equal for equivalent declarations, and none without a declaration. `normalize` spells an allowed value. */
export function describeBatch(batch: object | undefined, defaults: object, normalize: (value: string) => string = String): object[] {
  const describeMember = ([key, value]: [string, unknown]): [string, unknown] => [key, Array.isArray(value) ? [...new Set((value as string[]).map(normalize))].sort() : value];
  return batch ? [Object.fromEntries(Object.entries({ ...defaults, ...batch }).map(describeMember))] : [];
}

export function checkOracleBatch(root: Section): void {
  if (!root.has('batch')) return;
  const batch = root.getSection('batch');
  batch.checkKeys('limit allowedValues');
  checkRequiredLimit(batch);
  batch.getStrings('allowedValues');
}

export function checkEthereumBatch(root: Section): void {
  const batch = root.getSection('batch');
  batch.checkKeys('limit allowedContracts gasLimit');
  checkLimit(batch, MAX_CALL_COUNT);
  for (const [index, text] of batch.getStrings('allowedContracts').entries()) {
    if (!/^(0x)?[0-9a-f]{40}$/i.test(text)) batch.fail(`allowedContracts.${index}`, `is ${quote(text)}, expected an address of 40 hex digits`);
  }
  const gasLimit = batch.getInteger('gasLimit', 2 ** 32);
  if (batch.has('gasLimit') && gasLimit < MIN_GAS_LIMIT) batch.fail('gasLimit', `is ${gasLimit}, expected at least ${MIN_GAS_LIMIT}`);
}
