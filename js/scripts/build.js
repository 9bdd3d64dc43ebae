// Builds dist/: the WebAssembly core, the Worker, the two entry points and their types.
import { execFileSync } from 'node:child_process';
import { existsSync, rmSync } from 'node:fs';
import { createRequire } from 'node:module';
import { join } from 'node:path';
import process from 'node:process';
import { build } from 'esbuild';

const root = join(import.meta.dirname, '../..');
rmSync(join(root, 'dist'), { recursive: true, force: true });
await build({ absWorkingDir: root, entryPoints: ['js/src/index.ts'], outdir: 'dist', bundle: true, format: 'esm', target: 'es2022' });
if (existsSync(join(root, 'cmd/wasm'))) {
  execFileSync('go', ['build', '-buildmode=c-shared', '-trimpath', '-ldflags=-s -w', '-o', 'dist/fetchmesh.wasm', './cmd/wasm'], {
    cwd: root, stdio: 'inherit', env: { ...process.env, GOOS: 'wasip1', GOARCH: 'wasm' },
  });
}
const tsc = createRequire(import.meta.url).resolve('typescript/bin/tsc');
execFileSync(process.execPath, [tsc, '-p', 'js/tsconfig.build.json'], { cwd: root, stdio: 'inherit' });
