// The Worker's entry point.
import type { PageMessage, WorkerMessage } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import { scheduleGarbageCollection } from '../garbage-collection.ts';
import { compileModule } from './compile-module.ts';
import { Driver } from './driver.ts';
import { Hub } from './hub.ts';

function postMessages(messages: WorkerMessage[]): void {
  self.postMessage(messages);
}

// After `start` the page sends only the reports on links and on the first socket, until it has received the first statistics.
let hub: Hub | undefined;
self.onmessage = async ({ data: message }: MessageEvent<PageMessage>) => {
  if (message.type !== 'start') return hub?.handleLeaderMessage(message);
  try {
    const compiling = compileModule(message.wasmUrl);
    const driver = new Driver(message.options, (messages) => hub?.routeMessages(messages));
    hub = new Hub(driver, postMessages);
    driver.startEarlyJoin(message.firstTrackerIndex);
    void driver.entryLog.rotate();
    await driver.start(await compiling);
    if (message.groupName !== undefined) hub.openGroup(message.groupName);
    scheduleGarbageCollection();
  } catch (error) {
    postMessages([{ type: 'crashed', message: `cannot load ${message.wasmUrl}: ${toError(error).message}` }]);
  }
};
