// Numbers as people read them.

const whole = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const short = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const NONE = "–";

/** @param {number} value */
export const count = (value) => (Number.isFinite(value) ? whole.format(value) : NONE);

/** @param {number} value */
export const compact = (value) => (Number.isFinite(value) ? short.format(value) : NONE);

/** @param {number} seconds */
export function duration(seconds) {
  if (!Number.isFinite(seconds)) return NONE;
  if (seconds >= 7200) return `${compact(seconds / 3600)} h`;
  if (seconds >= 120) return `${compact(seconds / 60)} min`;
  if (seconds >= 0.9995) return `${compact(seconds)} s`;
  return `${seconds < 0.01 ? Number((seconds * 1000).toPrecision(2)) : count(seconds * 1000)} ms`;
}

/** @param {number} size */
export function bytes(size) {
  if (!Number.isFinite(size)) return NONE;
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  const value = size / 1024 ** power;
  return `${value < 100 ? compact(value) : count(value)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/**
 * A time in UTC, as SQL shows it, with as much as tells times `stepS` apart.
 * @param {number} unixS
 * @param {number} stepS
 */
export function clock(unixS, stepS = 1) {
  const text = new Date(unixS * 1000).toJSON() ?? "";
  return stepS >= 86400 ? text.slice(0, 10) : text.slice(11, stepS >= 60 ? 16 : 19);
}

/** A date and a time in UTC. @param {number} unixS */
export const moment = (unixS) => `${clock(unixS, 86400)} ${clock(unixS)}`;

/**
 * @param {number} value
 * @param {string} noun
 */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number[]} values */
export const sum = (values) => values.reduce((total, value) => total + value, 0);

/** @param {number[]} values */
export const most = (values) => values.reduce((best, value) => Math.max(best, value), 0);
