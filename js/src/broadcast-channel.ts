/** Returns undefined if the browser blocks site data, for which Firefox throws a SecurityError. */
export function openChannel(name: string): BroadcastChannel | undefined {
  try {
    return new BroadcastChannel(name);
  } catch {
    return undefined;
  }
}

/** Returns a part of a channel's name or of a message that no other tab has. */
export function createRandomId(): string {
  return crypto.getRandomValues(new Uint32Array(2)).join('-');
}
