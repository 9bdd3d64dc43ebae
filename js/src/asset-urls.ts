// Bundlers recognize exactly these expressions, and copy the files.
export const getModuleUrl = (): string => new URL('./fetchmesh.wasm', import.meta.url).href;
export const getCurveUrl = (): string => new URL('./secp256k1.js', import.meta.url).href;
