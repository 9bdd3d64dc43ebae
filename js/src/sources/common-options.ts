import type { PublishDelay, SigningProxy, Timing, Trust } from '../types.ts';

/** The options of every kind of source. docs/sources.md specifies those that are not functions. */
export interface CommonSourceOptions {
  /** A `private` source is fetched by this tab alone, and never reaches the Worker or a peer. */
  scope: 'public' | 'private';
  /** Names the user of a private source, such as an account id. Each owner has its own state and its own stored versions. */
  owner?: string | undefined;
  /** Required for a public source without `proxy`. */
  trust?: Trust;
  /** Sends every request to a signing proxy. `url`, `headers` and `secrets` are then not used. */
  proxy?: SigningProxy;
  /** Part of the identity of the feeds: tabs with different URLs do not share. */
  url: string;
  /** Replaces `url` in the identity of the feeds. It declares that different URLs give the same answers. */
  endpointGroup?: string;
  headers?: Readonly<Record<string, string>>;
  /** The values of the placeholders that are credentials. Tabs with different values share feeds. */
  secrets?: Readonly<Record<string, string>>;
  /** Names the account that is billed. Default: the key. */
  provider?: string;
  timing?: Timing | PublishDelay;
  /** The time between requests in `direct` and `shadow` mode. Default: the period, at most 4,000 unless sampled. */
  pollIntervalMs?: number;
  /** A hard cap on this tab's requests for all feeds of the source, in every mode. */
  maxRequestsPerMinute?: number;
  maxVersionsPerSecond?: number;
  /** False sends `url` as declared. By default it gets a random parameter behind a service worker or `fetch`, so that no cache can answer. */
  cacheBusting?: boolean;
  /** Replaces the global `fetch`, for example to add a short-lived token. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
}

/** Makes `trust` required for a public source. */
export type Sharing = { scope: 'private' } | { trust: Trust };

/** The options of a source with a proxy, which needs neither `trust` nor the provider's `url`. */
export type Proxied<Options> = Omit<Options, 'url' | 'trust' | 'proxy'> & { proxy: SigningProxy; url?: string; trust?: undefined };
