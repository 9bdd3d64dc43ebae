// The request and the response of several feeds of an HTTP source, with the results of internal/provider/http_batch.go.
import type { HttpBatchOptions } from '../sources/batch-options.ts';
import { listPlaceholders } from '../sources/template.ts';
import type { JsonNode } from './json.ts';

/** A hash or an address, which providers return in another letter case and with or without 0x. */
const HEX_ID = /^(?:0x)?([0-9a-f]{32,})$/i;

export const normalizeItemKey = (text: string): string => HEX_ID.exec(text)?.[1]?.toLowerCase() ?? text;

/** Reports whether `value` has the placeholder `name` outside every array. */
export function hasPlaceholder(value: unknown, name: string): boolean {
  if (typeof value === 'string') return listPlaceholders(value).includes(name);
  return typeof value === 'object' && value !== null && !Array.isArray(value) && Object.values(value).some((member) => hasPlaceholder(member, name));
}

/** Returns `body` with each string expanded. The innermost array element with the placeholder is repeated for each of `values`. */
export function expandBatchBody(body: unknown, batch: HttpBatchOptions, values: string[], expand: (text: string, list: string) => string): unknown {
  if (typeof body === 'string') return expand(body, values.join(batch.separator ?? ','));
  if (Array.isArray(body)) {
    return body.flatMap((element: unknown) =>
      (hasPlaceholder(element, batch.parameter) ? values.map((value) => [value]) : [values]).map((list) => expandBatchBody(element, batch, list, expand)),
    );
  }
  if (typeof body !== 'object' || body === null) return body;
  return Object.fromEntries(Object.entries(body).map(([name, member]) => [name, expandBatchBody(member, batch, values, expand)]));
}

/** Returns `node` with the array at `path` reduced to its first element that `getKey` maps to `value`, or undefined without one. An object there is the only element. */
export function selectItem(node: JsonNode | undefined, path: string[], getKey: (item: JsonNode) => string, value: string): JsonNode | undefined {
  const [first, ...remainder] = path;
  if (first === undefined) {
    const expected = normalizeItemKey(value);
    if (node?.kind === 'object' && normalizeItemKey(getKey(node)) === expected) return node;
    const item = node?.kind === 'array' ? node.children.find(([, child]) => normalizeItemKey(getKey(child)) === expected) : undefined;
    return node && item && { ...node, children: [['0', item[1]]] };
  }
  const index = node?.children.findLastIndex(([name]) => name === first) ?? -1;
  const child = selectItem(node?.children[index]?.[1], remainder, getKey, value);
  return node && child && { ...node, children: node.children.with(index, [first, child]) };
}
