// It has the rules of internal/provider/redact.go.
import { decodeBase64 } from '../bytes.ts';
import { escapeComponent, expandTemplate } from '../sources/template.ts';

const MIN_CREDENTIAL_LENGTH = 4;
/** Separates a key in a URL or in a stream's opening message from the words around it. */
export const MIN_URL_TOKEN_LENGTH = 16;

interface Credentials {
  url: string;
  headers?: Record<string, string> | undefined;
  secrets?: Record<string, string> | undefined;
  stream?: { protocols?: readonly string[] | undefined; onOpen?: unknown } | undefined;
}

/** Returns the credentials of the `Authorization` header for the `user:password` of a URL. */
export function encodeBasicCredentials(userInfo: string): string {
  const bytes = String.fromCharCode(...new TextEncoder().encode(userInfo.includes(':') ? userInfo : `${userInfo}:`));
  return btoa(bytes.replace(/%([0-9a-f]{2})/gi, (_, digits: string) => String.fromCharCode(parseInt(digits, 16))));
}

function listUserCredentials(userInfo: string): string[] {
  const basic = encodeBasicCredentials(userInfo);
  const decoded = new TextDecoder().decode(decodeBase64(basic));
  return [...userInfo.split(':'), ...decoded.split(':'), basic];
}

/**
 * Removes what a message quotes from a response, and every word that may be a token. That covers the credentials
 * that no declaration has, such as a cookie or a token that a source's `fetch` adds, and content too.
 */
export function redactQuotations(message: string): string {
  return message
    .replace(/(returned the error) .*/s, '$1 [redacted]')
    .replace(/(^source "[^"]*")|".*/gs, (_, prefix: string | undefined) => prefix ?? '[redacted]')
    .replace(new RegExp(`[\\w+/=~-]{${MIN_URL_TOKEN_LENGTH},}`, 'g'), (word) => (/\d/.test(word) ? '[redacted]' : word));
}

/** Removes a source's credentials from text that its provider has written. Providers repeat a key that they refuse. */
export function redactCredentials({ url, headers = {}, secrets = {}, stream }: Credentials, text: string): string {
  const userInfo = /^\w+:\/\/([^/?@]*)@/.exec(url)?.[1];
  return [
    ...Object.values(secrets).flatMap((secret) => [secret, escapeComponent(secret)]),
    ...Object.values(headers).map((value) => expandTemplate(value, secrets).replace(/.* /, '')),
    ...(stream?.protocols ?? []),
    ...(userInfo === undefined ? [] : listUserCredentials(userInfo)),
    ...`${url} ${JSON.stringify(stream?.onOpen ?? [])}`.split(/[/?&=:@.{}[\]", ]/).filter(({ length }) => length >= MIN_URL_TOKEN_LENGTH),
  ]
    .filter(({ length }) => length >= MIN_CREDENTIAL_LENGTH)
    .sort((a, b) => b.length - a.length)
    .reduce((redacted, credential) => redacted.replaceAll(credential, '[redacted]'), text);
}
