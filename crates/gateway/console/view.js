// One view: its cost, its lineage, its query, and a live chart of its rows.

import { chart } from "./chart.js";
import { card, choice, figures, fill, h } from "./dom.js";
import { bytes, compact, count, duration } from "./format.js";
import { fullName, now, poll, quoted, relation, result, select, unlessDenied } from "./session.js";
import { isNumeric, resultTable } from "./table.js";
import { readViews, viewLink } from "./views.js";

/** @typedef {import("./chart.js").Point} Point */

const SHOWN_ROWS = 10;
const SHOWN_TIMES = 30;
/** A value that is sampled is shown for this long. */
const SAMPLED_S = 120;
/** A relation shows once for each path to it, so the trees can be far larger than the catalog. */
const MAX_LINEAGE_BOXES = 200;
const EVERY_ROW = "*";

/** A chart that is given one value at a time. @param {ReturnType<typeof chart>} picture */
function sampler(picture) {
  /** @type {Point[]} */
  let points = [];
  /** @param {number} value */
  return (value) => {
    points = [...points.filter((it) => it.time > now() - SAMPLED_S), { time: now(), value }];
    picture.show(points, Math.min(points[0]?.time ?? 0, now() - 20), now());
  };
}

/**
 * The tree of what the view reads, the view, and the tree of what reads it.
 * @param {string} name
 * @param {{ view: string, source: string }[]} all
 * @param {string[]} views The materialized ones.
 * @param {Set<string>} plain
 */
function lineage(name, all, views, plain) {
  let boxesLeft = MAX_LINEAGE_BOXES;
  /** @param {string} other */
  const box = (other) =>
    views.includes(other)
      ? h("span", { class: "box" }, viewLink(other))
      : h("span", { class: "box" }, other, h("small", {}, plain.has(other) ? "view" : "table"));
  const sources = Map.groupBy(all, (use) => use.view);
  /** A view also lists what it reads through plain views. @param {string} view */
  const readThroughPlain = (view) => {
    const own = sources.get(view)?.map((use) => use.source) ?? [];
    const [ahead, reached] = [new Set(own), new Set()];
    for (const next of ahead) {
      for (const { source } of (plain.has(next) && sources.get(next)) || []) {
        ahead.add(source);
        reached.add(source);
      }
    }
    return reached;
  };
  const uses = all.filter((use) => !readThroughPlain(use.view).has(use.source));
  /**
   * @param {string} of
   * @param {"view" | "source"} side
   * @returns {HTMLElement | null}
   */
  const branches = (of, side) => {
    const next = uses.filter((use) => use[side === "view" ? "source" : "view"] === of);
    if (!next.length) return null;
    if (boxesLeft <= 0) return h("ul", { class: side }, h("li", {}, "…"));
    boxesLeft -= next.length;
    const items = next.map((use) => h("li", {}, box(use[side]), branches(use[side], side)));
    return h("ul", { class: side }, ...items);
  };
  return [branches(name, "source"), h("b", { class: "box" }, name), branches(name, "view")];
}

/**
 * A view with periods of time is drawn along them. Any other is sampled as it changes.
 * @param {string} name
 * @param {import("./session.js").Result} some
 * @param {AbortSignal} signal
 */
function liveChart(name, { columns, rows }, signal) {
  const numbers = columns.filter(({ type }) => isNumeric(type)).map((column) => column.name);
  const measures = numbers.filter((column) => !/(^|_)id$/.test(column));
  // A time with a fraction of a second is that of a single row.
  const time = columns.find(
    ({ type }, at) =>
      measures[0] && /^(timestamp|date)/.test(type) && !rows.some((row) => row[at]?.includes(".")),
  );
  const picture = chart("The view's values", compact, 220);
  let watch = new AbortController();
  const how = choice("Aggregate", ["sum", "avg", "min", "max"], start);
  const what = choice("Column", [...new Set([...measures, EVERY_ROW, ...numbers])], start);

  function start() {
    watch.abort();
    watch = new AbortController();
    const own = AbortSignal.any([signal, watch.signal]);
    how.hidden = what.value === EVERY_ROW;
    const value = how.hidden ? "count(*)" : `${how.value}(${quoted(what.value)})`;
    const sample = sampler(picture);
    poll(own, async () => {
      const view = await relation(name, own);
      const sql = time
        ? `SELECT ${value}, extract(epoch FROM ${quoted(time.name)}) FROM ${view}
           WHERE isfinite(${quoted(time.name)}) GROUP BY 2 ORDER BY 2 DESC LIMIT ${SHOWN_TIMES}`
        : `SELECT ${value} FROM ${view}`;
      const points = await select(sql, { value: parseFloat, time: Number }, own);
      if (time) picture.show(points.reverse());
      else sample(points[0]?.value ?? Number.NaN);
    });
  }
  start();
  const controls = h("span", { class: "spaced" }, how, what);
  return card(time ? `Live, by ${time.name}` : "Live", controls, picture.element);
}

