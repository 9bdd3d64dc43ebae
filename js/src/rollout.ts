import { readConfigCopy, writeConfigCopy } from './config-copy.ts';
import { toError } from './errors.ts';
import { getDeviceId, readSetting, writeSetting } from './local-settings.ts';
import { isReleaseBefore } from './release.ts';
import { buildConfig, parseRemoteConfig, type ResolvedConfig } from './remote-config.ts';
import { RemoteFile } from './remote-file.ts';
import type { MeshOptions, Mode, RemoteConfig, Rollout, Signers } from './types.ts';

const DEFAULT_INTERVAL_MS = 30_000;
/** How long a new tab waits for the file before it starts in the cached or default mode. */
const FIRST_READ_TIMEOUT_MS = 2000;

/** Returns the mode of a browser whose `percentile` is from 0 up to 100. Raising a percentage only adds browsers. */
export function selectMode(rollout: Rollout, percentile: number): Mode {
  if (typeof rollout === 'string') return rollout;
  const { mesh = 0, shadow = 0 } = rollout;
  return percentile < mesh ? 'mesh' : percentile < mesh + shadow ? 'shadow' : 'direct';
}

/** Decides each source's mode, and follows the remote configuration. */
export class RolloutController {
  /** The `minRelease` that has stopped this tab. */
  outdatedBy: RemoteConfig['minRelease'];
  private outdatedTimer: ReturnType<typeof setTimeout> | undefined;
  private config: ResolvedConfig | undefined;
  /** The configuration before a rollback, whose `mesh` modes hold until `rollbackTimer` fires. */
  private configBeforeRollback: RemoteConfig | undefined;
  private file: RemoteFile | undefined;
  private configText: string | undefined;
  /** The last configuration that a tab of this browser resolved, as far as this tab has read it, and its text in localStorage. */
  private lastConfig: ResolvedConfig | undefined;
  private storedText: string | undefined;
  private rollbackTimer: ReturnType<typeof setTimeout> | undefined;
  /** When `rollbackTimer` fires, by `performance.now`. */
  private rollbackAt = Infinity;
  private readTimer: ReturnType<typeof setTimeout> | undefined;
  private firstReadTimer: ReturnType<typeof setTimeout> | undefined;
  private isClosed = false;
  private readonly device: number;
  private readonly percentile: number;
  /** The base URL when the mesh was created. A router's `pushState` changes the document's. */
  private readonly baseUrl = document.baseURI;
  private readonly options: MeshOptions;
  private readonly onChange: () => void;
  private readonly onError: (error: Error) => void;

  constructor(options: MeshOptions, onChange: () => void, onError: (error: Error) => void) {
    this.options = options;
    this.onChange = onChange;
    this.onError = onError;
    this.device = getDeviceId(options.namespace);
    this.percentile = (this.device / 2 ** 32) * 100;
    if (options.remoteConfigUrl === undefined) {
      this.config = buildConfig(options.mode ?? 'mesh');
      return;
    }
    this.firstReadTimer = setTimeout(() => void this.applyFallback(), FIRST_READ_TIMEOUT_MS);
    void this.readConfig(options.remoteConfigUrl);
  }

  /** Returns the mode of the source with `key`, or of unlisted sources; undefined until the first read ends. */
  getMode(key?: string): Mode | undefined {
    return this.outdatedBy === undefined ? this.getConfiguredMode(key) : 'off';
  }

  private getConfiguredMode(key?: string): Mode | undefined {
    const [previous, current] = [this.configBeforeRollback, this.config].map((config) => {
      if (!config) return undefined;
      const isListed = key !== undefined && config.sources && Object.hasOwn(config.sources, key);
      return selectMode((isListed && config.sources?.[key]) || config.mode, this.percentile);
    });
    // The window spreads the load on the provider, and `off` adds none.
    return previous === 'mesh' && current !== 'off' ? previous : current;
  }

  getMaxRequestsPerMinute(): number {
    return this.config?.maxRequestsPerMinute ?? Infinity;
  }

  getMaxTotalRequestsPerMinute(): number | undefined {
    return this.config?.maxTotalRequestsPerMinute;
  }

  getSigners(): Signers | undefined {
    return this.config?.signers;
  }

  close(): void {
    this.isClosed = true;
    for (const timer of [this.outdatedTimer, this.rollbackTimer, this.readTimer, this.firstReadTimer]) clearTimeout(timer);
  }

