// The statements that are running, and the exchange that carries their rows and the epochs'.

import { badge, card, figures, h } from "./dom.js";
import { restMs } from "./fleet.js";
import { bytes, count, duration, sum } from "./format.js";
import { nodeLink } from "./nodes.js";
import { now, poll, select } from "./session.js";
import { table } from "./table.js";

/** It is written as the node lists it, so that it can be left out. */
const QUERIES =
  "SELECT node_id, state, EXTRACT(EPOCH FROM started_at), sql, stages, finished_tasks, " +
  "exchanged_rows, exchanged_bytes FROM system.queries";
const EXCHANGE = `SELECT node_id, open_channels, retained_bytes, buffered_bytes, peak_buffered_bytes,
  blocks_sent, blocks_resent, duplicates_dropped FROM system.exchange`;

/** @param {AbortSignal} signal */
const readQueries = (signal) =>
  select(
    QUERIES,
    {
      node: Number,
      state: String,
      started: Number,
      sql: String,
      stages: Number,
      tasks: Number,
      rows: Number,
      moved: Number,
    },
    signal,
  );

/** @param {AbortSignal} signal */
const readExchange = (signal) =>
  select(
    EXCHANGE,
    {
      node: Number,
      channels: Number,
      retained: Number,
      buffered: Number,
      peak: Number,
      sent: Number,
      resent: Number,
      dropped: Number,
    },
    signal,
  );

function queryTable() {
  /** @type {import("./table.js").Column<Awaited<ReturnType<typeof readQueries>>[number]>[]} */
  const columns = [
    { name: "Node", value: (it) => it.node, cell: (it) => nodeLink(it.node) },
    { name: "State", value: (it) => it.state, cell: (it) => badge(it.state) },
    { name: "Statement", value: (it) => it.sql, cell: (it) => h("code", {}, it.sql) },
    { name: "Stages", value: (it) => it.stages },
    { name: "Tasks done", value: (it) => it.tasks },
    { name: "Rows exchanged", value: (it) => it.rows },
    { name: "Bytes", value: (it) => it.moved, cell: (it) => bytes(it.moved) },
    {
      name: "Age",
      value: (it) => -it.started,
      cell: (it) => duration(Math.max(0, now() - it.started)),
    },
  ];
  return table(columns, {
    empty: "No statement is running.",
    by: "Age",
    isFalling: true,
    pageRows: 20,
  });
}

function exchangeTable() {
  /** @type {import("./table.js").Column<Awaited<ReturnType<typeof readExchange>>[number]>[]} */
  const columns = [
    { name: "Node", value: (it) => it.node, cell: (it) => nodeLink(it.node) },
    { name: "Open channels", value: (it) => it.channels },
    { name: "Kept to resend", value: (it) => it.retained, cell: (it) => bytes(it.retained) },
    { name: "Buffered", value: (it) => it.buffered, cell: (it) => bytes(it.buffered) },
    { name: "Peak buffered", value: (it) => it.peak, cell: (it) => bytes(it.peak) },
    { name: "Blocks sent", value: (it) => it.sent },
    { name: "Resent", value: (it) => it.resent },
    { name: "Duplicates", value: (it) => it.dropped },
  ];
  return table(columns, { empty: "No node answers.", pageRows: 15 });
}

/** @param {AbortSignal} signal */
export function queriesPage(signal) {
  const [totals, statements, exchanges] = [figures(), queryTable(), exchangeTable()];
  poll(signal, async () => {
    const queries = (await readQueries(signal)).filter((query) => query.sql !== QUERIES);
    const nodes = await readExchange(signal);
    const queued = queries.filter((query) => query.state === "queued").length;
    statements.show(queries);
    exchanges.show(nodes);
    totals.show([
      ["Running", count(queries.length - queued), "statements"],
      ["Queued", count(queued), "statements"],
      ["Channels", count(sum(nodes.map((node) => node.channels))), "open on all nodes"],
      ["In flight", bytes(sum(nodes.map((it) => it.retained + it.buffered))), "kept or buffered"],
    ]);
    return restMs(nodes.length) / 2;
  });
  return [
    totals.element,
    card("Statements", statements.filter, statements.element),
    card("Exchange, of queries and epochs", exchanges.filter, exchanges.element),
  ];
}
