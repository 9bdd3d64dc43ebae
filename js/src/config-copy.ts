// The last remote configuration, while localStorage has no room for it. It is a row of the stored values, whose version counts its writes.
import { withTimeout } from './errors.ts';
import { STORAGE_TIMEOUT_MS, ValueStore } from './value-store.ts';

const buildKey = (namespace: string): string => `remote-config/${namespace}`;

/** Resolves to undefined if IndexedDB fails, which the feeds report. */
function useStore<T>(operation: (store: ValueStore) => Promise<T>): Promise<T | undefined> {
  const store = new ValueStore(() => undefined);
  const running = operation(store).finally(() => store.close());
  return withTimeout('the copy of the remote configuration', STORAGE_TIMEOUT_MS, running).catch(() => undefined);
}

export async function readConfigCopy(namespace: string): Promise<string | undefined> {
  const row = await useStore((store) => store.read(buildKey(namespace)));
  return row?.content && new TextDecoder().decode(row.content);
}

/** Without `text` it only invalidates an existing copy. */
export function writeConfigCopy(namespace: string, text: string | undefined): Promise<void> {
  return useStore(async (store) => {
    const previous = await store.read(buildKey(namespace));
    if (text === undefined && !previous?.content) return;
    const content = text === undefined ? undefined : new TextEncoder().encode(text);
    await store.write(buildKey(namespace), { epoch: 0, version: (previous?.version ?? 0n) + 1n, revision: 0n, content, publishedAt: undefined, record: undefined });
  });
}
