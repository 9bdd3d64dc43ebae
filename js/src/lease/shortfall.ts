/** The resolution of the Age and Date headers and of block timestamps. */
export const RESOLUTION = 1000;
/** Dates a bound for which there is no evidence. */
export const UNKNOWN_AGE = 30 * 86_400_000;
/** Gives the largest drift between two clocks: 100 parts per million. */
export const DRIFT_DIVISOR = 10_000;
/** This many readings in a row below a shortfall's level start another shortfall. */
const MAX_LOWER_COUNT = 4;

/** lease.shortfall: the run of readings of a provider's clock that are all behind the bound on its offset. */
export class Shortfall {
  /** The highest offset of the readings. */
  level = 0;
  /** The number of advancing readings near `level`, or zero without a run. */
  count = 0;
  startedAt = 0;
  private lowerCount = 0;
  private maxReading = 0;

  /** Reports whether a clock with `clockOffset` supports `bound`, which the shortfall contradicts. */
  isRefutedBy(clockOffset: number, bound: number): boolean {
    return agreesWithClock(bound, clockOffset) || Math.abs(bound - clockOffset) < (bound - this.level) / 2;
  }

  /** Takes in a reading that was taken at most `width` before `receivedAt`, and reports whether it has advanced at the level. */
  add(reading: number, width: number, receivedAt: number): boolean {
    const offset = reading - receivedAt;
    const tolerance = RESOLUTION + Math.min(width, RESOLUTION);
    const isLower = offset < this.level - tolerance;
    if (this.count === 0 || offset > this.level + tolerance || (isLower && this.lowerCount + 1 >= MAX_LOWER_COUNT)) {
      [this.level, this.count, this.lowerCount, this.maxReading, this.startedAt] = [offset, 1, 0, reading, receivedAt];
    } else if (isLower) {
      this.lowerCount++;
    } else if (reading > this.maxReading) {
      [this.level, this.count, this.lowerCount, this.maxReading] = [Math.max(this.level, offset), this.count + 1, 0, reading];
      return true;
    }
    return false;
  }
}

/** Reports whether `low`, the highest offset of some readings, can be that of a clock with `clockOffset`. */
export function agreesWithClock(low: number, clockOffset: number): boolean {
  return low >= clockOffset - 2 * RESOLUTION && low <= clockOffset + RESOLUTION / 2;
}
