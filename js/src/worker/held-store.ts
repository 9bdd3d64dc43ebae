import type { Bytes } from '../engine/messages.ts';
import { toError, withTimeout } from '../errors.ts';
import { Format1Bridge } from './format1-bridge.ts';
import { HeldDatabase, type Change, type Page } from './held-database.ts';

// The number is the format, as in value-store.ts. The namespace follows it.
const DATABASE_NAME_PREFIX = 'fetchmesh-held-2/';
/** After this long a write counts as failed, because the core starts no other while one is in progress. */
const WRITE_TIMEOUT_MS = 10_000;
/** How long the start of the peer waits for the device id. */
const DEVICE_TIMEOUT_MS = 2000;

/**
 * Keeps the versions that this peer holds for the mesh in IndexedDB. The tabs of a browser share the rows
 * without a lock: a key names one content of one version, and a row is deleted only when no tab has to keep it.
 */
export class HeldStore {
  readonly format1: Format1Bridge;
  private database: Promise<HeldDatabase> | undefined;
  private changes: Change[] = [];
  private device: number | undefined;
  /** The device id that the open database has. */
  private storedDevice: number | undefined;
  private hasReportedError = false;
  private readonly namespace: string;
  private readonly onError: (message: string) => void;

  constructor(namespace: string, onError: (message: string) => void) {
    this.namespace = namespace;
    this.onError = onError;
    this.format1 = new Format1Bridge(namespace, () => this.getDatabase());
  }

  /**
   * Returns the id under which this tab counts as a holder: that of the database, or for a new one that of format 1 or `proposed`.
   * All tabs of a browser thus count once, whatever their releases. If the read fails, writes succeed only if the database has the result.
   */
  async readDevice(proposed: number): Promise<number> {
    const inheriting = this.format1.addDevice(proposed).catch(() => undefined);
    const selectDevice = async (): Promise<void> => {
      const database = await this.getDatabase();
      this.storedDevice ??= await database.addDevice((await inheriting) ?? proposed);
    };
    await withTimeout('reading the device id', DEVICE_TIMEOUT_MS, selectDevice()).catch((error: unknown) => this.handleError(error));
    return (this.device = this.storedDevice ?? proposed);
  }

  /** Passes each page of stored entries to `restorePage`, as keys and values in turn, and later those that `format1` copies. An entry may be passed repeatedly. It never rejects. */
  async restore(restorePage: (keysAndValues: Uint8Array[]) => void): Promise<void> {
    const handlePage = (this.format1.onCopied = (page: Page): void => restorePage(page.flat()));
    const copying = this.format1.synchronize(this.format1.isMirroring);
    try {
      for await (const page of (await this.getDatabase()).readPages()) handlePage(page);
    } catch (error) {
      this.handleError(error);
    }
    await copying;
    await this.format1.readOriginals(handlePage).catch((error: unknown) => {
      if (!this.hasReportedError) this.onError(`IndexedDB failed, so the versions that an earlier release held are not served: ${toError(error).message}`);
    });
  }

  /** Adds a change to the next commit. The store keeps `key` and `value`. */
  addChange(key: Bytes, value?: Bytes): void {
    this.changes.push([key, value]);
  }

  /** Applies the added changes atomically, and resolves to whether they have reached the disk. */
  async commit(): Promise<boolean> {
    const changes = this.changes.splice(0);
    const write = async (): Promise<void> => {
      const database = await this.getDatabase();
      if (this.storedDevice !== this.device) throw new Error("the database does not have this tab's device id");
      await database.write(changes);
    };
    this.format1.applyChanges(changes);
    try {
      await withTimeout('writing', WRITE_TIMEOUT_MS, write());
      return true;
    } catch (error) {
      this.handleError(error);
      return false;
    }
  }

  /** Closes the connection after the pending transactions. The next operation opens another. */
  close(): void {
    this.database?.then((database) => database.close()).catch(() => undefined);
    this.database = undefined;
  }

  private getDatabase(): Promise<HeldDatabase> {
    return (this.database ??= this.open());
  }

  private async open(): Promise<HeldDatabase> {
    const database = await HeldDatabase.open(DATABASE_NAME_PREFIX + this.namespace, () => this.close());
    try {
      this.storedDevice = await (this.device === undefined ? database.readDevice() : database.addDevice(this.device));
    } catch (error) {
      database.close();
      throw error;
    }
    return database;
  }

  private handleError(error: unknown): void {
    this.close();
    if (this.hasReportedError) return;
    this.hasReportedError = true;
    this.onError(`IndexedDB failed, so this tab does not count as a holder of new versions: ${toError(error).message}`);
  }
}
