import { HEADER, HEADER_START } from './strip-line-tables.js';

const OWN_NAME = /^(main\.|github\.com\/fetchmesh\/)/;

/**
 * Shortens, in place, the function names of a module whose data is one segment. A panic still names this project's
 * functions, without their type arguments. Any other keeps its package, by which the runtime recognizes its own.
 */
export function shortenFunctionNames(module) {
  const header = module.indexOf(HEADER_START);
  if (header < 0) return module;
  const [start, end] = [HEADER.functionNames, HEADER.unitTable].map((field) => header + module.readUInt32LE(header + field));
  const shortenName = (name) => (OWN_NAME.test(name) ? name.replace(/\[.*\]/s, '[]') : name.slice(0, name.indexOf('.') + 1)).padEnd(name.length, '\0');
  module.write(module.toString('latin1', start, end).replace(/[^\0]+/g, shortenName), start, 'latin1');
  return module;
}
