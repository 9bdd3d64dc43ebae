// The tabs of a browser that share one peer. Their name is that of a Web Lock and of a BroadcastChannel.
import type { MeshOptions } from '../types.ts';
import { hashStorageKey } from '../value-store.ts';

/** The build replaces it with a hash of worker.js and fetchmesh.wasm. */
declare const FETCHMESH_BUILD_ID: string | undefined;

/** Returns a name that is equal for the meshes that one peer can serve: those of one build, with equal options for the peer. */
export function getGroupName(options: MeshOptions): string {
  const { namespace, release, trackers, iceTransportPolicy, isMobile, receiveOnly, directFallback, signers, clockUrl, remoteConfigUrl } = options;
  const buildId = typeof FETCHMESH_BUILD_ID === 'undefined' ? '' : FETCHMESH_BUILD_ID;
  // Each tab may have its own TURN credentials.
  const iceUrls = Array.isArray(options.iceServers) && options.iceServers.map(({ urls }: RTCIceServer) => urls);
  const settings = [buildId, release, trackers, iceUrls, iceTransportPolicy, isMobile, Boolean(receiveOnly), Boolean(directFallback), options.optionalRequestBudget, signers, clockUrl, remoteConfigUrl];
  return `fetchmesh-peer/${namespace}/${hashStorageKey(JSON.stringify(settings))}`;
}
