// @vitest-environment happy-dom
import { createHash } from 'node:crypto';
import { expect, test } from 'vitest';
import { advance, declarePrices, openMesh } from './page.ts';

const SLOT_MS = 12_000;
const DURATION_MS = 300_000;
const STEP_MS = 250;

test.for([0, 0.1].flatMap((behindFraction) => [200, 1400, 2100, 2700, 3300, 3900].map((phaseMs) => ({ behindFraction, phaseMs }))))(
  'polling never shows a replaced block as live ($behindFraction of answers one behind, first poll at $phaseMs ms)',
  async ({ behindFraction, phaseMs }) => {
    const drawFraction = (label: string): number => createHash('sha256').update(`${phaseMs} ${label}`).digest().readUInt32BE() / 2 ** 32;
    const originTime = Date.now() - 10 * SLOT_MS - phaseMs;
    const getVisibleTime = (block: number): number => originTime + block * SLOT_MS + 1500 + 2000 * drawFraction(`delay ${block}`);
    let requestCount = 0;
    const fetch = (): Promise<Response> => {
      const slot = Math.floor((Date.now() - originTime) / SLOT_MS);
      const version = slot - Number(getVisibleTime(slot) > Date.now()) - Number(drawFraction(`answer ${requestCount++}`) < behindFraction);
      return Promise.resolve(Response.json({ version, price: version, time: originTime + version * SLOT_MS }));
    };
    const timing = { mode: 'declared', periodMs: SLOT_MS, jitterMs: 4000, hasSlotTimes: true } as const;
    const feed = declarePrices({ fetch, timing, response: { version: 'version', content: 'price', publishedAt: 'time' } });
    const mesh = openMesh({ mode: 'direct' });
    mesh.subscribe(feed, () => undefined);
    let liveMs = 0;
    for (let elapsedMs = 0; elapsedMs < DURATION_MS; elapsedMs += STEP_MS) {
      await advance(STEP_MS);
      const { status, data = 0 } = mesh.getState(feed);
      if (status !== 'live') continue;
      liveMs += STEP_MS;
      expect(Date.now() - getVisibleTime(data + 1), `the time since block ${data} was replaced`).toBeLessThanOrEqual(5000);
    }
    expect(liveMs / DURATION_MS).toBeGreaterThanOrEqual(behindFraction === 0 ? 0.99 : 0.8);
    expect(requestCount).toBeLessThanOrEqual(DURATION_MS / 4000 + 2);
  },
);