/**
 * Gives `null` to a role that may not read the view.
 * @param {string} name
 * @param {AbortSignal} signal
 */
const someRows = async (name, signal) =>
  result(`SELECT * FROM ${await relation(name, signal)} LIMIT ${SHOWN_ROWS}`, signal).catch(
    unlessDenied,
  );

/**
 * @param {AbortSignal} signal
 * @param {string} name
 */
export function viewPage(signal, name) {
  const [totals, cost] = [figures(), chart("CPU for an epoch", duration, 220)];
  const sampleCost = sampler(cost);
  const [live, rows, query] = [h("div"), h("div"), h("pre")];
  const [flow, error] = [h("div", { class: "lineage" }), h("p", { class: "error", hidden: true })];
  const plan = h("pre");
  const operators = card("Operators, and what each has cost", null, plan);
  operators.hidden = true;
  const details = h(
    "div",
    { class: "stack" },
    totals.element,
    h("div", { class: "halves" }, live, card("CPU for an epoch", null, cost.element)),
    card("Lineage", null, flow),
    h("div", { class: "halves" }, card("Query", null, query), card("Some rows", null, rows)),
    operators,
  );
  let liveColumns = "";
  let charting = new AbortController();

  poll(signal, async () => {
    const view = (await readViews(signal)).find((view) => view.name === name);
    error.hidden = !!view && !view.error;
    fill(error, view ? view.error : "There is no such view.");
    details.hidden = !view;
    if (!view) {
      liveColumns = "";
      fill(rows);
      return charting.abort();
    }
    if (!Number.isNaN(view.lastCpu)) sampleCost(view.lastCpu);
    totals.show([
      [
        "State",
        view.state,
        view.progress >= 0 ? `${Math.floor(100 * view.progress)}%` : "",
        !!view.error,
      ],
      ["Rows", count(view.rows), `${bytes(view.size)} of state`],
      ["CPU, last epoch", duration(view.lastCpu), ""],
      ["CPU, in all", duration(view.cpu), ""],
    ]);
    const isReadable = !view.error && view.state !== "backfilling";
    const some = isReadable && (await someRows(name, signal));
    if (!some) {
      const why = isReadable ? "This role may not read the view." : "It has no rows to read now.";
      fill(live, card("Live", null, h("p", { class: "empty" }, why)));
      fill(rows);
      liveColumns = "";
      return charting.abort();
    }
    fill(rows, resultTable(some));
    if (liveColumns === JSON.stringify(some.columns)) return;
    liveColumns = JSON.stringify(some.columns);
    charting.abort();
    charting = new AbortController();
    fill(live, liveChart(name, some, AbortSignal.any([signal, charting.signal])));
  });
  const describe = async () => {
    const usage = `SELECT ${fullName("view_schema", "view_name")},
      ${fullName("table_schema", "table_name")} FROM information_schema.view_table_usage`;
    const uses = await select(usage, { view: String, source: String }, signal);
    const sql = `SELECT ${fullName("schemaname", "matviewname")}, definition FROM pg_matviews`;
    const all = await select(sql, { name: String, text: String }, signal);
    const views = all.map((view) => view.name);
    const plainNames = `SELECT ${fullName("schemaname", "viewname")} FROM pg_views`;
    const plain = await select(plainNames, { name: String }, signal);
    fill(flow, ...lineage(name, uses, views, new Set(plain.map((view) => view.name))));
    const text = all.find((view) => view.name === name)?.text ?? "";
    if (query.textContent !== text) fill(query, text);
  };
  poll(signal, describe, 10_000);
  // It is refused to all but administrators, and while the view has no plan.
  const analyze = async () => {
    const sql = `EXPLAIN ANALYZE MATERIALIZED VIEW ${await relation(name, signal)}`;
    const lines = await result(sql, signal).catch(() => undefined);
    operators.hidden = !lines;
    fill(plan, lines?.rows.join("\n") ?? null);
  };
  poll(signal, analyze, 10_000);

  return [h("h1", {}, h("a", { href: "#/views" }, "Views"), " / ", name), error, details];
}
