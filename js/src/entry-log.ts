// An IndexedDB transaction for each version would be a quarter of a leaf's CPU time. The Worker therefore appends the mesh's entries to a file
// in the origin private file system, and later moves the last of each feed to IndexedDB. A reader takes both. See journal/browser-cost.md.
import { concatBytes } from '@noble/hashes/utils.js';
import { isBefore, type Row } from './entry.ts';

/** The number is the format. A file is a sequence of frames: two 32-bit words, the length and the checksum of what follows, a line of JSON, the content and the record. */
const DIRECTORY_NAME = 'fetchmesh-values-1';
const FRAME_HEADER_BYTES = 8;
const NEWLINE = 0x0a;
/** Chromium fails the read of a file that is written meanwhile. */
const MAX_READ_ATTEMPT_COUNT = 20;

/** The rows of each feed that no later one has replaced, in ascending order. */
export type LoggedRows = Map<string, Row[]>;

type Head = [feed: string, epoch: number, version: string, revision: string, storedAt: number, contentBytes: number, publishedAt: number | null, asOf: number | null];

/** FNV-1a. It finds what a loss of power leaves of a frame. */
function computeChecksum(bytes: Uint8Array): number {
  let hash = 0x811c9dc5;
  for (let index = 0; index < bytes.length; index++) hash = Math.imul(hash ^ (bytes[index] as number), 0x01000193);
  return hash >>> 0;
}

export function encodeFrame(feed: string, { epoch, version, revision, storedAt, publishedAt, asOf, content = new Uint8Array(), record = new Uint8Array() }: Row): Uint8Array {
  const head: Head = [feed, epoch, String(version), String(revision), storedAt, content.length, publishedAt ?? null, asOf ?? null];
  const frame = concatBytes(new Uint8Array(FRAME_HEADER_BYTES), new TextEncoder().encode(`${JSON.stringify(head)}\n`), content, record);
  const view = new DataView(frame.buffer);
  view.setUint32(0, frame.length - FRAME_HEADER_BYTES);
  view.setUint32(4, computeChecksum(frame.subarray(FRAME_HEADER_BYTES)));
  return frame;
}

/** Returns the rows of a file up to its first damaged frame. As in IndexedDB, a row replaces those of its feed that do not follow it. */
export function decodeFrames(file: Uint8Array): LoggedRows {
  const [rows, view] = [new Map<string, Row[]>(), new DataView(file.buffer, file.byteOffset, file.length)];
  for (let start = FRAME_HEADER_BYTES; start <= file.length; ) {
    const end = start + view.getUint32(start - FRAME_HEADER_BYTES);
    const body = file.subarray(start, end);
    if (end > file.length || computeChecksum(body) !== view.getUint32(start - 4) || !body.includes(NEWLINE)) break;
    const contentStart = body.indexOf(NEWLINE) + 1;
    const [feed, epoch, version, revision, storedAt, contentBytes, publishedAt, asOf] = JSON.parse(new TextDecoder().decode(body.subarray(0, contentStart))) as Head;
    const [content, record] = [body.slice(contentStart, contentStart + contentBytes), body.slice(contentStart + contentBytes)];
    const row = { epoch, version: BigInt(version), revision: BigInt(revision), storedAt, publishedAt: publishedAt ?? undefined, asOf: asOf ?? undefined, content, record };
    rows.set(feed, [row, ...(rows.get(feed) ?? []).filter((other) => isBefore(row, other))]);
    start = end + FRAME_HEADER_BYTES;
  }
  return rows;
}

/** Resolves to undefined if the browser has no such file system, or denies it. */
export async function openLogDirectory(create: boolean): Promise<FileSystemDirectoryHandle | undefined> {
  try {
    return await (await navigator.storage.getDirectory()).getDirectoryHandle(DIRECTORY_NAME, { create });
  } catch {
    return undefined;
  }
}

export async function listLogs(directory: FileSystemDirectoryHandle | undefined): Promise<FileSystemFileHandle[]> {
  const files: FileSystemFileHandle[] = [];
  for await (const handle of directory?.values() ?? []) if (handle.kind === 'file') files.push(handle);
  return files;
}

export async function readLog(file: FileSystemFileHandle): Promise<LoggedRows> {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return decodeFrames(new Uint8Array(await (await file.getFile()).arrayBuffer()));
    } catch (error) {
      // Its rows are in IndexedDB, which the caller reads next.
      if ((error as Error).name === 'NotFoundError') return new Map();
      if (attemptCount === MAX_READ_ATTEMPT_COUNT) throw error;
    }
  }
}
