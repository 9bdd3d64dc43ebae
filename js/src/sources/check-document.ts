// The rules of internal/provider's ParseSource, so that a source fails when it is declared and not when it is rolled out
// to the mesh. testdata/parsing-cases.json holds the two implementations to the same results.
import { parseTree } from '../direct/json.ts';
import { checkEthereumBatch, checkHttpBatch } from './batch-options.ts';
import { getJsonType, quote, Section } from './section.ts';
import { checkStreamKeys, checkStreamRules } from './stream-options.ts';
import { expandTemplate, listPlaceholders, listStrings, splitTemplate } from './template.ts';

const COMMON_KEYS = 'kind key scope owner trust proxy provider url endpointGroup headers secrets timing pollIntervalMs cacheBusting maxRequestsPerMinute maxVersionsPerSecond';
const MAX_SOURCE_BYTES = 128 << 10;
export const MAX_LABEL_BYTES = 256;
const MIN_PERIOD_MS = 100;
const TIME_FORMATS = ['unixMs', 'unixSeconds', 'rfc3339'];
const HEADER_NAME = /^[\w.~-]+$/;
const TRUST_CHOICES = 'set {"publicKey": KEY} to check the provider\'s Ed25519 signature, or "trustPeers" to accept that any peer can forge the content';

export const countBytes = (text: string): number => new TextEncoder().encode(text).length;

export const isPublicKey = (text: string): boolean => /^((0x)?[0-9a-f]{64}|([a-z0-9+/]{43}|[\w-]{43})=*)$/i.test(text.replace(/[\r\n]/g, ''));

/** Returns a reader of a JSON copy of `document`, which has no functions and no undefined values. */
export function openDocument(document: object): Section {
  const prefix = `source ${quote('key' in document && typeof document.key === 'string' ? document.key : '')}: `;
  const text = JSON.stringify(document, (key, value: unknown) => {
    if (typeof value === 'number' && !Number.isFinite(value)) throw new TypeError(`${prefix}${key} is ${value}, expected a finite number`);
    return value;
  });
  if (countBytes(text) > MAX_SOURCE_BYTES) throw new TypeError(`source has ${countBytes(text)} bytes, expected at most ${MAX_SOURCE_BYTES}`);
  parseTree(text); // Checks the depth.
  return new Section(JSON.parse(text) as Record<string, unknown>, prefix);
}

/** Checks the keys of every kind of source. Returns the names of the URL's placeholders. */
export function checkCommonKeys(root: Section, kindKeys: string, hasProofs = false): string[] {
  root.checkKeys(`${COMMON_KEYS} ${kindKeys}`);
  for (const key of ['key', 'provider']) {
    const size = countBytes(root.getString(key));
    if (size > MAX_LABEL_BYTES) root.fail(key, `has ${size} bytes, expected at most ${MAX_LABEL_BYTES}`);
  }
  const pollIntervalMs = root.getMilliseconds('pollIntervalMs');
  if (root.has('pollIntervalMs') && pollIntervalMs < MIN_PERIOD_MS) root.fail('pollIntervalMs', `is ${pollIntervalMs}, expected at least ${MIN_PERIOD_MS}`);
  root.getValue('cacheBusting', 'boolean');
  root.getNumber('maxRequestsPerMinute', 2 ** 20);
  root.getInteger('maxVersionsPerSecond', 2 ** 53);
  checkSharing(root, hasProofs);
  checkTiming(root.getSection('timing'));
  checkHeaders(root);
  return checkUrl(root);
}

