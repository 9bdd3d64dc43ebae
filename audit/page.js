// The client of a tab. It uses the built package, and reports the lines of client.go through a DevTools binding.
/* global URL, URLSearchParams, Blob, Worker, crypto, fetch, location, reportLine */
import { createMesh, httpSource, UnconfirmedVersionError } from '/dist/index.js';

const READING_INTERVAL_MS = 200;
const client = Number(new URLSearchParams(location.search).get('client'));
const config = await (await fetch(`/config/client-${client}.json`)).json();
const sources = new Map(config.sources.map((document) => [document.key, httpSource({ ...document, decode: (content) => content })]));
const createFeed = (key, name) => sources.get(key).withParameters({ name });

const hashes = new WeakMap();
function hashContent(content) {
  if (content && !hashes.has(content)) {
    const formatHex = (digest) => Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, '0')).join('');
    hashes.set(content, crypto.subtle.digest('SHA-256', content).then(formatHex));
  }
  return content && hashes.get(content);
}

let lastLine = Promise.resolve();
/** Dates `line` at once, and reports it in order when the page has hashed the contents. */
function printLine(line, { content, cachedContent, unconfirmedContents = [] } = {}) {
  const time = Date.now();
  lastLine = lastLine.then(async () => {
    const [hash = line.hash, cachedHash, ...unconfirmed] = await Promise.all([content, cachedContent, ...unconfirmedContents].map(hashContent));
    reportLine(JSON.stringify({ ...line, client, time, hash, unconfirmed, cached: cachedHash && { hash: cachedHash }, version: line.version?.toString() }));
  });
}

printLine({ event: 'loaded' });
const mesh = createMesh({
  namespace: config.namespace,
  trackers: config.trackers,
  clockUrl: config.clockUrl,
  onEvent: ({ type, feedId, version, hash, key, parameters, error }) => {
    if (type !== 'request' && type !== 'mode_changed') printLine({ event: type, feedId, version, hash, source: key, feed: parameters?.name, error: error?.message });
  },
});

/** Subscribes to a feed, and returns the function that reads its state. It prints what printStates in client.go prints. */
function watchFeed({ source, parameters: { name } }) {
  const feed = createFeed(source, name);
  let printed = {};
  let unprinted;
  const printState = ({ state, calledAt, liveUntil }) => {
    const { status, staleReason, epoch, version, origin, content, cached, error } = state;
    const line = { event: 'state', source, feed: name, status, staleReason, epoch, version, origin, calledAt, liveUntil, error: error?.message };
    printLine(line, { content, cachedContent: cached?.content });
  };
  function readState(notifiedState) {
    const calledAt = Date.now();
    const state = notifiedState ?? mesh.getState(feed);
    const inspection = mesh.inspect(feed);
    const isLive = state.status === 'live';
    const reading = { state, calledAt, liveUntil: isLive && inspection.version === String(state.version) ? inspection.leaseEndsAt : undefined };
    if (state === printed.state && reading.liveUntil === printed.liveUntil && (!isLive || calledAt < reading.liveUntil)) {
      unprinted = reading;
      return;
    }
    if (unprinted?.state.status === 'live') printState(unprinted);
    printState(reading);
    [printed, unprinted] = [reading, undefined];
  }
  mesh.subscribe(feed, readState);
  return readState;
}

const stateReaders = config.feeds.map(watchFeed);
// A Worker's timers are not throttled in a hidden tab.
const ticker = new Worker(URL.createObjectURL(new Blob([`setInterval(() => postMessage(0), ${READING_INTERVAL_MS})`])));
let statsTime = 0;
ticker.onmessage = () => {
  for (const readState of stateReaders) readState();
  if (Date.now() >= statsTime + 1000) {
    statsTime = Date.now();
    const { isJoined, isRouter, isLeader, peerId } = mesh.getStats();
    printLine({ event: 'stats', isJoined, isRouter, isLeader, peerId });
  }
};

globalThis.printGetResult = async ({ getId, source, feed, version, hash }) => {
  const line = { event: 'get_result', getId, source, feed, calledAt: Date.now(), isJoined: mesh.getStats().isJoined };
  try {
    const value = await mesh.get(createFeed(source, feed), BigInt(version), ...(hash ? [{ hash }] : []));
    printLine({ ...line, status: value ? 'ok' : 'failed', version: value?.version }, { content: value?.content });
  } catch (error) {
    if (error instanceof UnconfirmedVersionError) printLine({ ...line, status: 'unconfirmed' }, { unconfirmedContents: error.values.map(({ content }) => content) });
    else printLine({ ...line, status: 'failed', error: error.message });
  }
};
