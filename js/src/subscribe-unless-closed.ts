import type { Feed, Mesh } from './types.ts';

/**
 * `Mesh.subscribe` for a binding, which renders again after `close` and must not throw in a framework's effect.
 * A closed mesh changes no state, so the binding needs no subscription.
 */
export function subscribeUnlessClosed(mesh: Mesh, feed: Feed<unknown>, listener: () => void): () => void {
  try {
    return mesh.subscribe(feed, listener);
  } catch (error) {
    if ((error as Error).message !== 'the mesh is closed') throw error;
    return () => undefined;
  }
}
