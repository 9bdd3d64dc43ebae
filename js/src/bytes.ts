export function areBytesEqual(a: Uint8Array | undefined, b: Uint8Array): boolean {
  return a?.length === b.length && a.every((byte, index) => byte === b[index]);
}

/** Accepts the standard and the URL alphabet, with or without padding. Returns undefined for other text. */
export function decodeBase64(text: string): Uint8Array | undefined {
  const digits = /^([\w-]*|[A-Za-z0-9+/]*)=*$/.exec(text.replace(/[\r\n]/g, ''))?.[1];
  if (digits === undefined || digits.length % 4 === 1) return undefined;
  return Uint8Array.from(atob(digits.replaceAll('-', '+').replaceAll('_', '/')), (character) => character.charCodeAt(0));
}
