// An ESLint rule. Unlike import/no-cycle it also counts imports of types, which order the modules for a reader as much as others do.
import { existsSync, readFileSync } from 'node:fs';
import { dirname, relative, resolve } from 'node:path';
import typescript from 'typescript';

/** Returns the relative imports and re-exports in `text`, the source of the file at `path`. */
function listImports(path, text) {
  const { importedFiles } = typescript.preProcessFile(text);
  return importedFiles.filter(({ fileName }) => fileName.startsWith('.')).map(({ fileName, pos }) => ({ path: resolve(dirname(path), fileName), index: pos }));
}

/** Returns a chain of imports from `path` to `target`, or undefined. */
function findChain(path, target, visitedPaths) {
  if (path === target) return [path];
  if (visitedPaths.has(path) || !existsSync(path)) return undefined;
  visitedPaths.add(path);
  for (const imported of listImports(path, readFileSync(path, 'utf8'))) {
    const chain = findChain(imported.path, target, visitedPaths);
    if (chain) return [path, ...chain];
  }
  return undefined;
}

export default {
  create: (context) => ({
    Program() {
      const { filename, sourceCode } = context;
      const visitedPaths = new Set();
      for (const { path, index } of listImports(filename, sourceCode.text)) {
        const chain = findChain(path, filename, visitedPaths)?.map((member) => relative(dirname(filename), member));
        if (chain) context.report({ loc: sourceCode.getLocFromIndex(index), message: `This import is part of a cycle: ${chain.join(' -> ')}` });
      }
    },
  }),
};
