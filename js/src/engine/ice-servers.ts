import { toError } from '../errors.ts';
import type { MeshOptions } from '../types.ts';

/** A function's result is used for this long to start connections through TURN. Its STUN servers do not expire. */
const CREDENTIAL_LIFETIME_MS = 30_000;
/** A function that takes longer delays no connection further. Its result is still taken. */
const LOAD_TIMEOUT_MS = 3000;

/** A TURN server on UDP also answers STUN, and a browser uses it so. Without a STUN URL it thus keeps that part. */
function removeTurnUrls(servers: readonly RTCIceServer[]): RTCIceServer[] {
  const declared = servers.flatMap(({ urls }) => urls);
  const others = declared.filter((url) => !/^turns?:/i.test(url));
  const urls = others.length > 0 ? others : declared.flatMap((url) => /^turn(:[^?]+)(\?transport=udp)?$/i.exec(url)?.[1] ?? []).map((address) => `stun${address}`);
  return urls.length > 0 ? [{ urls }] : [];
}

/** The option `iceServers`, as the configuration of each connection. */
export class IceServers {
  private servers: readonly RTCIceServer[] | undefined;
  private loading: Promise<unknown> | undefined;
  private requestedAt = -Infinity;
  private readonly options: Pick<MeshOptions, 'iceServers' | 'iceTransportPolicy'>;
  private readonly onError: (error: Error) => void;

  constructor(options: Pick<MeshOptions, 'iceServers' | 'iceTransportPolicy'>, onError: (error: Error) => void) {
    this.options = options;
    this.onError = onError;
    // The first call runs while the module loads.
    void this.getConfiguration(false);
  }

  /** Leaves out the TURN servers unless `allowsTurn`, or the policy leaves no other path. It never rejects. */
  async getConfiguration(allowsTurn: boolean): Promise<RTCConfiguration> {
    const { iceServers = [], iceTransportPolicy } = this.options;
    const usesTurn = allowsTurn || iceTransportPolicy === 'relay';
    if (typeof iceServers !== 'function') this.servers = iceServers;
    else if (usesTurn || !this.servers) await this.loadServers(iceServers, this.servers ? CREDENTIAL_LIFETIME_MS : LOAD_TIMEOUT_MS);
    const servers = this.servers ?? [];
    return { iceServers: usesTurn ? [...servers] : removeTurnUrls(servers), iceTransportPolicy };
  }

  private loadServers(load: () => readonly RTCIceServer[] | Promise<readonly RTCIceServer[]>, maxAgeMs: number): Promise<unknown> | undefined {
    if (performance.now() - this.requestedAt < maxAgeMs) return this.loading;
    this.requestedAt = performance.now();
    const setServers = async (): Promise<void> => {
      const servers: unknown = await load();
      if (!Array.isArray(servers) || !servers.every((server: Partial<RTCIceServer> | null) => [server?.urls].flat().every((url) => typeof url === 'string'))) {
        throw new TypeError('its result is no array of RTCIceServer');
      }
      this.servers = servers as RTCIceServer[];
    };
    this.loading = new Promise<void>((resolve) => {
      const timer = setTimeout(resolve, LOAD_TIMEOUT_MS);
      setServers()
        .catch((error: unknown) => this.onError(new Error(`iceServers failed: ${toError(error).message}`, { cause: error })))
        .finally(() => {
          clearTimeout(timer);
          resolve();
        });
    });
    return this.loading;
  }
}
