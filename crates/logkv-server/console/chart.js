// A line chart of the most recent samples, in SVG.

import { createElement, createSvgElement } from "./dom.js";

const [WIDTH, HEIGHT] = [330, 160];
const PLOT = { left: 62, right: WIDTH - 4, top: 8, bottom: HEIGHT - 20 };
const GRID_FRACTIONS = [0, 0.5, 1];
const [MIN_WINDOW_S, MAX_WINDOW_S] = [30, 300];

export class LineChart {
  #title;
  #seriesNames;
  #formatValue;
  #base;
  /** Oldest first, each `{time, values}`, with a value or null for each series. */
  #samples = [];

  /** The top of the axis is 1, 2 or 5 times a power of 10 times a power of `base`. */
  constructor(title, seriesNames, formatValue, base = 1000) {
    [this.#title, this.#seriesNames] = [title, seriesNames];
    [this.#formatValue, this.#base] = [formatValue, base];
  }

  /** `time` is in seconds. */
  addSample(time, values) {
    this.#samples = this.#samples.filter((sample) => time - sample.time <= MAX_WINDOW_S);
    this.#samples.push({ time, values });
  }

  /** Interrupts every line at `time`. */
  addGap(time) {
    this.addSample(time, Array(this.#seriesNames.length).fill(null));
  }

  renderChart() {
    const values = this.#samples.flatMap((sample) => sample.values);
    const maxValue = roundUpValue(Math.max(0, ...values) || 1, this.#base);
    const duration = this.#samples.length ? this.#samples.at(-1).time - this.#samples[0].time : 0;
    const windowS = Math.max(1, Math.ceil(duration / MIN_WINDOW_S)) * MIN_WINDOW_S;
    const svg = createSvgElement(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": this.#title },
      ...GRID_FRACTIONS.flatMap((fraction) =>
        createGridLine(fraction, this.#formatValue(fraction * maxValue)),
      ),
      createSvgElement("text", { x: PLOT.left, y: HEIGHT - 3 }, `−${windowS} s`),
      createSvgElement("text", { x: PLOT.right, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
      ...this.#seriesNames.map((_, index) => this.#createPath(index, maxValue, windowS)),
    );
    const header = createElement("header", {}, createElement("h2", {}, this.#title));
    return createElement(
      "section",
      { class: "card panel chart" },
      header,
      this.#createLegend(),
      svg,
    );
  }

  #createLegend() {
    const entries = this.#seriesNames.map((name, index) => {
      const value = this.#samples.at(-1)?.values[index] ?? null;
      const text = `${name} ${value === null ? "–" : this.#formatValue(value)}`;
      return createElement("span", { class: `series-${index}` }, text);
    });
    return createElement("div", { class: "legend" }, ...entries);
  }

  #createPath(index, maxValue, windowS) {
    const commands = this.#samples.map(({ time, values }, sampleIndex) => {
      if (values[index] === null) return "";
      const x =
        PLOT.right - ((this.#samples.at(-1).time - time) / windowS) * (PLOT.right - PLOT.left);
      const point = `${x.toFixed(1)},${getY(values[index] / maxValue).toFixed(1)}`;
      const isAfterGap = (this.#samples[sampleIndex - 1]?.values[index] ?? null) === null;
      return isAfterGap ? `M${point}h1` : `L${point}`;
    });
    return createSvgElement("path", { class: `series-${index}`, d: commands.join("") });
  }
}

function getY(fraction) {
  return PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
}

function createGridLine(fraction, label) {
  const y = getY(fraction);
  return [
    createSvgElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
    createSvgElement("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, label),
  ];
}

function roundUpValue(value, base) {
  if (value > 500) return base * roundUpValue(Math.max(1, value / base), base);
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10);
}
