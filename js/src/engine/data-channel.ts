// Data channel I/O, used in the Worker and, where a channel cannot be transferred, on the main thread.
import type { ChannelReport } from './messages.ts';

/** Above this much queued data a packet is dropped, as the network may drop it. It is 2 s of a 1 Mbps uplink. */
const MAX_BUFFERED_BYTES = 256 * 1024;

export function sendPacket(channel: RTCDataChannel, packet: Uint8Array<ArrayBuffer>): void {
  if (channel.readyState !== 'open' || channel.bufferedAmount > MAX_BUFFERED_BYTES) return;
  try {
    channel.send(packet);
  } catch {
    // The browser's queue is full or the transport has just closed. The protocol recovers from a lost packet.
  }
}

/** Passes the channel's events to `report` until `signal` aborts. */
export function watchChannel(channel: RTCDataChannel, link: number, signal: AbortSignal, report: (report: ChannelReport) => void): void {
  channel.binaryType = 'arraybuffer';
  let isOpen = false;
  const reportOpen = (): void => {
    if (!isOpen) report({ type: 'link_open', link });
    isOpen = true;
  };
  channel.addEventListener('open', reportOpen, { signal });
  channel.addEventListener('close', () => report({ type: 'link_closed', link }), { signal });
  channel.addEventListener(
    'message',
    ({ data }: MessageEvent<unknown>) => {
      reportOpen();
      if (data instanceof ArrayBuffer) report({ type: 'packet', link, packet: data });
    },
    { signal },
  );
}
