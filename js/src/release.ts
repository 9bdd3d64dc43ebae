/** Returns the numbers of a release such as `2.14.0`, `v3`, `2027-01-10` or 1042. Throws for a value without an order, such as a commit's hash. */
export function parseRelease(name: string, release: unknown): number[] {
  // The JSON number 2.10 is 2.1.
  const text = Number.isSafeInteger(release) ? String(release) : release;
  if (typeof text !== 'string' || !/^\s*v?\d{1,15}([.-]\d{1,15})*\s*$/i.test(text)) {
    throw new TypeError(`${name} is ${JSON.stringify(release)}, expected an integer or a string of numbers such as "2.14.0"`);
  }
  return (text.match(/\d+/g) ?? []).map(Number);
}

/** A missing number counts as zero, and so does an application that declares no release. */
export function isReleaseBefore(release: string | number | undefined, minRelease: string | number): boolean {
  const [own, minimum] = [parseRelease('release', release ?? 0), parseRelease('minRelease', minRelease)];
  const index = minimum.findIndex((number, position) => number !== (own[position] ?? 0));
  return index >= 0 && (own[index] ?? 0) < (minimum[index] ?? 0);
}
