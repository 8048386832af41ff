// A value over time, as a line or as bars.

import { fill, h, svg } from "./dom.js";
import { clock, moment, most } from "./format.js";

/**
 * A bar reaches from `time` to `until`.
 * @typedef {{ time: number, value: number, until?: number, tone?: string, note?: string }} Point
 */

const MARGIN = { left: 56, right: 12, top: 10, bottom: 22 };
const PIXELS_PER_TIME_LABEL = 90;
const TIME_STEPS_S = [1, 5, 15, 30, 60, 300, 900, 3600, 10800, 21600, 86400];

/** A step of 1, 2 or 5 times a power of ten. @param {number} least */
function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * ([1, 2, 5].find((factor) => factor * power >= least) ?? 10);
}

/**
 * @param {number} from
 * @param {number} to
 * @param {number} step
 */
function multiples(from, to, step) {
  const first = Math.ceil(from / step);
  const length = Math.floor(to / step + 1e-9) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}

/**
 * @param {string} label
 * @param {(value: number) => string} format
 * @param {number} height
 */
export function chart(label, format, height = 150) {
  const picture = svg("svg", { height, role: "img", "aria-label": label });
  const tip = h("div", { class: "tip", hidden: true });
  const element = h("div", { class: "chart" }, picture, tip);
  let shown = { points: /** @type {Point[]} */ ([]), from: 0, to: 1 };

  /** @param {number} time */
  const x = (time) => {
    const width = element.clientWidth - MARGIN.left - MARGIN.right;
    return MARGIN.left + (width * (time - shown.from)) / (shown.to - shown.from);
  };

  function draw() {
    const { points, from, to } = shown;
    const high = most(points.map((point) => point.value));
    const low = -most(points.map((point) => -point.value));
    const step = roundStep((high - low || 1) / 4);
    const [bottom, top] = [Math.floor(low / step) * step, (Math.ceil(high / step) || 1) * step];
    /** @param {number} value */
    const y = (value) =>
      MARGIN.top + ((height - MARGIN.top - MARGIN.bottom) * (top - value)) / (top - bottom);
    const levels = multiples(bottom, top, step).flatMap((value) => [
      svg("line", { x1: x(from), x2: x(to), y1: y(value), y2: y(value) }),
      svg("text", { x: x(from) - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
    ]);
    const leastS = ((to - from) * PIXELS_PER_TIME_LABEL) / Math.max(1, element.clientWidth);
    const stepS = TIME_STEPS_S.find((s) => s >= leastS) ?? roundStep(leastS / 86400) * 86400;
    const times = multiples(from, to, stepS).map((time) =>
      svg("text", { x: x(time), y: height - 4, "text-anchor": "middle" }, clock(time, stepS)),
    );
    fill(picture, ...levels, ...times, ...marks(points, x, y));
  }

  element.addEventListener("pointermove", ({ clientX }) => {
    const at = clientX - element.getBoundingClientRect().left;
    /** @param {Point} point */
    const distance = ({ time, until = time }) => Math.abs(x((time + until) / 2) - at);
    const [nearest] = shown.points.toSorted((a, b) => distance(a) - distance(b));
    tip.hidden = !nearest;
    if (!nearest) return;
    fill(tip, h("b", {}, format(nearest.value)), ` at ${moment(nearest.time)}`, nearest.note ?? "");
    const left = Math.min(at - tip.offsetWidth / 2, element.clientWidth - tip.offsetWidth);
    tip.style.left = `${Math.max(0, left)}px`;
  });
  element.addEventListener("pointerleave", () => tip.toggleAttribute("hidden", true));
  new ResizeObserver(() => shown.points.length && draw()).observe(element);

  /**
   * @param {Point[]} points In the order of time.
   * @param {number} from
   * @param {number} to
   */
  const show = (points, from = points[0]?.time ?? 0, to = points.at(-1)?.time ?? 0) => {
    const within = points.filter(({ time, value }) => time >= from && Number.isFinite(value));
    shown = { points: within, from, to: Math.max(to, from + 1) };
    if (within.length) draw();
    else fill(picture, svg("text", { x: "50%", y: "50%", "text-anchor": "middle" }, "No data"));
  };
  return { element, show };
}

/**
 * @param {Point[]} points
 * @param {(time: number) => number} x
 * @param {(value: number) => number} y
 */
function marks(points, x, y) {
  const [first, last] = [points[0], points.at(-1)];
  if (!first || !last) return [];
  if (first.until !== undefined) {
    return points.map(({ time, until = time, value, tone = "" }) => {
      const width = Math.max(1, 0.8 * (x(until) - x(time)));
      const height = Math.max(1, y(0) - y(value));
      return svg("rect", { class: tone, x: x(time), y: y(0) - height, width, height });
    });
  }
  const line = points.map(({ time, value }) => `${x(time).toFixed(1)},${y(value).toFixed(1)}`);
  return [
    svg("polygon", {
      points: `${x(first.time)},${y(0)} ${line.join(" ")} ${x(last.time)},${y(0)}`,
    }),
    svg("polyline", { points: line.join(" ") }),
    svg("circle", { cx: x(last.time), cy: y(last.value), r: 3 }),
  ];
}
