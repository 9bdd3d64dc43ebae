// The Worker's entry point.
import type { PageMessage, WorkerMessage } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import { compileModule } from './compile-module.ts';
import { Driver } from './driver.ts';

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
