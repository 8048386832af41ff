// All views, with what each costs.

import { badge, card, h, meter } from "./dom.js";
import { bytes, duration, most } from "./format.js";
import { poll, select } from "./session.js";
import { table } from "./table.js";

/** @typedef {Awaited<ReturnType<typeof readViews>>[number]} View */

const BRIEF_VIEWS = 5;
const BRIEF = ["View", "State", "Rows", "CPU, in all"];

/**
 * Times are in seconds. The figures of a view that the role may not read are NaN.
 * @param {AbortSignal} signal
 */
export const readViews = (signal) =>
  select(
    `SELECT name, state, error, row_count, state_bytes, cpu_ms / 1000.0, last_cpu_ms / 1000, progress
     FROM system.views`,
    {
      name: String,
      state: String,
      error: String,
      rows: parseFloat,
      size: parseFloat,
      cpu: parseFloat,
      lastCpu: parseFloat,
      progress: parseFloat,
    },
    signal,
  );

/** @param {string} name */
export const viewLink = (name) => h("a", { href: `#/views/${encodeURIComponent(name)}` }, name);

/** @param {View} view */
const stateOf = ({ state, progress }) =>
  h("span", {}, badge(state), progress >= 0 && ` ${Math.floor(100 * progress)}%`);

/** @param {boolean} isBrief Only a few: those in error, and the costliest that the role may read. */
export function viewTable(isBrief) {
  let mostCpu = 0;
  /** @type {import("./table.js").Column<View>[]} */
  const columns = [
    { name: "View", value: (view) => view.name, cell: (view) => viewLink(view.name) },
    { name: "State", value: (view) => view.state, cell: stateOf },
    { name: "Rows", value: (view) => view.rows },
    { name: "Size", value: (view) => view.size, cell: (view) => bytes(view.size) },
    { name: "CPU, last epoch", value: (view) => view.lastCpu, cell: (it) => duration(it.lastCpu) },
    {
      name: "CPU, in all",
      value: (view) => view.cpu,
      cell: (view) => meter(view.cpu / mostCpu, duration(view.cpu)),
    },
  ];
  const chosen = isBrief ? columns.filter(({ name }) => BRIEF.includes(name)) : columns;
  const empty = "There are no views yet. CREATE MATERIALIZED VIEW makes one.";
  /** @param {View} view */
  const isUrgent = (view) => !!view.error;
  const list = table(chosen, {
    empty,
    by: "CPU, in all",
    isFalling: true,
    pageRows: 200,
    isUrgent,
  });
  /** @param {View[]} views */
  const show = (views) => {
    mostCpu = most(views.map((view) => view.cpu || 0));
    const sound = views.filter((view) => !isUrgent(view) && view.cpu >= 0);
    const ranked = [...views.filter(isUrgent), ...sound.sort((a, b) => b.cpu - a.cpu)];
    list.show(isBrief ? (ranked.length ? ranked : views).slice(0, BRIEF_VIEWS) : views);
  };
  return { ...list, show };
}

/** @param {AbortSignal} signal */
export function viewsPage(signal) {
  const list = viewTable(false);
  poll(signal, async () => list.show(await readViews(signal)), 2000);
  return [card("Views", list.filter, list.element)];
}
