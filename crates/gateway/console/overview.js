// The first page: epochs, freshness and intake over time, beside the nodes and the dearest views.

import { chart } from "./chart.js";
import { card, choice, figures, h } from "./dom.js";
import { mapLegend, NO_REGIONS, nodeCount, nodeMap, readFleet, restMs } from "./fleet.js";
import { compact, count, counted, duration, most, sum } from "./format.js";
import { now, poll, select, trouble } from "./session.js";
import { readViews, viewTable } from "./views.js";

/** @typedef {Awaited<ReturnType<typeof readEpochs>>[number]} Epoch */
/** @typedef {import("./chart.js").Point} Point */

/** @type {Record<string, number>} */
const SPANS_S = { "Last minute": 60, "Last 3 minutes": 180, "Last 10 minutes": 600 };
/** The headline figures are of this last stretch. */
const RECENT_S = 10;
/** The older the newest epoch is than its predecessors were, the likelier a stall. */
const STALL_S = 5;

/**
 * @param {number} after
 * @param {AbortSignal} signal
 */
const readEpochs = (after, signal) =>
  select(
    `SELECT epoch, attempts, extract(epoch FROM pinned_at), extract(epoch FROM committed_at),
       input_rows, lagging_regions FROM system.epochs WHERE epoch > ${after} ORDER BY 1`,
    { id: Number, attempts: Number, pinned: Number, committed: Number, rows: Number, lag: Number },
    signal,
  );

/**
 * Each epoch with the one before it.
 * @param {Epoch[]} epochs
 */
const pairs = (epochs) =>
  epochs.flatMap((epoch, at) => {
    const last = epochs[at - 1];
    return last?.id === epoch.id - 1 ? [{ ...epoch, last }] : [];
  });

/**
 * Readers see an epoch from its commit until the next, and it ages all that time.
 * @param {Epoch[]} epochs
 * @returns {Point[]}
 */
function ages(epochs) {
  const teeth = pairs(epochs).flatMap(({ committed, pinned, last }) => [
    { time: committed, value: committed - last.pinned },
    { time: committed, value: committed - pinned },
  ]);
  const newest = epochs.at(-1);
  return newest ? [...teeth, { time: now(), value: now() - newest.pinned }] : [];
}

/**
 * @param {Epoch[]} epochs
 * @returns {Point[]}
 */
const bars = (epochs) =>
  pairs(epochs).map(({ id, attempts, pinned, committed, rows, lag, last }) => ({
    time: last.committed,
    until: committed,
    value: committed - pinned,
    tone: attempts > 1 ? "bad" : lag > 0 ? "warn" : "",
    note: `, epoch ${id}: ${counted(rows, "row")}, ${counted(attempts, "attempt")}, ${counted(lag, "lagging region")}`,
  }));

/** @param {Epoch[]} epochs */
function rowsPerS(epochs) {
  const all = pairs(epochs);
  return sum(all.map((it) => it.rows)) / sum(all.map((it) => it.pinned - it.last.pinned));
}

/** Over a few epochs each, since single ones are uneven. @param {Epoch[]} epochs */
const rates = (epochs) =>
  epochs.map(({ committed }, at) => ({
    time: committed,
    value: rowsPerS(epochs.slice(Math.max(0, at - 4), at + 1)),
  }));

/** @param {AbortSignal} signal */
export function overview(signal) {
  /** @type {Epoch[]} */
  let epochs = [];
  const [flow, health] = [figures(), figures()];
  const freshness = chart("Freshness over time", duration, 170);
  const [times, intake] = [chart("Epochs' times", duration), chart("Rows a second", compact)];
  const [map, views] = [nodeMap(), viewTable(true)];
  const span = choice("Time span", Object.keys(SPANS_S), draw);

  function draw() {
    const to = now();
    const from = to - (SPANS_S[span.value] ?? 0);
    const all = ages(epochs);
    freshness.show(all, from, to);
    times.show(bars(epochs), from, to);
    intake.show(rates(epochs), from, to);
    const recent = epochs.filter(
      (it, at) => it.committed > to - RECENT_S || at > epochs.length - 3,
    );
    const worst = most(all.filter((it) => it.time > to - RECENT_S).map((it) => it.value));
    const took = sum(recent.map((it) => it.committed - it.pinned)) / recent.length;
    const usual = sum(pairs(epochs).map((it) => it.pinned - it.last.pinned)) / epochs.length;
    flow.show([
      ["Freshness", duration(worst), `worst of the last ${RECENT_S} s`, worst > usual + STALL_S],
      ["Intake", count(rowsPerS(recent)), "rows a second"],
      ["Epoch", duration(took), "from pin to commit"],
    ]);
  }

  poll(signal, async () => {
    const fresh = await readEpochs(epochs.at(-1)?.id ?? 0, signal);
    const all = [...epochs, ...fresh];
    const oldest = now() - most(Object.values(SPANS_S));
    epochs = all.filter((it, at) => it.committed > oldest || at > all.length - 3);
    draw();
  });
  // The newest epoch ages even while no answer comes.
  poll(signal, async () => void (trouble() && epochs[0] && draw()));
  poll(signal, async () => {
    const { nodes, regions, short, hasMajority } = await readFleet(signal);
    map.show(nodes);
    if (!hasMajority) {
      health.show([nodeCount(nodes), NO_REGIONS]);
      return restMs(nodes.length);
    }
    const listed = await readViews(signal);
    const failed = listed.filter((view) => view.error).length;
    views.show(listed);
    health.show([
      nodeCount(nodes),
      ["Regions", count(regions.length), `${count(short.length)} short of a replica`, !!short[0]],
      [
        "Views",
        count(listed.length),
        h("a", { href: "#/views" }, `${count(failed)} in error`),
        failed > 0,
      ],
    ]);
    return restMs(nodes.length);
  });

  const tones = h(
    "span",
    { class: "legend" },
    h("span", {}, h("i", { class: "warn" }), "lagging regions"),
    h("span", {}, h("i", { class: "bad" }), "retried"),
  );
  return [
    h("div", { class: "halves" }, flow.element, health.element),
    card("Freshness: the age of what readers see", span, freshness.element),
    h(
      "div",
      { class: "halves" },
      card("Epochs", tones, times.element),
      card("Rows a second", null, intake.element),
      card("Costliest views", h("a", { href: "#/views" }, "All views"), views.element),
      card("Nodes", mapLegend(), map.element),
    ),
  ];
}
