import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { HeldDatabase, splitIntoPages, type Change, type Page } from './held-database.ts';

/** Releases 0.2.0 to 0.4.0 have this database. Their tabs may still be open, and delete each entry in it that they cannot decode or have no room for. */
const NAME_PREFIX = 'fetchmesh-held-1/';
/** Up to this size a peer of 0.4.0 has room for the whole database, although it counts each version with its compressed forms. */
const MAX_MIRRORED_BYTES = 32 << 20;

const subtractKeys = (keys: Set<string>, other: { has(key: string): boolean }): string[] => [...keys].filter((key) => !other.has(key));

/**
 * Shares the held entries with the tabs of earlier releases, and never depends on what those do with them.
 *
 * Their entries are copied and not moved, because they read them again when they resume. The originals stay until the core deletes them, so an
 * interrupted copy needs no recovery. While such a tab writes, the entries of this release are mirrored, so that it can serve them after this peer's stop.
 */
export class Format1Bridge {
  isMirroring = false;
  /** Gets each page that is copied from now on. */
  onCopied: ((page: Page) => void) | undefined;
  /** The size of each entry that the database of format 1 has had, by its key in hex, for as long as either database has it. */
  private readonly sizes = new Map<string, number>();
  private readonly mirroredKeys = new Set<string>();
  private hasExceededLimit = false;
  private lastSynchronization = Promise.resolve();
  private readonly databaseName: string;
  private readonly getOwnDatabase: () => Promise<HeldDatabase>;

  constructor(namespace: string, getOwnDatabase: () => Promise<HeldDatabase>) {
    this.databaseName = NAME_PREFIX + namespace;
    this.getOwnDatabase = getOwnDatabase;
  }

  addDevice(device: number): Promise<number | undefined> {
    return this.useDatabase((format1) => format1.addDevice(device));
  }

  /** Passes on the originals, which a full quota keeps from being copied, and whose ledgers an open tab rewrites. */
  readOriginals(handlePage: (page: Page) => void): Promise<void> {
    return this.useDatabase(async (format1) => {
      for await (const page of format1.readPages()) handlePage(this.recordSizes(page));
    });
  }

  /** Copies what the own database lacks and, if `hasWriter`, mirrors what the other lacks. It never rejects: a later call repeats it. */
  synchronize(hasWriter: boolean): Promise<void> {
    const run = async (format1: HeldDatabase): Promise<void> => {
      this.isMirroring = hasWriter && !this.hasExceededLimit;
      const format1Keys = await format1.listKeys();
      if (format1Keys.size + this.sizes.size === 0 && !this.isMirroring) return;
      const own = await this.getOwnDatabase();
      const ownKeys = await own.listKeys();
      for (const key of this.sizes.keys()) if (!format1Keys.has(key) && !ownKeys.has(key)) this.forgetKey(key);
      // All are read before the first write, because a tab of 0.3.0 may be about to delete them.
      for (const page of await Promise.all(splitIntoPages(subtractKeys(format1Keys, ownKeys)).map((keys) => format1.readEntries(keys)))) {
        await own.write(this.recordSizes(page)).finally(() => this.onCopied?.(page));
      }
      if (this.isMirroring) await this.fillMirror(format1, format1Keys, own, ownKeys);
    };
    return (this.lastSynchronization = this.lastSynchronization.then(() => this.useDatabase(run)).catch(() => undefined));
  }

  /** Applies the core's changes to the originals and the mirror. An entry whose delete fails is copied again, and expires again. */
  applyChanges(changes: Change[]): void {
    if (this.sizes.size === 0 && !this.isMirroring) return;
    const applied = changes.filter(([key, value]) => (value ? this.isMirroring : this.forgetKey(bytesToHex(key))));
    this.recordMirrored(applied.filter((change): change is Page[number] => change[1] !== undefined));
    if (applied.length > 0) this.useDatabase((format1) => format1.write(applied)).catch(() => undefined);
  }

  /** Mirrors the own entries that the database of format 1 has never had, or removes the mirror for good if that exceeds MAX_MIRRORED_BYTES. */
  private async fillMirror(format1: HeldDatabase, format1Keys: Set<string>, own: HeldDatabase, ownKeys: Set<string>): Promise<void> {
    for (const keys of splitIntoPages(subtractKeys(format1Keys, this.sizes))) this.recordSizes(await format1.readEntries(keys));
    let size = [...format1Keys].reduce((sum, key) => sum + (this.sizes.get(key) ?? 0), 0);
    for (const keys of splitIntoPages(subtractKeys(ownKeys, this.sizes))) {
      const page = await own.readEntries(keys);
      if ((size += page.reduce((sum, [, value]) => sum + value.length, 0)) > MAX_MIRRORED_BYTES) break;
      await format1.write(this.recordMirrored(page));
    }
    if (size <= MAX_MIRRORED_BYTES) return;
    [this.isMirroring, this.hasExceededLimit] = [false, true];
    await format1.write([...this.mirroredKeys].map((key) => [hexToBytes(key)]));
    this.mirroredKeys.clear();
  }

  private recordSizes(page: Page): Page {
    for (const [key, value] of page) this.sizes.set(bytesToHex(key), value.length);
    return page;
  }

  private recordMirrored(page: Page): Page {
    for (const key of page.map(([key]) => bytesToHex(key))) if (!this.sizes.has(key)) this.mirroredKeys.add(key);
    return this.recordSizes(page);
  }

  /** Reports whether the key was known. */
  private forgetKey(key: string): boolean {
    this.mirroredKeys.delete(key);
    return this.sizes.delete(key);
  }

  private async useDatabase<T>(operation: (format1: HeldDatabase) => Promise<T>): Promise<T> {
    const format1 = await HeldDatabase.open(this.databaseName, () => undefined);
    return operation(format1).finally(() => format1.close());
  }
}
