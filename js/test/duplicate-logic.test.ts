// Logic that the Go packages have too. The tables in testdata/ compare the two implementations only on the cases that they list.
import { existsSync } from 'node:fs';
import { expect, test } from 'vitest';

const COPIES = [
  ['js/src/lease/evidence.ts', 'internal/core/lease'],
  ['js/src/sources/check-document.ts', 'internal/provider'],
] as const;

for (const [typeScriptPath, goPath] of COPIES) {
  test.fails(`K32: only one of ${typeScriptPath} and ${goPath} exists`, () => {
    expect([typeScriptPath, goPath].filter((path) => existsSync(new URL(`../../${path}`, import.meta.url)))).toHaveLength(1);
  });
}
