import { execFileSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

// compress/flate formats the error for an invalid level with fmt, which would link fmt and reflect into the module.
const FILE = 'src/compress/flate/deflate.go';
const ERROR_CALL = /fmt\.Errorf\("flate: invalid compression level.*/;

/**
 * Writes an overlay for `go build` into `directory`, and returns its flags. It returns none for a Go release with
 * another source, or for a toolchain in the module cache, which no overlay may replace. The module is then larger, and correct.
 */
export function writeLibraryOverlay(directory, moduleRoot) {
  const { GOROOT, GOMODCACHE } = JSON.parse(execFileSync('go', ['env', '-json', 'GOROOT', 'GOMODCACHE'], { cwd: moduleRoot, encoding: 'utf8' }));
  const [sourcePath, modifiedPath, overlayPath] = [join(GOROOT, FILE), join(directory, 'deflate.go'), join(directory, 'overlay.json')];
  const modified = readFileSync(sourcePath, 'utf8').replace(ERROR_CALL, 'errors.New("flate: invalid compression level")').replace('\t"fmt"\n', '');
  if (GOROOT.startsWith(GOMODCACHE) || modified.includes('fmt.') || !modified.includes('\t"errors"\n')) return [];
  writeFileSync(modifiedPath, modified);
  writeFileSync(overlayPath, JSON.stringify({ Replace: { [sourcePath]: modifiedPath } }));
  return ['-overlay', overlayPath];
}
