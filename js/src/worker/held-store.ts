import { bytesToHex } from '@noble/hashes/utils.js';
import type { Bytes } from '../engine/messages.ts';
import { toError, withTimeout } from '../errors.ts';
import { HeldDatabase, type Change } from './held-database.ts';

// The number is the format, as in value-store.ts. The namespace follows it.
const DATABASE_NAME_PREFIX = 'fetchmesh-held-2/';
/** Releases 0.2.0 to 0.4.0 have this one. Their tabs may still be open, and delete each entry in it that they cannot decode or have no room for. */
const FORMAT_1_NAME_PREFIX = 'fetchmesh-held-1/';
/** After this long a write counts as failed, because the core starts no other while one is in progress. */
const WRITE_TIMEOUT_MS = 10_000;
/** How long the start of the peer waits for the device id. */
const DEVICE_TIMEOUT_MS = 2000;

/**
 * Keeps the versions that this peer holds for the mesh in IndexedDB. The tabs of a browser share the rows
 * without a lock: a key names one content of one version, and a row is deleted only when no tab has to keep it.
 *
 * The entries of format 1 are copied and not moved, because the tabs that wrote them read them again when they resume.
 * They stay until the core deletes them, so an interrupted copy needs no recovery.
 */
export class HeldStore {
  private database: Promise<HeldDatabase> | undefined;
  private changes: Change[] = [];
  private device: number | undefined;
  /** The device id that the open database has. */
  private storedDevice: number | undefined;
  /** The keys that the database of format 1 has, in hex. */
  private readonly format1Keys = new Set<string>();
  /** Resolves when the last call of `copyFormat1Entries` has ended. */
  private copying = Promise.resolve();
  private copiedPageCount = 0;
  private hasReportedError = false;
  private readonly namespace: string;
  private readonly onError: (message: string) => void;

  constructor(namespace: string, onError: (message: string) => void) {
    this.namespace = namespace;
    this.onError = onError;
  }

  /**
   * Returns the id under which this tab counts as a holder: that of the database, or for a new one that of format 1 or `proposed`.
   * All tabs of a browser thus count once, whatever their releases. If the read fails, writes succeed only if the database has the result.
   */
  async readDevice(proposed: number): Promise<number> {
    const inheriting = this.useFormat1((format1) => format1.addDevice(proposed)).catch(() => undefined);
    const selectDevice = async (): Promise<void> => {
      const database = await this.getDatabase();
      this.storedDevice ??= await database.addDevice((await inheriting) ?? proposed);
    };
    await withTimeout('reading the device id', DEVICE_TIMEOUT_MS, selectDevice()).catch((error: unknown) => this.handleError(error));
    return (this.device = this.storedDevice ?? proposed);
  }

  /** Puts the entries of earlier releases out of their tabs' reach. It never rejects: `restore` also reads the originals, and repeats the copy. */
  copyFormat1Entries(): Promise<void> {
    const copyPages = async (format1: HeldDatabase): Promise<void> => {
      for await (const page of format1.readPages()) {
        const database = await this.getDatabase();
        const missing = await database.listMissing(page);
        if (missing.length === 0) continue;
        await database.write(missing);
        this.copiedPageCount++;
      }
    };
    return (this.copying = this.copying.then(() => this.useFormat1(copyPages)).catch(() => undefined));
  }

  /** Passes each page of stored entries to `restorePage`, as keys and values in turn. An entry may be passed repeatedly. It never rejects. */
  async restore(restorePage: (keysAndValues: Uint8Array[]) => void): Promise<void> {
    const restoreOwnPages = async (): Promise<void> => {
      for await (const page of (await this.getDatabase()).readPages()) restorePage(page.flat());
    };
    const restoreFormat1Pages = async (format1: HeldDatabase): Promise<void> => {
      for await (const page of format1.readPages()) {
        for (const [key] of page) this.format1Keys.add(bytesToHex(key));
        restorePage(page.flat());
      }
    };
    const [copiedPageCount, copying] = [this.copiedPageCount, this.copyFormat1Entries()];
    try {
      await restoreOwnPages();
      await copying;
      if (this.copiedPageCount > copiedPageCount) await restoreOwnPages();
    } catch (error) {
      this.handleError(error);
    }
    // A full quota prevents the copies, and an open tab rewrites its ledgers.
    await this.useFormat1(restoreFormat1Pages).catch((error: unknown) => {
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
    // The next restore finds an original whose delete has failed, and the core expires it again.
    const originals = this.format1Keys.size > 0 ? changes.filter(([key, value]) => !value && this.format1Keys.delete(bytesToHex(key))) : [];
    if (originals.length > 0) this.useFormat1((format1) => format1.write(originals)).catch(() => undefined);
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

  private async useFormat1<T>(operation: (format1: HeldDatabase) => Promise<T>): Promise<T> {
    const format1 = await HeldDatabase.open(FORMAT_1_NAME_PREFIX + this.namespace, () => undefined);
    return operation(format1).finally(() => format1.close());
  }

  private handleError(error: unknown): void {
    this.close();
    if (this.hasReportedError) return;
    this.hasReportedError = true;
    this.onError(`IndexedDB failed, so this tab does not count as a holder of new versions: ${toError(error).message}`);
  }
}
