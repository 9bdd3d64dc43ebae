// The Worker's entry point.
import type { PageMessage, WorkerMessage } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import { Driver } from './driver.ts';

async function compileModule(url: string): Promise<WebAssembly.Module> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  // Streaming compilation, which also enables the browser's code cache, needs exactly this type.
  if (response.headers.get('Content-Type') === 'application/wasm') return WebAssembly.compileStreaming(response);
  return WebAssembly.compile(await response.arrayBuffer());
}

function postMessages(messages: WorkerMessage[]): void {
  self.postMessage(messages);
}

// The page sends nothing after `start` until it has received the first statistics.
let driver: Driver | undefined;
self.onmessage = async ({ data: message }: MessageEvent<PageMessage>) => {
  if (message.type !== 'start') return driver?.handleMessage(message);
  try {
    const created = new Driver(message.options, postMessages);
    await created.start(await compileModule(message.wasmUrl));
    driver = created;
  } catch (error) {
    postMessages([{ type: 'crashed', message: `cannot load ${message.wasmUrl}: ${toError(error).message}` }]);
  }
};
