// Builds dist/: the WebAssembly core, the Worker, secp256k1, the entry points and their types.
import { execFileSync } from 'node:child_process';
import { createHash } from 'node:crypto';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import process from 'node:process';
import { build } from 'esbuild';
import { clearFunctionBuckets } from './clear-function-buckets.js';
import { mergeDataSegments, omitZeroPages } from './data-segments.js';
import { writeLibraryOverlay } from './library-overlay.js';
import { mergeNilCheckAddresses } from './merge-nil-check-addresses.js';
import { normalizeCalls } from './normalize-calls.js';
import { shortenFunctionNames } from './shorten-function-names.js';
import { simplifyInstructions } from './simplify-instructions.js';
import { stripTracebackTables } from './strip-traceback-tables.js';

const root = join(import.meta.dirname, '../..');
rmSync(join(root, 'dist'), { recursive: true, force: true });

const modulePath = join(root, 'dist/fetchmesh.wasm');
// A WASI reactor needs neither syscall/js nor wasm_exec.js; see journal/browser-driver.md.
// Without inlining in this module's packages the download is 74 KB smaller, and the core about 11% slower.
// The standard library keeps it only where the time goes, which saves another 9 KB.
const inlining = ['-gcflags=all=-l', ...['runtime', 'internal/...', 'crypto/...', 'math/...', 'encoding/binary'].map((pattern) => `-gcflags=${pattern}=`)];
const overlayDirectory = mkdtempSync(join(tmpdir(), 'fetchmesh-overlay-'));
const goArguments = ['-buildmode=c-shared', '-buildvcs=false', '-trimpath', ...inlining, '-ldflags=-s -w', '-o', modulePath, './cmd/wasm'];
try {
  execFileSync('go', ['build', ...writeLibraryOverlay(overlayDirectory, root), ...goArguments], { cwd: root, stdio: 'inherit', env: { ...process.env, GOOS: 'wasip1', GOARCH: 'wasm' } });
} catch (error) {
  if (error.code !== 'ENOENT') throw error;
  throw new Error('building fetchmesh from source needs Go on PATH; a packed tarball does not', { cause: error });
} finally {
  rmSync(overlayDirectory, { recursive: true });
}
const passes = [mergeDataSegments, mergeNilCheckAddresses, stripTracebackTables, shortenFunctionNames, clearFunctionBuckets, omitZeroPages, simplifyInstructions, normalizeCalls];
writeFileSync(modulePath, passes.reduce((module, applyPass) => applyPass(module), readFileSync(modulePath)));

const options = { absWorkingDir: root, outdir: 'dist', bundle: true, format: 'esm', target: 'es2022' };
// An application's bundler minifies the entry points, but may serve the Worker as it is.
await build({ ...options, entryPoints: { worker: 'js/src/worker/main.ts', secp256k1: 'js/src/secp256k1.ts' }, minify: true });
// Minifying removes the comments that tell a bundler to leave the import of secp256k1.js alone.
const workerPath = join(root, 'dist/worker.js');
writeFileSync(workerPath, readFileSync(workerPath, 'utf8').replace('await import(', '$&/* webpackIgnore: true */ /* @vite-ignore */'));
// Only tabs with the same Worker and module share a peer.
const buildId = createHash('sha256').update(readFileSync(workerPath)).update(readFileSync(modulePath)).digest('hex').slice(0, 16);
await build({ ...options, entryPoints: { index: 'js/src/index.ts', react: 'js/src/react.ts', query: 'js/src/query.ts', testing: 'js/src/testing.ts' }, external: ['react'], define: { FETCHMESH_BUILD_ID: JSON.stringify(buildId) } });
// viem.js imports index.js and does not copy it, so that an application has one ProviderError class.
const importIndex = { name: 'import-index', setup: (plugin) => plugin.onResolve({ filter: /^\.\.\/index\.ts$/ }, () => ({ path: './index.js', external: true })) };
await build({ ...options, entryPoints: { viem: 'js/src/viem/index.ts' }, external: ['viem'], plugins: [importIndex] });

const tsc = createRequire(import.meta.url).resolve('typescript/bin/tsc');
execFileSync(process.execPath, [tsc, '-p', 'js/tsconfig.build.json'], { cwd: root, stdio: 'inherit' });