  private async readConfig(url: string): Promise<void> {
    const intervalMs = this.options.remoteConfigIntervalMs ?? DEFAULT_INTERVAL_MS;
    try {
      const text = await (this.file ??= new RemoteFile(new URL(url, this.baseUrl), this.options.namespace, intervalMs)).readText();
      if (this.isClosed) return;
      if (text !== this.configText) {
        const previous = this.readStoredConfig();
        const { config, problems } = parseRemoteConfig(text, previous?.maxRequestsPerMinute, previous?.signers, previous?.maxTotalRequestsPerMinute);
        this.configText = text;
        this.storeConfig(config);
        this.applyConfig(config);
        for (const problem of problems) this.onError(new Error(`remoteConfigUrl ${url} has an invalid field: ${problem}`));
      } else if (this.config && readSetting(this.options.namespace, 'remote-config') === undefined) {
        // The application has cleared or filled localStorage.
        this.storeConfig(this.config);
        writeSetting(this.options.namespace, 'device', String(this.device));
      }
    } catch (error) {
      if (this.isClosed) return;
      this.onError(new Error(`cannot use remoteConfigUrl ${url}: ${toError(error).message}`, { cause: error }));
      void this.applyFallback();
    }
    if (this.isClosed) return;
    this.readTimer = setTimeout(() => void this.readConfig(url), intervalMs * (0.75 + Math.random() / 2));
  }

  /** Starts with the last file that this browser read, so that a missing file does not send every new tab to the provider. */
  private async applyFallback(): Promise<void> {
    const copy = (this.config ?? this.readStoredConfig()) ? undefined : await readConfigCopy(this.options.namespace);
    if (this.config || this.isClosed) return;
    this.applyConfig(this.readStoredConfig(copy) ?? buildConfig(this.options.mode ?? 'direct'));
  }

  private readStoredConfig(copy?: string): ResolvedConfig | undefined {
    const text = readSetting(this.options.namespace, 'remote-config') ?? copy;
    try {
      if (text !== undefined && text !== this.storedText) this.lastConfig = parseRemoteConfig(text, this.lastConfig?.maxRequestsPerMinute, this.lastConfig?.signers, this.lastConfig?.maxTotalRequestsPerMinute).config;
    } catch {
      // The item is no JSON object.
    }
    this.storedText = text;
    return this.lastConfig;
  }

  /** Stores the resolved fields and not the file, so that the previous value of an invalid field survives a reload. */
  private storeConfig(config: ResolvedConfig): void {
    this.lastConfig = config;
    const [{ namespace }, text] = [this.options, JSON.stringify(config)];
    const hadItem = readSetting(namespace, 'remote-config') !== undefined;
    writeSetting(namespace, 'remote-config', text);
    this.storedText = readSetting(namespace, 'remote-config');
    if (this.storedText === undefined || !hadItem) void writeConfigCopy(namespace, this.storedText === undefined ? text : undefined);
  }

  private applyConfig(config: ResolvedConfig): void {
    clearTimeout(this.firstReadTimer);
    this.applyMinRelease(config);
    const keys = [this.configBeforeRollback, this.config, config].flatMap((known) => Object.keys(known?.sources ?? {}));
    const listModes = (): string => JSON.stringify([undefined, ...keys].map((key) => this.getMode(key)));
    // Each source that is in mesh mode now stays in it until this tab's random time.
    const current = { mode: this.getMode() ?? 'direct', sources: Object.fromEntries(keys.map((key) => [key, this.getMode(key) ?? 'direct'])) };
    [this.config, this.configBeforeRollback] = [config, undefined];
    const configuredModes = listModes();
    this.configBeforeRollback = current;
    if (listModes() === configuredModes) return this.endRollback();
    // A further edit of the file keeps that time, unless it is beyond the new window.
    if (this.rollbackAt > performance.now() + config.rollbackWindowMs) {
      const delayMs = Math.random() * config.rollbackWindowMs;
      clearTimeout(this.rollbackTimer);
      this.rollbackAt = performance.now() + delayMs;
      this.rollbackTimer = setTimeout(() => this.endRollback(), delayMs);
    }
    this.onChange();
  }

  /** Each tab becomes outdated at a random time in the window, so that the reloads do not coincide. A further edit of the file keeps that time. */
  private applyMinRelease({ minRelease, rollbackWindowMs }: ResolvedConfig): void {
    if (minRelease === undefined || !isReleaseBefore(this.options.release, minRelease)) {
      clearTimeout(this.outdatedTimer);
      this.outdatedTimer = this.outdatedBy = undefined;
      return;
    }
    this.outdatedTimer ??= setTimeout(() => {
      this.outdatedBy = this.config?.minRelease;
      this.onChange();
    }, Math.random() * rollbackWindowMs);
  }

  private endRollback(): void {
    clearTimeout(this.rollbackTimer);
    [this.configBeforeRollback, this.rollbackAt] = [undefined, Infinity];
    this.onChange();
  }
}
