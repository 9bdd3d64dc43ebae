import type { FeedParameters } from '../types.ts';

const PLACEHOLDER = /\{(\w+)\}/g;

export function listPlaceholders(text: string): string[] {
  return [...text.matchAll(PLACEHOLDER)].map(([, name = '']) => name);
}

export function expandTemplate(text: string, parameters: FeedParameters, escape: (value: string) => string = String): string {
  return text.replace(PLACEHOLDER, (_, name: string) => escape(String(parameters[name])));
}

/** Percent-encodes every byte but the unreserved characters of RFC 3986. */
export function escapeComponent(text: string): string {
  return encodeURIComponent(text).replace(/[!'()*]/g, (character) => `%${character.charCodeAt(0).toString(16).toUpperCase()}`);
}
