import { getDefinition } from './sources/feed-definition.ts';
import type { Feed, MeshOptions } from './types.ts';

/**
 * Returns the configuration file of `fetchmesh doctor` and `fetchmesh peer` for an application's own options and feeds.
 * It has the sources' headers and secrets, and none of their functions. A relative URL is resolved against `origin`.
 */
export function exportConfig(options: MeshOptions, feeds: readonly Feed<unknown>[], origin?: string): string {
  const { namespace, trackers, receiveOnly, directFallback, optionalRequestBudget, signers } = options;
  const iceServers = typeof options.iceServers === 'function' ? undefined : options.iceServers;
  // Only a page can resolve a path.
  const clockUrl = options.clockUrl?.startsWith('/') ? origin && new URL(origin).origin + options.clockUrl : options.clockUrl;
  const declarations = feeds.map((feed) => {
    const { key, document, parameters, options: declared } = getDefinition(feed);
    const source = JSON.parse(document) as { key?: string };
    if (!declared.url.startsWith('/')) return { source, parameters };
    if (origin === undefined) throw new TypeError(`source "${key}" has a relative url: pass the site's origin to exportConfig`);
    return { source: { ...source, url: new URL(origin).origin + declared.url, endpointGroup: declared.endpointGroup }, parameters };
  });
  // A document can have 128 KiB, so the feeds of a key's first one name it by that key.
  const sources = new Map<string | undefined, string>();
  const entries = declarations.map(({ source, parameters }) => {
    if (!source.key || Object.keys(parameters).length === 0) return { source, parameters };
    const text = JSON.stringify(source);
    if (!sources.has(source.key)) sources.set(source.key, text);
    return { source: sources.get(source.key) === text ? source.key : source, parameters };
  });
  const documents = sources.size > 0 ? [...sources.values()].map((text) => JSON.parse(text) as object) : undefined;
  // The commands would replace ${NAME} with an environment variable.
  return JSON.stringify({ namespace, trackers, clockUrl, iceServers, receiveOnly, directFallback, optionalRequestBudget, signers, sources: documents, feeds: entries }, undefined, 2).replaceAll('${', '\\u0024{');
}
