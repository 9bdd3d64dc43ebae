// The harness itself: what a test has started must not fail it while it is being torn down.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startAnvil } from './harness/anvil.ts';
import { SLOT_MS, startChain } from './harness/chain.ts';

test('a block that is due during a slow teardown is not mined on the terminated node', async (context) => {
  const anvil = await startAnvil(context, undefined, ['--timestamp', String(Math.floor(Date.now() / 1000) - 3600)]);
  // Stands for a browser that is slow to exit.
  context.after(() => sleep(SLOT_MS + 1000));
  const chain = await startChain(context, anvil, { isSlotSkipped: () => false, getDelayMs: () => 0, isAnswerBehind: () => false });
  assert.ok(chain.blocks.length >= 2);
});
