import { findFunctionTable, FUNCTION } from './function-table.js';

const OWN_NAME = /^(main\.|github\.com\/fetchmesh\/)/;

const shortenName = (name) => (OWN_NAME.test(name) ? name.replace(/\[.*\]/s, '[]') : name.slice(0, name.indexOf('.') + 1));

/**
 * Shortens, in place, the function names of a module that has no inlining trees. A panic still names this project's
 * functions, without their type arguments. Any other keeps its package, by which the runtime recognizes its own.
 */
export function shortenFunctionNames(module) {
  const table = findFunctionTable(module);
  if (table === undefined) return module;
  const original = module.toString('latin1', table.functionNames, table.unitTable);
  // The runtime reads an offset of zero as the empty name.
  const offsets = new Map([['', 0]]);
  let names = '\0';
  for (const start of table.functions) {
    const offset = module.readUInt32LE(start + FUNCTION.name);
    const name = shortenName(original.slice(offset, original.indexOf('\0', offset)));
    if (!offsets.has(name)) {
      offsets.set(name, names.length);
      names += `${name}\0`;
    }
    module.writeUInt32LE(offsets.get(name), start + FUNCTION.name);
  }
  module.fill(0, table.functionNames, table.unitTable).write(names, table.functionNames, 'latin1');
  return module;
}
