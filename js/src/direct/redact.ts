// It has the rules of internal/provider/redact.go.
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

/** Removes a source's credentials from text that its provider has written. Providers repeat a key that they refuse. */
export function redactCredentials({ url, headers = {}, secrets = {}, stream }: Credentials, text: string): string {
  return [
    ...Object.values(secrets).flatMap((secret) => [secret, escapeComponent(secret)]),
    ...Object.values(headers).map((value) => expandTemplate(value, secrets).replace(/.* /, '')),
    ...(stream?.protocols ?? []),
    ...(/^\w+:\/\/([^/?@]*)@/.exec(url)?.[1]?.split(':') ?? []),
    ...`${url} ${JSON.stringify(stream?.onOpen ?? [])}`.split(/[/?&=:@.{}[\]", ]/).filter(({ length }) => length >= MIN_URL_TOKEN_LENGTH),
  ]
    .filter(({ length }) => length >= MIN_CREDENTIAL_LENGTH)
    .sort((a, b) => b.length - a.length)
    .reduce((redacted, credential) => redacted.replaceAll(credential, '[redacted]'), text);
}
