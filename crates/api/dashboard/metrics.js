// Derives recent latency and refusals from successive scrapes of /metrics.

const WINDOW_MS = 60_000;
/** In a wider bucket, an interpolated quantile could be far from every sample. */
const MAX_INTERPOLATED_WIDTH = 1;

export class MetricsWindow {
  /**
   * The window starts at the page's first scrape. After a restart of the node, the first entry is empty.
   * @type {{timeMs: number, values: Map<string, number>}[]}
   */
  #scrapes = [];

  /** @param {string} text The Prometheus text format. @param {number} timeMs */
  addScrape(text, timeMs) {
    const lines = [...text.matchAll(/^([^#\s]\S*) (\S+)$/gm)];
    const values = new Map(lines.map(([, series, value]) => [series, Number(value)]));
    const startTime = "lean_node_start_time_seconds";
    const previous = this.#scrapes.at(-1);
    if (!previous || values.get(startTime) !== previous.values.get(startTime)) {
      this.#scrapes = [{ timeMs, values: previous ? new Map() : values }];
    }
    this.#scrapes.push({ timeMs, values });
    while (timeMs - this.#scrapes[1].timeMs >= WINDOW_MS) this.#scrapes.shift();
  }

  describePeriod() {
    const [oldest] = this.#scrapes;
    if (oldest.values.size === 0) return "since start";
    // A gap in the polling lengthens the window.
    const periodMs = this.#scrapes[this.#scrapes.length - 1].timeMs - oldest.timeMs;
    const isMinute = WINDOW_MS <= periodMs && periodMs < 1.05 * WINDOW_MS;
    return isMinute ? "last minute" : `last ${Math.round(periodMs / 1000)} s`;
  }

  /**
   * The increase within the window of a counter that has one label, for each value of the label.
   * @param {string} name
   */
  getIncreases(name) {
    const oldest = this.#scrapes[0].values;
    return [...this.#scrapes[this.#scrapes.length - 1].values]
      .filter(([series]) => series.startsWith(`${name}{`))
      .map(([series, value]) => ({
        label: series.split('"')[1],
        count: value - (oldest.get(series) ?? 0),
      }));
  }

  /**
   * The bounds of a quantile, which are one interpolated value in a narrow bucket. Null without samples.
   * @param {string} name @param {number} quantile
   */
  estimateQuantile(name, quantile) {
    const buckets = this.getIncreases(`${name}_bucket`);
    const rank = quantile * (buckets.at(-1)?.count ?? 0);
    if (rank === 0) return null;
    const index = buckets.findIndex((bucket) => bucket.count >= rank);
    const [lower, upper] = [buckets[index - 1] ?? { label: "0", count: 0 }, buckets[index]];
    const [min, max] = [
      Number(lower.label),
      upper.label === "+Inf" ? Infinity : Number(upper.label),
    ];
    if (max - min > MAX_INTERPOLATED_WIDTH) return { min, max };
    const fraction = (rank - lower.count) / (upper.count - lower.count);
    const value = min + fraction * (max - min);
    return { min: value, max: value };
  }
}
