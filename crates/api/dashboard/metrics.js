// Derives recent latency and refusals from successive scrapes of /metrics.

const WINDOW_MS = 60_000;

export class MetricsWindow {
  /**
   * The first entry is empty, so the window covers the node's whole uptime until it is full.
   * @type {{timeMs: number, values: Map<string, number>}[]}
   */
  #scrapes = [];

  /** @param {string} text The Prometheus text format. @param {number} timeMs */
  addScrape(text, timeMs) {
    const lines = [...text.matchAll(/^([^#\s]\S*) (\S+)$/gm)];
    const values = new Map(lines.map(([, series, value]) => [series, Number(value)]));
    const startTime = "lean_node_start_time_seconds";
    if (values.get(startTime) !== this.#scrapes.at(-1)?.values.get(startTime)) {
      this.#scrapes = [{ timeMs, values: new Map() }];
    }
    this.#scrapes.push({ timeMs, values });
    while (timeMs - this.#scrapes[1].timeMs >= WINDOW_MS) this.#scrapes.shift();
  }

  describePeriod() {
    return this.#scrapes[0].values.size === 0 ? "since start" : "last minute";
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
   * Interpolates within a histogram's bucket, as Prometheus does. Null without samples.
   * @param {string} name @param {number} quantile
   */
  estimateQuantile(name, quantile) {
    const buckets = this.getIncreases(`${name}_bucket`);
    const rank = quantile * (buckets.at(-1)?.count ?? 0);
    if (rank === 0) return null;
    const index = buckets.findIndex((bucket) => bucket.count >= rank);
    const [lower, upper] = [buckets[index - 1] ?? { label: "0", count: 0 }, buckets[index]];
    if (upper.label === "+Inf") return Number(lower.label);
    const fraction = (rank - lower.count) / (upper.count - lower.count);
    return Number(lower.label) + fraction * (Number(upper.label) - Number(lower.label));
  }
}
