import { createRandomId } from '../broadcast-channel.ts';
import { encodeFrame, listLogs, openLogDirectory, readLog } from '../entry-log.ts';
import type { Row } from '../entry.ts';
import { ValueStore } from '../value-store.ts';

/** These bound what a starting page reads. */
const ROTATION_INTERVAL_MS = 120_000;
const MAX_FILE_BYTES = 512 << 10;

/** A FileSystemSyncAccessHandle, which only a Worker has. It is also an exclusive lock on its file. */
interface AccessHandle {
  write(data: Uint8Array, options: { at: number }): number;
  getSize(): number;
  close(): void;
}

const lockFile = (file: FileSystemFileHandle): Promise<AccessHandle> => (file as FileSystemFileHandle & { createSyncAccessHandle(): Promise<AccessHandle> }).createSyncAccessHandle();

/** Appends entries to this Worker's log. A write has reached the operating system when it returns, as a relaxed transaction has. */
export class EntryLogWriter {
  private handle: AccessHandle | undefined;
  private fileName = '';
  private size = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private isClosed = false;
  private readonly store = new ValueStore(() => undefined);

  get isOpen(): boolean {
    return this.handle !== undefined;
  }

  /** Reports whether the row is stored. Otherwise the page writes it to IndexedDB. */
  append(feed: string, row: Row): boolean {
    if (!this.handle) return false;
    const frame = encodeFrame(feed, row);
    let isWritten = false;
    try {
      isWritten = this.handle.write(frame, { at: this.size }) === frame.length;
    } catch {
      // The quota is full, or the site's data has been cleared.
    }
    this.size += frame.length;
    if (!isWritten) void this.closeFile();
    else if (this.size > MAX_FILE_BYTES) void this.rotate();
    return isWritten;
  }

  /** Moves the logs that no Worker has open to IndexedDB, and starts a new one. After a failure there is none until the next rotation. */
  async rotate(): Promise<void> {
    clearTimeout(this.timer);
    await this.closeFile();
    const directory = await openLogDirectory(true);
    if (!directory || this.isClosed) return;
    try {
      for (const file of await listLogs(directory)) await this.moveLog(directory, file);
      await this.createFile(directory);
    } catch {
      // The page reports a failure of IndexedDB.
    }
    if (this.isClosed) this.close();
    else this.timer = setTimeout(() => void this.rotate(), ROTATION_INTERVAL_MS);
  }

  /** Leaves the log to the next Worker. */
  close(): void {
    this.isClosed = true;
    void this.closeFile();
    clearTimeout(this.timer);
    this.store.close();
  }

  /** Chromium never returns from closing a file that was deleted with the site's data, so that one is left open. */
  private async closeFile(): Promise<void> {
    const { handle, fileName } = this;
    if (!handle) return;
    this.handle = undefined;
    const directory = await openLogDirectory(false);
    if (await directory?.getFileHandle(fileName).catch(() => undefined)) handle.close();
  }

  private async moveLog(directory: FileSystemDirectoryHandle, file: FileSystemFileHandle): Promise<void> {
    const handle = await lockFile(file).catch(() => undefined);
    const size = handle?.getSize();
    handle?.close();
    // A writer locks its file once, before the first byte. It may yet lock an empty one.
    if (!size) return;
    await this.store.mergeRows(await readLog(file));
    await directory.removeEntry(file.name).catch(() => undefined); // Another Worker has moved it too, or is about to.
  }

  private async createFile(directory: FileSystemDirectoryHandle): Promise<void> {
    const file = await directory.getFileHandle(createRandomId(), { create: true });
    let handle: AccessHandle | undefined;
    try {
      handle = await lockFile(file);
      // The first frame overwrites this byte.
      handle.write(new Uint8Array(1), { at: 0 });
      // A browser that let no page read a locked file would hide the floors.
      await readLog(file);
      [this.handle, this.fileName, this.size] = [handle, file.name, 0];
    } catch {
      handle?.close();
      await directory.removeEntry(file.name);
    }
  }
}
