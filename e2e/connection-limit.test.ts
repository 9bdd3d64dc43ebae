// Chromium refuses a page's 501st RTCPeerConnection, and counts closed ones until garbage collection.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { launchChromium } from './harness/browser.ts';
import { assertSafety, waitForLinks, waitForSharedValue } from './harness/checks.ts';
import { startMockDeployment } from './harness/deployment.ts';
import { waitUntil } from './harness/wait.ts';

const CONNECTION_COUNT = 600;
const RATE_WINDOW_MS = 10_000;
/** A fifth of Chromium's limit, so that garbage collection has time to run. */
const MAX_CONNECTIONS_PER_WINDOW = 100;
const KEY = 'mock/0';

declare global {
  /** It keeps no reference to a connection, which would prevent its collection. */
  var connectionLog: { creationTimes: number[]; closedCount: number; joinCount: number; refusalCount: number; isRefusing: boolean };
  /** Closes the last mesh of `cycleConnections`, which may still be joining. */
  var closeCycledMesh: () => void;
}

function logConnections(): void {
  globalThis.connectionLog = { creationTimes: [], closedCount: 0, joinCount: 0, refusalCount: 0, isRefusing: false };
  globalThis.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration?: RTCConfiguration) {
      if (connectionLog.isRefusing) {
        connectionLog.refusalCount++;
        throw new DOMException('Cannot create so many PeerConnections', 'UnknownError');
      }
      super(configuration);
      connectionLog.creationTimes.push(performance.now());
    }

    override close(): void {
      if (this.signalingState !== 'closed') connectionLog.closedCount++;
      super.close();
    }
  };
}

/** Joins and leaves the mesh until the page has closed `connectionCount` connections. */
async function cycleConnections(connectionCount: number): Promise<void> {
  while (connectionLog.closedCount < connectionCount) {
    await new Promise<void>((resolve) => {
      const mesh = probe.createMesh({
        ...probe.config.options,
        sharePeer: false,
        onEvent(event) {
          if (event.type !== 'joined') return;
          connectionLog.joinCount++;
          mesh.close();
          resolve();
        },
      });
      globalThis.closeCycledMesh = () => mesh.close();
    });
  }
}

test('a long-lived page', async (context) => {
  const { deployment } = await startMockDeployment(context);
  const nativePeers = deployment.startNativePeers(4);
  await waitForLinks(nativePeers);
  const tab = await deployment.openTab(await launchChromium(context), { preparePage: (page) => page.evaluateOnNewDocument(logConnections) });
  const readLog = (): Promise<typeof connectionLog> => tab.page.evaluate(() => connectionLog);
  const restartEngine = (): Promise<void> => tab.page.evaluate(() => ['freeze', 'resume'].forEach((type) => document.dispatchEvent(new Event(type))));

  await context.test(`creates connections at a bounded rate, and still joins after ${CONNECTION_COUNT} of them`, async (subtest) => {
    await tab.page.evaluate(`void (${cycleConnections})(${CONNECTION_COUNT})`);
    for (let expected = 50; expected <= CONNECTION_COUNT; expected += 50) {
      await waitUntil(`the page has closed ${expected} connections`, async () => (await readLog()).closedCount >= expected);
    }
    await restartEngine();
    await waitForSharedValue(tab, KEY);
    const { creationTimes, joinCount } = await readLog();
    const peakCount = Math.max(...creationTimes.map((start) => creationTimes.filter((time) => time >= start && time < start + RATE_WINDOW_MS).length));
    const summary = `${creationTimes.length} connections in ${joinCount} joins, at most ${peakCount} in ${RATE_WINDOW_MS} ms`;
    subtest.diagnostic(summary);
    assert.ok(peakCount <= MAX_CONNECTIONS_PER_WINDOW, summary);
  });

  await context.test('reports a constructor error, and recovers from it', async () => {
    await tab.page.evaluate(() => closeCycledMesh());
    await tab.page.evaluate(() => void (connectionLog.isRefusing = true));
    await restartEngine();
    await waitUntil('the constructor has thrown', async () => (await readLog()).refusalCount > 0);
    assert.match((await tab.listEventsOfType('error')).at(-1)?.message ?? '', /cannot create an RTCPeerConnection/);
    await tab.page.evaluate(() => void (connectionLog.isRefusing = false));
    await waitForSharedValue(tab, KEY);
    await assertSafety([tab, ...nativePeers]);
  });
});
