import { execFileSync } from 'node:child_process';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

/** Returns the edit that puts `statement` first in the function whose declaration starts with `declaration`. The compiler drops the rest of its body. */
const prependStatement = (declaration, statement) => [new RegExp(`^func ${declaration.replace(/[()]/g, '\\$&')}.*{$`, 'm'), `$&\n\t${statement}`];

// Each file's edits leave out a part of the standard library that the module cannot use, and that the linker would keep.
// journal/browser-cost.md has the size of each.
const EDITS = {
  // The error for an invalid level would link fmt and reflect.
  'compress/flate/deflate.go': [[/fmt\.Errorf\("flate: invalid compression level.*/, 'errors.New("flate: invalid compression level")'], [/\t"fmt"\n/, '']],
  // Only runtime/trace starts the execution tracer.
  'runtime/traceruntime.go': [[/return trace\.enabled\n/, 'return false\n'], [/return trace\.enabledWithAllocFree/, 'return false'], [/return tl\.gen != 0/, 'return false']],
  // Only runtime/metrics reads them.
  'runtime/metrics.go': [prependStatement('godebug_registerMetric(', 'return')],
  // Only a program with plugins or shared libraries has a second module.
  'runtime/type.go': [prependStatement('typelinksinit(', 'return')],
  // The others run only with a setting of GODEBUG, which is not in the module's environment (js/src/worker/wasi.ts).
  'crypto/internal/fips140/cast.go': [prependStatement('CAST(', 'return')],
  'crypto/internal/fips140/check/check.go': [[/if !fips140\.Enabled {/, 'if true {']],
  'crypto/internal/fips140/drbg/rand.go': [[/if !fips140\.Enabled {/, 'if true {']],
  'internal/cpu/cpu.go': [prependStatement('processOptions(', 'return')],
  'internal/godebug/godebug.go': [[/v\.bisect, _ = .*/, ''], [/if v\.bisect != nil /, 'if false ']],
  'runtime/mcheckmark.go': [prependStatement('runCheckmark(', 'return'), prependStatement('checkFinalizersAndCleanups(', 'return')],
  'runtime/mgc.go': [[/debug\.(gctrace|gccheckmark|checkfinalizers) > \d/g, 'false']],
  'runtime/proc.go': [prependStatement('schedtrace(', 'return')],
};

/**
 * Writes an overlay for `go build` into `directory`, and returns its flags. It omits a file that another Go release has
 * changed, and all files for a toolchain in the module cache, which no overlay may replace. The module is then larger, and correct.
 */
export function writeLibraryOverlay(directory, moduleRoot) {
  const { GOROOT, GOMODCACHE } = JSON.parse(execFileSync('go', ['env', '-json', 'GOROOT', 'GOMODCACHE'], { cwd: moduleRoot, encoding: 'utf8' }));
  if (GOROOT.startsWith(GOMODCACHE)) return [];
  const replacements = {};
  for (const [file, edits] of Object.entries(EDITS)) {
    const [sourcePath, modifiedPath] = [join(GOROOT, 'src', file), join(directory, file.replaceAll('/', '-'))];
    const source = existsSync(sourcePath) ? readFileSync(sourcePath, 'utf8') : '';
    const modified = edits.reduce((text, [pattern, replacement]) => text.replace(pattern, replacement), source);
    if (!edits.every(([pattern]) => pattern.test(source)) || /\bfmt\.\w+\(/.test(modified)) continue;
    writeFileSync(modifiedPath, modified);
    replacements[sourcePath] = modifiedPath;
  }
  const overlayPath = join(directory, 'overlay.json');
  writeFileSync(overlayPath, JSON.stringify({ Replace: replacements }));
  return ['-overlay', overlayPath];
}
