// Where the time goes: the phases of an epoch, each node's CPU and waits, and the dearest operators.

import { card, choice, figures, fill, h, meter } from "./dom.js";
import { restMs } from "./fleet.js";
import { bytes, compact, count, duration, most, sum } from "./format.js";
import { poll, select, unlessDenied } from "./session.js";
import { table } from "./table.js";
import { viewLink } from "./views.js";

/** @typedef {Awaited<ReturnType<typeof readPhases>>[number]} Phase */
/** @typedef {Awaited<ReturnType<typeof readLasts>>[number]} Last */
/** @typedef {Awaited<ReturnType<typeof readOperators>>[number]} Operator */
/** @typedef {{ id: number, lost: number, cpu: Map<string, number>, waits: Map<string, number> }} NodeTime */

/** @type {Record<string, number>} */
const SPANS = { "Last 100 epochs": 100, "Last 1,000 epochs": 1000 };
/** @type {Record<string, string>} */
const MEANINGS = {
  epoch: "The whole epoch",
  begin: "The first record",
  ahead: "Read early, during the last epoch",
  source: "A node sends its new rows",
  gather: "A reader gets the new rows",
  combine: "It combines them",
  send: "It sends them on",
  input: "An owner waits for the readers",
  compute: "It computes the views",
  exchange: "It waits for the other owners",
  sync: "It saves its changes",
  own: "An owner, in all",
  commit: "The commit record",
};
/** In any other phase, the last node may only be the one that waited longest for another. */
const OWN_WORK = ["source", "combine", "compute", "sync"];
const STEPS = [...OWN_WORK, "begin", "commit"];
/** @param {number} share */
const percent = (share) => (Number.isFinite(share) ? `${count(100 * share)}%` : duration(share));
/** The length of one wait, or a share of all time. A difference under `slack` means nothing. */
const [EACH, SHARE] = [
  { text: duration, slack: 0.0005 },
  { text: percent, slack: 0.05 },
];
/** Each can lengthen the later ones. */
const WAITS = [
  { cause: "hypervisor", name: "Stolen, of a core", ...SHARE },
  { cause: "core", name: "Wait for a core", ...EACH },
  { cause: "stall", name: "Stalled", ...SHARE },
  { cause: "slow read", name: "In slow reads", ...SHARE },
  { cause: "log sync", name: "Log sync", ...EACH },
  { cause: "network", name: "Round trip", ...EACH },
];
/** A node stands out if it costs this part of an epoch, and so many times what the next one does. */
const [NOTABLE_SHARE, NOTABLE_FACTOR] = [0.2, 3];
const SHOWN_OPERATORS = 10;

/**
 * Times are in seconds, and are the medians of the epochs.
 * @param {string} epochs A condition.
 * @param {AbortSignal} signal
 */
function readPhases(epochs, signal) {
  /** @param {string} column */
  const at = (column, share = 0.5) =>
    `percentile_cont(${share}) WITHIN GROUP (ORDER BY ${column} / 1000)`;
  return select(
    `SELECT phase, max(place), count(*), max(nodes), ${at("half_ms")}, ${at("p90_ms")},
       ${at("last_ms")}, ${at("last_ms", 0.99)}, avg(last_ms) / 1000
     FROM system.epoch_phases WHERE stage IS NULL AND ${epochs} GROUP BY 1`,
    {
      name: String,
      place: Number,
      epochs: Number,
      nodes: Number,
      half: Number,
      most: Number,
      last: Number,
      worst: Number,
      mean: Number,
    },
    signal,
  );
}

/**
 * How often each node was the last in each phase, and by how much in all, the commonest first.
 * @param {string} epochs
 * @param {AbortSignal} signal
 */
const readLasts = (epochs, signal) =>
  select(
    `SELECT phase, last_node_id, count(*), sum(last_ms - half_ms) / 1000 FROM system.epoch_phases
     WHERE stage IS NULL AND ${epochs} GROUP BY 1, 2 ORDER BY 3 DESC, 2`,
    { phase: String, node: Number, times: Number, behind: Number },
    signal,
  );

/** @param {AbortSignal} signal */
const readOperators = (signal) =>
  select(
    `SELECT min(name), cohort, concat('#' || operator || ' ', step), max(shared_by),
       sum(cpu_ms / shared_by) / 1000, sum(bytes_written::float8 / shared_by)
     FROM system.view_operators GROUP BY cohort, operator, step, CASE WHEN shared_by = 1 THEN name END
     ORDER BY 5 DESC LIMIT ${SHOWN_OPERATORS}`,
    { name: String, cohort: String, step: String, users: Number, cpu: Number, written: Number },
    signal,
  );

/**
 * Every node that answers, or that was ever last.
 * @param {Last[]} lasts
 * @param {number} epochs
 * @param {AbortSignal} signal
 */
