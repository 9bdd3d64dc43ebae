/** A JSON value that keeps the text of its numbers, so that they lose no precision. */
export interface JsonNode {
  kind: 'object' | 'array' | 'string' | 'scalar';
  /** The text of the value in the document. */
  raw: string;
  /** The decoded string, or the text of a number or a boolean; otherwise empty. */
  text: string;
  /** Members by name, or elements by index. */
  children: [string, JsonNode][];
}

const MAX_DEPTH = 32;
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]]|[^\s{}[\]",:]+/g;

export function parseTree(document: string): JsonNode {
  JSON.parse(document); // Checks the syntax, on which the tokenizer relies.
  const tokens = document.matchAll(TOKEN);
  const readToken = (): RegExpExecArray => tokens.next().value as RegExpExecArray;
  const parseNode = (token: RegExpExecArray, depth: number): JsonNode => {
    if (depth > MAX_DEPTH) throw new RangeError(`JSON is nested deeper than ${MAX_DEPTH} levels`);
    const [raw] = token;
    if (raw.startsWith('"')) return { kind: 'string', raw, text: JSON.parse(raw) as string, children: [] };
    if (raw !== '{' && raw !== '[') return { kind: 'scalar', raw, text: raw === 'null' ? '' : raw, children: [] };
    const children: JsonNode['children'] = [];
    let next = readToken();
    for (; next[0] !== '}' && next[0] !== ']'; next = readToken()) {
      if (raw === '[') children.push([String(children.length), parseNode(next, depth + 1)]);
      else children.push([JSON.parse(next[0]) as string, parseNode(readToken(), depth + 1)]);
    }
    return { kind: raw === '{' ? 'object' : 'array', raw: document.slice(token.index, next.index + 1), text: '', children };
  };
  return parseNode(readToken(), 0);
}

/** Returns the value at `path`, or undefined if it is missing or null. */
export function findNode(root: JsonNode | undefined, path: string[]): JsonNode | undefined {
  const node = path.reduce((parent, segment) => (parent?.kind === 'array' && /^\+?\d+$/.test(segment) ? parent.children[Number(segment)] : parent?.children.findLast(([name]) => name === segment))?.[1], root);
  return node?.raw === 'null' ? undefined : node;
}

/** Returns `node` with only the values at `paths`, or without them if `isOmitted`. `*` matches every name. */
export function filterNode(node: JsonNode, paths: string[][], isOmitted: boolean): JsonNode {
  const children = node.children.flatMap(([name, child]): JsonNode['children'] => {
    const remainders = paths.filter(([first]) => first === name || first === '*').map((path) => path.slice(1));
    const isMatched = remainders.some((path) => path.length === 0);
    if (remainders.length > 0 && !isMatched) return [[name, filterNode(child, remainders, isOmitted)]];
    return isMatched === isOmitted ? [] : [[name, child]];
  });
  return { ...node, children };
}

/** Returns `node` without white space. */
export function formatNode(node: JsonNode): string {
  switch (node.kind) {
    case 'string':
      return quoteString(node.text);
    case 'array':
      return `[${node.children.map(([, child]) => formatNode(child)).join()}]`;
    case 'object':
      return `{${node.children.map(([name, child]) => `${quoteString(name)}:${formatNode(child)}`).join()}}`;
    default:
      return node.raw;
  }
}

/** Unlike JSON.stringify, and like internal/provider, it writes every control character as \u00XX. */
function quoteString(text: string): string {
  const escape = (character: string): string =>
    character < ' ' ? `\\u${character.charCodeAt(0).toString(16).padStart(4, '0')}` : `\\${character}`;
  return `"${text.replace(/["\\]|[^ -\uffff]/g, escape)}"`;
}

/** Parses UTF-8 JSON. An integer that a number cannot hold exactly becomes a bigint. */
export function parseJson(content: Uint8Array): unknown {
  const text = new TextDecoder().decode(content);
  return /(^|[\s:,[-])\d{16}/.test(text) ? convertNode(parseTree(text)) : JSON.parse(text);
}

function convertNode({ kind, raw, text, children }: JsonNode): unknown {
  if (kind === 'string') return text;
  if (kind === 'array') return children.map(([, child]) => convertNode(child));
  if (kind === 'object') return Object.fromEntries(children.map(([name, child]) => [name, convertNode(child)]));
  return /^-?\d+$/.test(raw) && !Number.isSafeInteger(Number(raw)) ? BigInt(raw) : JSON.parse(raw);
}
