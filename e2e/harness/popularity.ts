/** Draws `count` distinct items with probabilities inverse to their ranks, which count from 1. */
export function drawByRank<Item>(items: Item[], count: number, getRank: (item: Item, index: number) => number): Item[] {
  const drawn = items.map((item, index) => ({ item, order: -Math.log(Math.random()) * getRank(item, index) })).sort((a, b) => a.order - b.order);
  return drawn.slice(0, count).map(({ item }) => item);
}