async function readNodes(lasts, epochs, signal) {
  const shape = { id: Number, name: String, value: parseFloat };
  const [cpu, waits] = await Promise.all([
    select("SELECT node_id, work, recent_cores FROM system.node_cpu", shape, signal),
    select(
      "SELECT node_id, cause, coalesce(recent_mean_ms / 1000, recent_share) FROM system.node_waits",
      shape,
      signal,
    ),
  ]);
  /** @type {Map<number, NodeTime>} */
  const nodes = new Map();
  /** @param {number} id */
  const of = (id) => {
    const node = nodes.get(id) ?? { id, lost: 0, cpu: new Map(), waits: new Map() };
    nodes.set(id, node);
    return node;
  };
  for (const { id, name, value } of cpu) of(id).cpu.set(name, value);
  for (const { id, name, value } of waits) of(id).waits.set(name, value);
  for (const it of lasts) if (OWN_WORK.includes(it.phase)) of(it.node).lost += it.behind / epochs;
  return [...nodes.values()].sort((a, b) => b.lost - a.lost);
}

/**
 * Parts of a bar, side by side.
 * @param {[tone: string, share: number, title: string][]} parts
 */
function bar(parts) {
  const pieces = parts.map(([tone, share, title]) => {
    const piece = h("i", { class: tone, title });
    piece.style.width = `${100 * share || 0}%`;
    return piece;
  });
  return h("span", { class: "bar" }, ...pieces);
}

/** @param {[tone: string, label: string][]} items */
const legend = (items) =>
  h(
    "span",
    { class: "legend" },
    ...items.map(([tone, label]) => h("span", {}, h("i", { class: tone }), label)),
  );

function phaseTable() {
  /** @type {Last[]} */
  let lasts = [];
  let longest = 0;
  /** @param {Phase} it */
  const lastOf = ({ name, epochs }) => {
    const { node, times = 0 } = lasts.find((last) => last.phase === name) ?? {};
    return `node ${node}, in ${count((100 * times) / epochs)}%`;
  };
  /** @param {Phase} it */
  const spread = (it) =>
    bar([
      ["hue-0", it.half / longest, `half: ${duration(it.half)}`],
      ["warn", (it.most - it.half) / longest, `90%: ${duration(it.most)}`],
      ["bad", (it.last - it.most) / longest, `the last: ${duration(it.last)}`],
    ]);
  /** @type {(name: string, key: "half" | "most" | "last" | "worst") => import("./table.js").Column<Phase>} */
  const time = (name, key) => ({ name, value: (it) => it[key], cell: (it) => duration(it[key]) });
  const list = table(
    [
      { name: "Phase", value: (it) => it.place, cell: (it) => it.name },
      { name: "What happens", value: (it) => MEANINGS[it.name] ?? "" },
      { name: "Nodes", value: (it) => it.nodes },
      { name: "Time", value: () => "", cell: spread },
      time("Half", "half"),
      time("90%", "most"),
      time("The last", "last"),
      time("In 1 epoch of 100", "worst"),
      { name: "Most often last", value: lastOf },
    ],
    { empty: "No epoch has been timed yet. None is until an upgrade has been finished." },
  );
  /** @type {(phases: Phase[], newLasts: Last[]) => void} */
  const show = (phases, newLasts) => {
    [lasts, longest] = [newLasts, most(phases.map((it) => it.last))];
    list.show(phases);
  };
  return { element: list.element, show };
}

function nodeTable() {
  /** @type {string[]} */
  let works = [];
  let [mostCores, mostLost] = [0, 0];
  const key = h("span");
  /** @param {NodeTime} node */
  const cores = (node) => (node.cpu.size ? sum([...node.cpu.values()]) : Number.NaN);
  /** @param {NodeTime} node */
  const mix = (node) =>
    bar(
      works.map((work, at) => {
        const own = node.cpu.get(work) ?? 0;
        return [`hue-${at}`, own / mostCores, `${work}: ${compact(own)} cores`];
      }),
    );
  /** @type {import("./table.js").Column<NodeTime>[]} */
  const waits = WAITS.map(({ cause, name, text }) => ({
    name,
    value: (it) => it.waits.get(cause) ?? Number.NaN,
    cell: (it) => text(it.waits.get(cause) ?? Number.NaN),
  }));
  const list = table(
    [
      { name: "Node", value: (it) => it.id, cell: (it) => `node ${it.id}` },
      {
        name: "Holds an epoch up by",
        value: (it) => it.lost,
        cell: (it) => meter(it.lost / mostLost, duration(it.lost)),
      },
      ...waits,
      {
        name: "Cores",
        value: cores,
        cell: (it) => (it.cpu.size ? cores(it).toFixed(2) : "no answer"),
      },
      { name: "By kind of work", value: () => "", cell: mix },
    ],
    { empty: "No node has answered.", by: "Holds an epoch up by", isFalling: true, pageRows: 12 },
  );
  /** @param {NodeTime[]} nodes */
  const show = (nodes) => {
    // A kind keeps its colour when others appear.
    works = [...new Set([...works, ...nodes.flatMap((node) => [...node.cpu.keys()])])];
    mostCores = most(nodes.map((node) => cores(node) || 0));
    mostLost = most(nodes.map((node) => node.lost));
    fill(key, legend(works.map((work, at) => [`hue-${at}`, work])));
    list.show(nodes);
  };
  return { element: list.element, key, show };
}

