// @vitest-environment happy-dom
import { expect, test } from 'vitest';
import { advance, declarePrices, getWorker, openMesh, runTasks, server } from './page.ts';

/** Counts the objects, the elements of collections and the members that `root` keeps alive, apart from closures, the fake database and the floors, whose limit page-floors.test.ts covers. */
function countRetainedValues(root: object): number {
  const visited = new Set<unknown>([root]);
  let count = 0;
  for (const value of visited) {
    const children: unknown[] = value instanceof Map ? [...value].flat() : value instanceof Set ? [...value] : Object.values(value as object);
    count += children.length;
    for (const child of children) if (typeof child === 'object' && child !== null && !ArrayBuffer.isView(child) && !/^(FakeWorker|FDB|PageFloors)/.test(child.constructor?.name)) visited.add(child);
  }
  return count;
}

test.for(['direct', 'mesh'] as const)('a page in %s mode keeps nothing of the updates and the feeds that are long past', { timeout: 60_000 }, async (mode) => {
  const mesh = openMesh({ mode });
  const source = declarePrices({ url: '/prices/{id}', pollIntervalMs: 10_000 });
  mesh.subscribe(source.withParameters({ id: 'lasting' }), () => undefined);
  const counts: number[] = [];
  for (let minute = 0; minute < 12; minute++) {
    const unsubscribe = mesh.subscribe(source.withParameters({ id: minute }), () => undefined);
    for (let step = 0; step < 6; step++) {
      await runTasks();
      if (mode === 'mesh') await getWorker().display(server.version, 100);
      server.version++;
      await advance(10_000);
    }
    unsubscribe();
    await advance(10_000);
    counts.push(countRetainedValues(mesh));
  }
  expect(counts.at(-1)).toBeLessThanOrEqual(counts[7] as number);
});

test('a page keeps nothing for each token that a batched source has had', { timeout: 60_000 }, async () => {
  const mesh = openMesh({ mode: 'direct' });
  const counts: number[] = [];
  for (let index = 0; index < 400; index++) {
    const batched = { url: '/prices?ids={id}', response: { version: 'version', content: '{id}' }, batch: { parameter: 'id', limit: 9 } };
    const feed = declarePrices({ scope: 'private', owner: 'alice', headers: { Authorization: `token ${index}` }, ...batched }).withParameters({ id: 'price' });
    const unsubscribe = mesh.subscribe(feed, () => undefined);
    await advance(1);
    expect(mesh.getState(feed).status).toBe('live');
    unsubscribe();
    counts.push(countRetainedValues(mesh));
  }
  expect(counts.at(-1)).toBeLessThanOrEqual(counts[300] as number);
});