function checkSharing(root: Section, hasProofs: boolean): void {
  if (!root.has('scope')) {
    root.fail('scope', 'is missing: set "public" to share the feed\'s name and content with other peers, or "private" to fetch it alone and send nothing about it');
  }
  const isPrivate = root.getChoice('scope', ['public', 'private']) === 'private';
  const owner = root.getString('owner');
  if (root.has('owner') && !isPrivate) root.fail('owner', 'is set in a public source, expected it only with "scope": "private"');
  if (root.has('owner') && owner === '') root.fail('owner', 'is empty, expected a stable id of the user');
  if (root.hasString('trust')) {
    if (root.getString('trust').toLowerCase() !== 'trustpeers') root.fail('trust', `is ${quote(root.getString('trust'))}: ${TRUST_CHOICES}`);
    root.members.trust = 'trustPeers';
    return;
  }
  const trust = root.getSection('trust');
  trust.checkKeys('publicKey trustPeers');
  const trustsPeers = trust.getValue('trustPeers', 'boolean');
  if (!trust.has('publicKey')) {
    if (!trustsPeers && !isPrivate && !hasProofs) root.fail('trust', `is missing, and a content hash does not prove what the provider said: ${TRUST_CHOICES}`);
    if (root.has('trust')) root.members.trust = 'trustPeers';
  } else if (trustsPeers) {
    root.fail('trust', `has both publicKey and trustPeers: ${TRUST_CHOICES}`);
  } else if (!isPublicKey(trust.getString('publicKey'))) {
    trust.fail('publicKey', 'is invalid, expected 32 bytes in base64 or hex');
  }
}

function checkTiming(timing: Section): void {
  timing.checkKeys('mode periodMs jitterMs minIntervalMs maxIntervalMs maxLagMs publishDelayMs hasSlotTimes afterParameter');
  const mode = timing.getChoice('mode', ['none', 'declared', 'hint', 'long_poll', 'sampled']);
  const [periodMs = 0, minIntervalMs = 0, maxIntervalMs = 0] = ['periodMs', 'minIntervalMs', 'maxIntervalMs', 'jitterMs', 'maxLagMs', 'publishDelayMs'].map((key) => timing.getMilliseconds(key));
  if (mode === 'long_poll') timing.getString('afterParameter');
  if (mode === 'declared' || mode === 'sampled') {
    if (!timing.has('periodMs')) timing.fail('periodMs', 'is missing');
    if (periodMs < MIN_PERIOD_MS) timing.fail('periodMs', `is ${periodMs}, expected at least ${MIN_PERIOD_MS}`);
  } else if (periodMs !== 0) {
    timing.fail('periodMs', 'needs the mode "declared" or "sampled"');
  }
  if (maxIntervalMs !== 0 && maxIntervalMs < minIntervalMs) timing.fail('maxIntervalMs', 'is less than minIntervalMs');
  if (timing.getValue('hasSlotTimes', 'boolean') && mode !== 'declared') timing.fail('hasSlotTimes', 'needs the mode "declared"');
}

/** Returns whether a document replaces the default schedule of its kind, which `timing.publishDelayMs` alone does not. */
export function hasSchedule(root: Section): boolean {
  return root.has('timing') && root.getSection('timing').listKeys().join() !== 'publishDelayMs';
}

/** The message omits the name, which may be a whole header line with its credential. */
const describeInvalidName = (index: number, characters: string): string => `has the invalid name of member ${index + 1}, expected only ${characters}`;

function checkHeaders(root: Section): void {
  const [secrets, headers] = [root.getSection('secrets'), root.getSection('headers')];
  for (const [index, name] of secrets.listKeys().entries()) {
    if (!/^\w+$/.test(name)) root.fail('secrets', describeInvalidName(index, 'letters, digits and _'));
    if (secrets.getString(name) === '') secrets.fail(name, 'is empty');
  }
  for (const [index, name] of headers.listKeys().entries()) {
    if (!HEADER_NAME.test(name)) root.fail('headers', describeInvalidName(index, 'letters, digits and - _ . ~'));
    const value = expandTemplate(headers.getString(name), secrets.members as Record<string, string>);
    if (/[^ -~]/.test(value)) headers.fail(name, 'has a line break or another character outside printable ASCII');
  }
}

