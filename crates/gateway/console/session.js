// The way to the node: SQL, the login, and asking again and again.
//
// The login is kept only in this module, so it is gone with the page.

/** @typedef {{ name: string, type: string }} Column */
/** @typedef {{ tag: string, columns: Column[], rows: (string | null)[][], is_cut: boolean }} Result */
/** @typedef {{ code: string, message: string }} Failure */
/** @typedef {{ results: Result[], notices: string[], error: Failure | null, unix_s: number }} Answer */

const ALL_ROWS = 1_000_000;
/** A page's own query gives up after this, so that a frozen node does not look healthy. */
const POLL_LIMIT_MS = 10_000;
/** A page rests this many times as long as its queries took, which bounds what it costs. */
const REST_FACTOR = 4;
const MAX_REST_MS = 15_000;

let authorization = "";
let clockAheadS = 0;
/** The last failure of each poll that is failing. @type {Map<object, string>} */
const troubles = new Map();

/** Says `locked` when the node wants a password, and `trouble` when {@link trouble} may differ. */
export const events = new EventTarget();

export const trouble = () => troubles.values().next().value;

/** The node's time, in seconds since 1970. */
export const now = () => Date.now() / 1000 + clockAheadS;

/**
 * @param {string} user
 * @param {string} password
 */
export function logIn(user, password) {
  const pair = new TextEncoder().encode(`${user}:${password}`);
  authorization = `Basic ${btoa(String.fromCharCode(...pair))}`;
}

/**
 * @param {string} sql
 * @param {AbortSignal} signal
 * @param {number} maxRows
 * @returns {Promise<Answer>}
 */
export async function send(sql, signal, maxRows) {
  const response = await fetch("sql", {
    method: "POST",
    headers: { "content-type": "application/json", ...(authorization && { authorization }) },
    body: JSON.stringify({ sql, max_rows: maxRows }),
    signal,
  });
  if (response.status === 401) events.dispatchEvent(new Event("locked"));
  /** @type {Answer} */
  const answer = await response.json();
  clockAheadS = answer.unix_s - Date.now() / 1000;
  return answer;
}

/**
 * The whole result of one query. It throws if the query fails.
 * @param {string} sql
 * @param {AbortSignal} signal
 */
export async function result(sql, signal) {
  const limited = AbortSignal.any([signal, AbortSignal.timeout(POLL_LIMIT_MS)]);
  const { error, results } = await send(sql, limited, ALL_ROWS).catch((cause) => {
    throw new Error("The node does not answer.", { cause });
  });
  if (error || !results[0]) throw new Error(error?.message, { cause: error?.code });
  return results[0];
}

/**
 * A query's rows as objects. Each column, in order, is made by its function from its text.
 * @template {Record<string, (text: string) => unknown>} Shape
 * @param {string} sql
 * @param {Shape} shape
 * @param {AbortSignal} signal
 * @returns {Promise<{ [Name in keyof Shape]: ReturnType<Shape[Name]> }[]>}
 */
export async function select(sql, shape, signal) {
  const fields = Object.entries(shape);
  const { rows } = await result(sql, signal);
  const objects = rows.map((row) => fields.map(([name, make], at) => [name, make(row[at] ?? "")]));
  return objects.map(Object.fromEntries);
}

/** @param {string} name */
export const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/**
 * Runs `step` now and after each rest, while the page is in sight, until `signal` ends it.
 * @param {AbortSignal} signal
 * @param {() => Promise<unknown>} step It may give a longer rest than the usual, in ms.
 */
export async function poll(signal, step, usualRestMs = 1000) {
  const key = {};
  /** @param {string} [message] */
  const report = (message) => {
    if (message === undefined || signal.aborted) troubles.delete(key);
    else troubles.set(key, message);
    events.dispatchEvent(new Event("trouble"));
  };
  signal.addEventListener("abort", () => report());
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    const began = performance.now();
    let restMs = usualRestMs;
    try {
      const asked = isFirst || !document.hidden ? await step() : undefined;
      const forCost = Math.min(REST_FACTOR * (performance.now() - began), MAX_REST_MS);
      restMs = Math.max(restMs, forCost, Number(asked) || 0);
      report();
    } catch (error) {
      report(error instanceof Error ? error.message : String(error));
    }
    await new Promise((resolve) => setTimeout(resolve, restMs));
  }
}
