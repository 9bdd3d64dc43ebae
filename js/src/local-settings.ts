// Small values that all tabs of an origin share. localStorage throws where the user blocks site
// data; each tab then has its own device id and no cached remote configuration.

export function readSetting(namespace: string, name: string): string | undefined {
  try {
    return localStorage.getItem(`fetchmesh/${namespace}/${name}`) ?? undefined;
  } catch {
    return undefined;
  }
}

/** Leaves no item if localStorage is full, because a reader would take the previous value for the last. */
export function writeSetting(namespace: string, name: string, value: string): void {
  const key = `fetchmesh/${namespace}/${name}`;
  try {
    try {
      localStorage.setItem(key, value);
    } catch {
      localStorage.removeItem(key);
    }
  } catch {
    // See the comment at the top of this file.
  }
}

/** Returns a random number from 1 to 2^32 - 1 that is the same in all tabs of this browser. */
export function getDeviceId(namespace: string): number {
  const stored = Number(readSetting(namespace, 'device')) >>> 0;
  if (stored !== 0) return stored;
  const created = crypto.getRandomValues(new Uint32Array(1))[0] || 1;
  writeSetting(namespace, 'device', String(created));
  return created;
}