function checkUrl(root: Section): string[] {
  const url = root.getString('url');
  const [start = '', ...remainder] = splitTemplate(url);
  const authority = /^(?:http|ws)s?:\/\/([^/?]*)([/?]?)/i.exec(start);
  if (url === '') root.fail('url', 'is missing');
  if (/^ws/i.test(url) && authority && !root.members.stream) root.fail('url', 'is a WebSocket, which needs the key stream');
  if (!authority && !/^\/[^/\\{]/.test(url)) root.fail('url', 'must start with http://, https:// or, in a browser, /path');
  if (authority?.[2] === '' && remainder.length > 0) root.fail('url', 'has a placeholder in its host, expected placeholders only in the path and the query');
  if (authority?.[1] === '') root.fail('url', 'has no host');
  const port = /:(.*)/.exec(authority?.[1]?.replace(/.*[@\]]/, '') ?? '')?.[1] ?? '';
  if (/\D/.test(port) || Number(port) > 65535) root.fail('url', 'has an invalid port, or a password whose / or ? is not percent-encoded');
  if (/[^!-\uffff]|#/.test(url)) root.fail('url', 'has white space, a control character or #, expected them percent-encoded');
  if (root.has('endpointGroup') && root.getString('endpointGroup') === '') root.fail('endpointGroup', 'is empty');
  return listPlaceholders(url);
}

/** Returns the path of a field, or "" if it has none. */
function checkField(response: Section, key: string, formats: string[]): string {
  if (!response.has(key) || response.hasString(key)) return response.getString(key);
  const location = response.getSection(key);
  location.checkKeys('path header format');
  if (location.has('path') === location.has('header')) response.fail(key, 'needs either path or header');
  if (location.has('header') && !HEADER_NAME.test(location.getString('header'))) location.fail('header', `is the invalid name ${quote(location.getString('header'))}`);
  location.getChoice('format', formats);
  return location.getString('path');
}

/** Returns the paths of a response layout. */
function checkResponse(response: Section): string[] {
  response.checkKeys('version content encoding select omit publishedAt asOf nextAt signature unchanged error');
  response.getChoice('encoding', ['json', 'base64', 'text']);
  return [
    response.getString('content'),
    ...['select', 'omit'].flatMap((key) => response.getStrings(key).map((path) => path || response.fail(key, 'has an empty path'))),
    ...['version', 'signature', 'unchanged', 'error'].map((key) => checkField(response, key, ['decimal', 'hex', ...TIME_FORMATS])),
    ...['publishedAt', 'asOf', 'nextAt'].map((key) => checkField(response, key, TIME_FORMATS)),
  ];
}

/** Checks a document of the kind `http`. Returns the names of its parameters, sorted. */
export function checkHttpDocument(root: Section): string[] {
  if (root.getString('key') === '') root.fail('key', 'is missing: name the data and its format, such as "prices/v1"');
  const urlNames = checkCommonKeys(root, 'feed method body response hasReorgs batch stream');
  const streamNames = checkStreamKeys(root);
  const { body } = root.members;
  if (body !== undefined && typeof body !== 'object') root.fail('body', `has type ${getJsonType(body)}, expected object or array`);
  const method = root.getString('method', body ? 'POST' : 'GET').toUpperCase();
  if (method !== 'POST' && (method !== 'GET' || body)) root.fail('method', `is ${quote(method)}, expected POST, or GET with no body`);

  const isEnvelope = root.hasString('response') && root.getChoice('response', ['envelope']) === 'envelope';
  const response = isEnvelope ? new Section({}, '') : root.getSection('response');
  const hasField = (key: string): boolean => isEnvelope || response.has(key);
  const feed = root.getString('feed');
  const secrets = root.getSection('secrets');
  const publicNames = [...[feed, checkField(root.getSection('stream'), 'heartbeatTime', TIME_FORMATS), ...checkResponse(response)].flatMap(listPlaceholders), ...streamNames.matched];
  const exposedSecret = publicNames.find((name) => secrets.has(name));
  if (exposedSecret) secrets.fail(exposedSecret, 'appears in feed or response, expected it only in url, headers and body');
  const requestNames = [...urlNames, ...listStrings(body).flatMap(listPlaceholders), ...streamNames.subscribed].filter((name) => !secrets.has(name));
  const names = [...new Set([...publicNames, ...requestNames, ...streamNames.sent.filter((name) => !secrets.has(name))])].sort();
  const missingName = names.find((name) => root.has('feed') && !listPlaceholders(feed).includes(name));
  if (missingName) root.fail('feed', `lacks {${missingName}}, so different feeds would share one name`);
  if (splitTemplate(feed).slice(1, -1).some((part, index) => index % 2 === 1 && !/[/:,&=]/.test(part))) {
    root.fail('feed', 'needs one of / : , & = between placeholders, or different feeds could share one name');
  }

  const isSigned = !root.hasString('trust') && root.has('trust');
  const isFiltered = response.getStrings('select').length + response.getStrings('omit').length > 0;
  const hasReorgs = root.getValue('hasReorgs', 'boolean');
  const mode = root.getSection('timing').getString('mode');
  if (isSigned && !(hasField('signature') && hasField('version'))) root.fail('trust.publicKey', 'needs response.signature and response.version');
  if (isSigned && (isFiltered || hasReorgs)) {
    root.fail('trust.publicKey', 'excludes response.select, response.omit and hasReorgs: the provider signs one content per version');
  }
  if (isFiltered && response.getString('encoding', 'json') !== 'json') root.fail('response.encoding', 'must be "json" with response.select or response.omit');
  if (mode === 'hint' && !hasField('nextAt')) root.fail('timing.mode', '"hint" needs response.nextAt');
  if ((mode === 'long_poll' || hasField('unchanged')) && !hasField('version')) {
    root.fail('response.version', 'is missing, and a long poll or response.unchanged needs it');
  }
  const contentNames = listPlaceholders(response.getString('content'));
  checkHttpBatch(root, requestNames, [...contentNames, ...streamNames.routing]);
  if (root.has('stream')) {
    const batch = root.getSection('batch');
    const fields = [...Object.values(response.members), root.getSection('stream').members.heartbeatTime] as ({ header?: string; format?: string } | undefined)[];
    checkStreamRules(root, {
      isSigned,
      hasTimes: hasField('publishedAt') || hasField('asOf') || TIME_FORMATS.includes((response.members.version as { format?: string } | undefined)?.format ?? ''),
      hasHeaderField: fields.some((field) => field?.header !== undefined),
      hasItemPath: batch.has('itemKey') || contentNames.includes(batch.getString('parameter')),
    });
  }
  return names;
}

/** Checks a document of the kind `ethereum`, without the keys of its query. */
export function checkEthereumDocument(root: Section): void {
  const secrets = root.getSection('secrets');
  const parameter = checkCommonKeys(root, 'chainId blockTimeMs blockTag multicall batch').find((name) => !secrets.has(name));
  if (parameter) root.fail('url', `has the placeholder {${parameter}}, expected its value in secrets`);
  const chainId = root.getInteger('chainId', 2 ** 53) || root.fail('chainId', 'is missing: it keeps the feeds of different chains apart');
  if (!root.hasString('trust') && root.has('trust')) root.fail('trust.publicKey', 'is set, but Ethereum nodes do not sign responses: set trust to "trustPeers"');
  const timing = root.getSection('timing');
  if (['hint', 'long_poll'].includes(timing.getString('mode'))) timing.fail('mode', 'is not available from an Ethereum node, expected one of: none declared sampled');
  if (root.getMilliseconds('blockTimeMs') === 0 && chainId !== 1 && !hasSchedule(root)) root.fail('blockTimeMs', 'is missing: set it, or timing, for a chain other than 1');
  root.getChoice('blockTag', ['latest', 'safe', 'finalized']);
  root.getString('multicall');
  checkEthereumBatch(root);
}
