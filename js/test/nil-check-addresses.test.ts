import { execFileSync, spawnSync } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect, onTestFinished, test } from 'vitest';
// @ts-expect-error The build's scripts have no type declarations.
import { mergeDataSegments } from '../scripts/data-segments.js';
// @ts-expect-error It has none either.
import { mergeNilCheckAddresses } from '../scripts/merge-nil-check-addresses.js';

const RUNNER = `
  const wasi = new (require('node:wasi').WASI)({ version: 'preview1' });
  wasi.start(new WebAssembly.Instance(new WebAssembly.Module(require('node:fs').readFileSync(0)), wasi.getImportObject()));`;

test('a module whose nil checks share return addresses recovers from each, and names the functions of a panic', { timeout: 120_000 }, () => {
  const directory = mkdtempSync(join(tmpdir(), 'fetchmesh-nil-checks-'));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  execFileSync('go', ['build', '-buildvcs=false', '-o', join(directory, 'main.wasm'), './testdata/nil-checks'], { cwd: import.meta.dirname, env: { ...process.env, GOOS: 'wasip1', GOARCH: 'wasm' } });
  const original = mergeDataSegments(readFileSync(join(directory, 'main.wasm'))) as Buffer;
  const merged = mergeNilCheckAddresses(original) as Buffer;
  expect(merged.equals(original)).toBe(false);

  const { stderr } = spawnSync(process.execPath, ['--no-warnings', '--eval', RUNNER], { input: merged, encoding: 'utf8' });
  expect(stderr.match(/^\d+ (true|false)$/gm)).toEqual(Array.from({ length: 9 }, (_, length) => `${2 * length} ${length < 8}`));
  expect(stderr).toMatch(/nil pointer dereference[^]*\nmain\.walkList\(.*\n.*\nmain\.main\(/);
});
