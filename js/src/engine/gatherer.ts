import { toError } from '../errors.ts';

// Gathering normally ends within a round trip to the STUN server, but waits 40 s for one that is unreachable.
const MIN_TIMEOUT_MS = 1500;
const MAX_TIMEOUT_MS = 6000;
/** The age at which a much shorter delay replaces a long one. */
const DELAY_LIFETIME_MS = 300_000;
/** How long a connection that needs TURN waits for a better transport after its first relayed candidate. */
const RELAY_GRACE_MS = 200;
/** The time without any candidate after which a connection fails. */
const CANDIDATE_TIMEOUT_MS = 10_000;

/**
 * Ends the wait for candidates. Host candidates alone are useless behind a NAT, so a connection waits long for its first
 * candidate from a server, unless the last such wait failed. It then waits for the other servers as long as they
 * have been seen to take: it is observed after its description has left.
 */
export class Gatherer {
  /** The longest recent time to a server's candidate, seen at `observedAt`. */
  private serverDelayMs = 0;
  private observedAt = 0;
  private areServersDown = false;

  /** Resolves to the local description with its candidates, and rejects if it gets none. `needsRelay` means that direct connections have failed. */
  gather(peerConnection: RTCPeerConnection, signal: AbortSignal, needsRelay = false): Promise<string> {
    const startedAt = performance.now();
    const timers: ReturnType<typeof setTimeout>[] = [];
    return new Promise<string>((resolve, reject) => {
      signal.throwIfAborted();
      let isOverdue = false;
      let hasServerCandidate = false;
      let hasRelayWaitEnded = false;
      const check = (): void => {
        const isComplete = peerConnection.iceGatheringState === 'complete';
        if (!isComplete && !(needsRelay ? hasRelayWaitEnded : isOverdue && (hasServerCandidate || this.areServersDown))) return;
        const description = peerConnection.localDescription?.sdp ?? '';
        if (description.includes('a=candidate:')) resolve(description);
        else if (isComplete) reject(new Error('no ICE candidate'));
      };
      const handleTimeout = (): void => {
        isOverdue = true;
        check();
      };
      const endRelayWait = (): void => {
        hasRelayWaitEnded = true;
        check();
      };
      const handleCandidate = ({ candidate }: RTCPeerConnectionIceEvent): void => {
        // A relay over TCP says nothing about the servers of the other connections.
        if (needsRelay) {
          if (candidate?.candidate.includes(' typ relay')) timers.push(setTimeout(endRelayWait, RELAY_GRACE_MS));
        } else if (/ typ (srflx|relay)/.test(candidate?.candidate ?? '')) {
          [hasServerCandidate, this.areServersDown] = [true, false];
          this.observeDelay(performance.now() - startedAt);
        }
        check();
      };
      timers.push(
        setTimeout(handleTimeout, Math.min(Math.max(2 * this.serverDelayMs, MIN_TIMEOUT_MS), MAX_TIMEOUT_MS)),
        setTimeout(() => {
          if (!needsRelay) this.areServersDown = !hasServerCandidate;
          endRelayWait();
        }, MAX_TIMEOUT_MS),
        setTimeout(() => reject(new Error(`no ICE candidate after ${CANDIDATE_TIMEOUT_MS} ms`)), CANDIDATE_TIMEOUT_MS),
      );
      peerConnection.addEventListener('icecandidate', handleCandidate, { signal });
      peerConnection.addEventListener('icegatheringstatechange', check, { signal });
      signal.addEventListener('abort', () => reject(toError(signal.reason)));
      check();
    }).finally(() => timers.forEach(clearTimeout));
  }

  private observeDelay(delayMs: number): void {
    const now = performance.now();
    if (delayMs < (this.serverDelayMs * 2) / 3 && now - this.observedAt <= DELAY_LIFETIME_MS) return;
    this.serverDelayMs = delayMs;
    this.observedAt = now;
  }
}
