/** A sample is forgotten after this long, so that a provider whose clock was set back becomes live again. */
const SAMPLE_LIFETIME_MS = 600_000;

/** Detects responses from a cache or a lagging replica by their `asOf` times, without trusting this device's wall clock. */
export class LagEstimator {
  /** Lower bounds of the provider's clock minus the monotonic clock, highest and oldest first. */
  private samples: { offsetMs: number; receivedAt: number }[] = [];

  /** Returns the time by which `asOf` certainly precedes the request. The other two times are monotonic. */
  measureLagMs(asOf: number, sentAt: number, receivedAt: number): number {
    const offsetMs = asOf - receivedAt;
    this.samples = this.samples.filter((sample) => sample.offsetMs > offsetMs && sample.receivedAt > receivedAt - SAMPLE_LIFETIME_MS);
    const bestOffsetMs = this.samples[0]?.offsetMs ?? offsetMs;
    this.samples.push({ offsetMs, receivedAt });
    return Math.max(sentAt + bestOffsetMs - asOf, 0);
  }
}
