import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { createRandomId } from '../broadcast-channel.ts';
import { MIN_URL_TOKEN_LENGTH } from '../direct/redact.ts';
import type { FeedDefinition, HttpRequest } from '../sources/feed-definition.ts';
import { listSelectingHeaders } from '../sources/selecting-headers.ts';
import { escapeComponent, expandTemplate, splitTemplate } from '../sources/template.ts';

/** The members of a source document that can hold a credential. */
interface SourceDocument {
  url?: string | undefined;
  headers?: Record<string, string> | undefined;
  secrets?: Record<string, string> | undefined;
  stream?: boolean | { onOpen?: unknown; protocols?: string[] | undefined } | undefined;
}

/** A token for a value that the core escapes ends with a quote, whose form in a request shows the escaping that the value needs there. */
const ESCAPES: Record<string, (value: string) => string> = { '%22': escapeComponent, '\\"': (value) => JSON.stringify(value).slice(1, -1) };
const TOKEN = /(mask[\d-]+)m(%22|\\"|")?m/g;

function mapStrings<T>(value: T, replace: (text: string) => string): T {
  if (typeof value === 'string') return replace(value) as T;
  if (typeof value !== 'object' || value === null) return value;
  return (Array.isArray(value) ? value.map((item: unknown) => mapStrings(item, replace)) : Object.fromEntries(Object.entries(value).map(([name, item]) => [name, mapStrings(item, replace)]))) as T;
}

const mapLiterals = (template: string, replace: (literal: string) => string): string =>
  splitTemplate(template).reduce((result, part, index) => result + (index % 2 === 1 ? `{${part}}` : part && replace(part)), '');

/** Returns what stands for the headers in the id of `feed`, as hashSelectingHeaders does in internal/provider. */
function hashSelectingHeaders({ options }: FeedDefinition): string {
  const lines = listSelectingHeaders(options);
  return lines.length === 0 ? '' : bytesToHex(sha256(new TextEncoder().encode(lines.join('\n'))));
}

/**
 * Keeps the credentials of one subscription in its page. The Worker of another tab gets random tokens in their place, and builds
 * its requests with those. A peer chooses some items of a batch, and cannot guess a token.
 */
export class CredentialMask {
  private values = new Map<string, string>();
  /** Those of the document before, for a request that the Worker has built before the change reached it. */
  private previousValues = this.values;

  /** Returns the source document of `feed` with a token for each credential. */
  maskDocument(feed: FeedDefinition): string {
    [this.previousValues, this.values] = [this.values, new Map<string, string>()];
    const addToken = (value: string, suffix = ''): string => {
      // An open stream keeps the tokens of its first document.
      const name = [...this.previousValues].find(([, known]) => known === value)?.[0] ?? `mask${createRandomId()}`;
      this.values.set(name, value);
      return `${name}m${suffix}m`;
    };
    const addEscapedToken = (value: string): string => addToken(value, '"');
    const document = JSON.parse(feed.document) as SourceDocument;
    const { url, headers, secrets = {}, stream } = document;
    // The core moves a bearer token to the subprotocols of an oracle's WebSocket.
    const maskHeader = (value: string): string => expandTemplate(value, secrets ?? {}).replace(/^(Bearer )?(.+)/i, (_, scheme: string = '', credential: string) => scheme + addToken(credential));
    const maskUrlWords = (literal: string): string => literal.replace(/[^/?&=:@.]+/g, (word) => (word.length < MIN_URL_TOKEN_LENGTH ? word : addToken(word)));
    const isUrlInIdentity = feed.options.endpointGroup === undefined && feed.options.proxy === undefined;
    const maskUrl = (text: string): string =>
      (isUrlInIdentity ? text : mapLiterals(text, maskUrlWords)).replace(/^(\w+:\/\/)([^/?]+)@/, (_, scheme: string, user: string) => `${scheme}${addToken(this.restoreText(expandTemplate(user, secrets ?? {})))}@`);
    if (stream && typeof stream === 'object') {
      stream.onOpen = mapStrings(stream.onOpen, (template) => mapLiterals(template, addEscapedToken));
      stream.protocols = mapStrings(stream.protocols, maskHeader);
    }
    // No name shows that a header has no credential, so the core gets only a digest for the id. That of a source with a proxy has no header.
    const headersDigest = headers && !feed.options.proxy ? hashSelectingHeaders(feed) : undefined;
    return JSON.stringify({ ...document, url: mapStrings(url, maskUrl), headers: mapStrings(headers, maskHeader), headersDigest, secrets: mapStrings(document.secrets, addEscapedToken) });
  }

  restoreText(text: string): string {
    return text.replace(TOKEN, (token, name: string, quote: string = '') => {
      const value = this.values.get(name) ?? this.previousValues.get(name);
      return value === undefined ? token : (ESCAPES[quote]?.(value) ?? value);
    });
  }

  restoreRequest(request: HttpRequest): HttpRequest {
    return mapStrings(request, (text) => this.restoreText(text));
  }
}