/**
 * Tells the first wait, if any, in which a node is far behind the median node.
 * @param {NodeTime[]} nodes
 */
function waitJudge(nodes) {
  const medians = WAITS.map((wait) => {
    const all = nodes.flatMap((it) => it.waits.get(wait.cause) ?? []).sort((a, b) => a - b);
    return { ...wait, usual: all[(all.length - 1) >> 1] ?? 0 };
  });
  /** @param {NodeTime} node */
  return (node) => {
    if (!node.cpu.size) return "It does not answer.";
    for (const { cause, name, text, slack, usual } of medians) {
      const own = node.waits.get(cause) ?? 0;
      if (own > NOTABLE_FACTOR * usual + slack)
        return `${name}: ${text(own)}, where ${text(usual)} is usual.`;
    }
    return "";
  };
}

/**
 * @param {Phase[]} phases
 * @param {NodeTime[]} nodes The one that holds epochs up most comes first.
 * @returns {import("./dom.js").Figure[]}
 */
function verdict(phases, nodes) {
  const whole = phases.find((it) => it.name === "epoch");
  const [step] = phases.filter((it) => STEPS.includes(it.name)).sort((a, b) => b.mean - a.mean);
  if (!whole || !step) return [];
  return [
    ["A typical epoch", duration(whole.last), `${duration(whole.worst)} in 1 of 100`],
    ["Slowest step", step.name, `${MEANINGS[step.name]}: ${duration(step.mean)} on average.`],
    slowestNode(nodes, whole.mean),
  ];
}

/**
 * A slow node soon hands its work over, and then shows only by its waits.
 * @param {NodeTime[]} nodes
 * @param {number} epochS
 * @returns {import("./dom.js").Figure}
 */
function slowestNode(nodes, epochS) {
  const [label, oddWait, [first, second]] = ["Slowest node", waitJudge(nodes), nodes];
  const bound = Math.max(NOTABLE_SHARE * epochS, NOTABLE_FACTOR * (second?.lost ?? 0));
  if (first && first.lost > bound) {
    const why = oddWait(first) || "Its waits are usual, so it may have more work.";
    return [label, `node ${first.id}`, why, true];
  }
  const odd = nodes.find(oddWait);
  if (!odd) return [label, "none", "No node stands out."];
  return [label, `node ${odd.id}`, `${oddWait(odd)} It holds epochs up little.`];
}

/** @param {AbortSignal} signal */
function operatorCard(signal) {
  let mostCpu = 0;
  /** @type {import("./table.js").Column<Operator>[]} */
  const columns = [
    { name: "Of", value: (it) => it.name, cell: (it) => (it.cohort ? viewLink(it.name) : it.name) },
    { name: "Step", value: (it) => it.step },
    { name: "Shared by", value: (it) => it.users },
    { name: "Written", value: (it) => it.written, cell: (it) => bytes(it.written) },
    {
      name: "CPU, in all",
      value: (it) => it.cpu,
      cell: (it) => meter(it.cpu / mostCpu, duration(it.cpu)),
    },
  ];
  const list = table(columns, {
    empty: "None has had work yet.",
    by: "CPU, in all",
    isFalling: true,
  });
  const denied = h("p", { class: "empty", hidden: true }, "Only an administrator may see these.");
  const refresh = async () => {
    const rows = await readOperators(signal).catch(unlessDenied);
    [list.element.hidden, denied.hidden] = [!rows, !!rows];
    mostCpu = rows?.[0]?.cpu ?? 0;
    list.show(rows ?? []);
  };
  poll(signal, refresh, 10_000);
  return card("Costliest operators", null, list.element, denied);
}

/** @param {AbortSignal} signal */
export function timePage(signal) {
  const [headline, phaseList, nodeList] = [figures(), phaseTable(), nodeTable()];
  const span = choice("Time span", Object.keys(SPANS), () => {});
  poll(signal, async () => {
    const [{ id = 0 } = {}] = await select("SELECT current_epoch()", { id: Number }, signal);
    const epochs = `epoch > ${id - (SPANS[span.value] ?? 0)} AND epoch <= ${id}`;
    const [phases, lasts] = await Promise.all([
      readPhases(epochs, signal),
      readLasts(epochs, signal),
    ]);
    const nodes = await readNodes(lasts, most(phases.map((it) => it.epochs)), signal);
    headline.show(verdict(phases, nodes));
    phaseList.show(phases, lasts);
    nodeList.show(nodes);
    return restMs(nodes.length);
  });
  const tones = legend([
    ["hue-0", "half of the nodes"],
    ["warn", "90%"],
    ["bad", "the last"],
  ]);
  return [
    headline.element,
    card("Phases of an epoch", h("span", { class: "spaced" }, tones, span), phaseList.element),
    card("Nodes", nodeList.key, nodeList.element),
    operatorCard(signal),
  ];
}
