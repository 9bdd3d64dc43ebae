import { checkKeys, checkRange, toError } from './errors.ts';
import { getDeviceId, readSetting, writeSetting } from './local-settings.ts';
import type { MeshOptions, Mode, RemoteConfig, Rollout } from './types.ts';

const DEFAULT_INTERVAL_MS = 30_000;
const DEFAULT_ROLLBACK_WINDOW_MS = 60_000;
/** How long a new tab waits for the file before it starts in the cached or default mode. */
const FIRST_READ_TIMEOUT_MS = 2000;
const READ_TIMEOUT_MS = 15_000;

export function checkMode(name: string, mode: unknown): asserts mode is Mode {
  if (mode !== 'direct' && mode !== 'shadow' && mode !== 'mesh') {
    throw new TypeError(`${name} is ${JSON.stringify(mode)}, expected "direct", "shadow" or "mesh"`);
  }
}

function checkRollout(name: string, rollout: unknown): void {
  if (typeof rollout !== 'object') return checkMode(name, rollout);
  checkKeys(name, rollout, ['mesh', 'shadow']);
  const { mesh = 0, shadow = 0 } = rollout as Exclude<Rollout, Mode>;
  checkRange(`${name}.mesh`, mesh, 0, 100);
  checkRange(`${name}.shadow`, shadow, 0, 100 - mesh);
}

export function parseRemoteConfig(text: string): RemoteConfig {
  const config = JSON.parse(text) as RemoteConfig;
  // Unknown keys are allowed at the top level: tabs of an earlier release must obey a file for a later one.
  checkKeys('the document', config);
  checkRollout('mode', config.mode);
  checkKeys('sources', config.sources ?? {});
  for (const [key, rollout] of Object.entries(config.sources ?? {})) checkRollout(`sources["${key}"]`, rollout);
  checkRange('rollbackWindowMs', config.rollbackWindowMs ?? 0, 0, 3_600_000);
  checkRange('maxRequestsPerMinute', config.maxRequestsPerMinute ?? 1, 1, 1e6);
  return config;
}

/** Returns the mode of a browser whose `percentile` is from 0 up to 100. Raising a percentage only adds browsers. */
export function selectMode(rollout: Rollout, percentile: number): Mode {
  if (typeof rollout === 'string') return rollout;
  const { mesh = 0, shadow = 0 } = rollout;
  return percentile < mesh ? 'mesh' : percentile < mesh + shadow ? 'shadow' : 'direct';
}

/** Decides each source's mode, and follows the remote configuration. */
export class RolloutController {
  private config: RemoteConfig | undefined;
  /** The configuration before a rollback, whose `mesh` modes hold until `rollbackTimer` fires. */
  private configBeforeRollback: RemoteConfig | undefined;
  private configText: string | undefined;
  private rollbackTimer: ReturnType<typeof setTimeout> | undefined;
  private readTimer: ReturnType<typeof setTimeout> | undefined;
  private firstReadTimer: ReturnType<typeof setTimeout> | undefined;
  private isClosed = false;
  private readonly percentile: number;
  private readonly options: MeshOptions;
  private readonly onChange: () => void;
  private readonly onError: (error: Error) => void;

  constructor(options: MeshOptions, onChange: () => void, onError: (error: Error) => void) {
    this.options = options;
    this.onChange = onChange;
    this.onError = onError;
    this.percentile = (getDeviceId(options.namespace) / 2 ** 32) * 100;
    if (options.remoteConfigUrl === undefined) {
      this.config = { mode: options.mode ?? 'mesh' };
      return;
    }
    this.firstReadTimer = setTimeout(() => this.applyFallback(), FIRST_READ_TIMEOUT_MS);
    void this.readConfig(options.remoteConfigUrl);
  }

  /** Returns the mode of the source with `key`, or of unlisted sources; undefined until the first read ends. */
  getMode(key?: string): Mode | undefined {
    const [previous, current] = [this.configBeforeRollback, this.config].map((config) => {
      if (!config) return undefined;
      const isListed = key !== undefined && config.sources && Object.hasOwn(config.sources, key);
      return selectMode((isListed && config.sources?.[key]) || config.mode, this.percentile);
    });
    return previous === 'mesh' ? previous : current;
  }

  getMaxRequestsPerMinute(): number {
    return this.config?.maxRequestsPerMinute ?? Infinity;
  }

  close(): void {
    this.isClosed = true;
    for (const timer of [this.rollbackTimer, this.readTimer, this.firstReadTimer]) clearTimeout(timer);
  }

  private async readConfig(url: string): Promise<void> {
    try {
      const response = await fetch(url, { cache: 'no-cache', signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
      if (!response.ok) throw new Error(`HTTP ${response.status}`);
      const text = await response.text();
      if (this.isClosed) return;
      if (text !== this.configText) {
        const config = parseRemoteConfig(text);
        this.configText = text;
        writeSetting(this.options.namespace, 'remote-config', text);
        this.applyConfig(config);
      }
    } catch (error) {
      if (this.isClosed) return;
      this.onError(new Error(`cannot use remoteConfigUrl ${url}: ${toError(error).message}`, { cause: error }));
      this.applyFallback();
    }
    if (this.isClosed) return;
    const intervalMs = this.options.remoteConfigIntervalMs ?? DEFAULT_INTERVAL_MS;
    this.readTimer = setTimeout(() => void this.readConfig(url), intervalMs * (0.75 + Math.random() / 2));
  }

  /** Starts with the last file that this browser read, so that a missing file does not send every new tab to the provider. */
  private applyFallback(): void {
    if (this.config) return;
    let config: RemoteConfig;
    try {
      config = parseRemoteConfig(readSetting(this.options.namespace, 'remote-config') ?? '');
    } catch {
      config = { mode: this.options.mode ?? 'direct' };
    }
    this.applyConfig(config);
  }

  private applyConfig(config: RemoteConfig): void {
    clearTimeout(this.firstReadTimer);
    if (this.config) {
      // Each source that is in mesh mode now stays in it until this tab's random time.
      const keys = [this.configBeforeRollback, this.config].flatMap((known) => Object.keys(known?.sources ?? {}));
      this.configBeforeRollback = {
        mode: this.getMode() ?? 'direct',
        sources: Object.fromEntries(keys.map((key) => [key, this.getMode(key) ?? 'direct'])),
      };
      clearTimeout(this.rollbackTimer);
      this.rollbackTimer = setTimeout(
        () => {
          this.configBeforeRollback = undefined;
          this.onChange();
        },
        Math.random() * (config.rollbackWindowMs ?? DEFAULT_ROLLBACK_WINDOW_MS),
      );
    }
    this.config = config;
    this.onChange();
  }
}
