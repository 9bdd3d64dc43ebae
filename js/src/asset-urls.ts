import type { MeshOptions } from './types.ts';

export type AssetOptions = Pick<MeshOptions, 'workerUrl' | 'wasmUrl' | 'secp256k1Url'>;

interface NodeProcess {
  cwd(): string;
  getBuiltinModule(name: 'module'): { createRequire(path: string): { resolve(specifier: string): string } };
  getBuiltinModule(name: 'url'): { pathToFileURL(path: string): URL };
}

/** Makes `url` absolute. In a server's bundle it is a path that only a browser can resolve, so the installed package's file replaces it. */
function resolveAssetUrl(url: string | URL, fileName: string): string {
  const href = typeof url === 'string' ? url : url.href;
  if (typeof document !== 'undefined') return new URL(href, document.baseURI).href;
  const { process } = globalThis as { process?: Partial<NodeProcess> };
  if (/^[a-z]+:/.test(href) || !process?.cwd || !process.getBuiltinModule) return href;
  const path = process.getBuiltinModule('module').createRequire(`${process.cwd()}/`).resolve(`fetchmesh/${fileName}`);
  return process.getBuiltinModule('url').pathToFileURL(path).href;
}

// Bundlers recognize exactly these `new URL` expressions, and copy the files.
export const getModuleUrl = ({ wasmUrl }: AssetOptions): string => resolveAssetUrl(wasmUrl ?? new URL('./fetchmesh.wasm', import.meta.url), 'fetchmesh.wasm');
export const getCurveUrl = ({ secp256k1Url }: AssetOptions): string => resolveAssetUrl(secp256k1Url ?? new URL('./secp256k1.js', import.meta.url), 'secp256k1.js');
const getWorkerUrl = (): URL => new URL('./worker.js', import.meta.url);

/** Throws if the browser refuses the script's URL. */
export function createWorker({ workerUrl = getWorkerUrl() }: AssetOptions): Worker {
  const options = { type: 'module', name: 'fetchmesh' } as const;
  const { origin, href } = new URL(workerUrl.toString(), document.baseURI);
  // A TrustedScriptURL must reach the constructor as it is.
  const isTrustedType = typeof workerUrl !== 'string' && !(workerUrl instanceof URL);
  if (isTrustedType || origin === location.origin || !/^https?:/.test(href)) return new Worker(workerUrl as string, options);
  // A Worker's script must have the page's origin, but it may import a module of another.
  const loaderUrl = URL.createObjectURL(new Blob([`import ${JSON.stringify(href)};`], { type: 'text/javascript' }));
  try {
    return new Worker(loaderUrl, options);
  } finally {
    URL.revokeObjectURL(loaderUrl);
  }
}
