/** Compiles the WebAssembly module at `url`, which on a server is a file. */
export async function compileModule(url: string): Promise<WebAssembly.Module> {
  if (url.startsWith('file:')) {
    const { process } = globalThis as unknown as { process: { getBuiltinModule(name: 'fs/promises'): { readFile(path: URL): Promise<BufferSource> } } };
    return WebAssembly.compile(await process.getBuiltinModule('fs/promises').readFile(new URL(url)));
  }
  const response = await fetch(url);
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  // Streaming compilation, which also enables the browser's code cache, needs exactly this type.
  if (response.headers.get('Content-Type') === 'application/wasm') return WebAssembly.compileStreaming(response);
  return WebAssembly.compile(await response.arrayBuffer());
}
