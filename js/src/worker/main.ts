// The Worker's entry point.
import type { PageMessage, WorkerMessage } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import { compileModule } from './compile-module.ts';
import { Driver } from './driver.ts';
import { scheduleGarbageCollection } from './garbage-collection.ts';
import { Hub } from './hub.ts';

function postMessages(messages: WorkerMessage[]): void {
  self.postMessage(messages);
}

// The page sends nothing after `start` until it has received the first statistics.
const hub = new Hub(postMessages);
self.onmessage = async ({ data: message }: MessageEvent<PageMessage>) => {
  if (message.type !== 'start') return hub.handleLeaderMessage(message);
  try {
    const driver = new Driver(message.options, (messages) => hub.routeMessages(messages));
    await driver.start(await compileModule(message.wasmUrl));
    hub.start(driver, message.groupName);
    scheduleGarbageCollection();
  } catch (error) {
    postMessages([{ type: 'crashed', message: `cannot load ${message.wasmUrl}: ${toError(error).message}` }]);
  }
};
