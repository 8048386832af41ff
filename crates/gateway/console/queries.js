// The running statements, the connections, and the exchange that carries queries and epochs.

import { badge, card, figures, fill, h } from "./dom.js";
import { restMs } from "./fleet.js";
import { bytes, count, duration, sum } from "./format.js";
import { nodeLink } from "./nodes.js";
import { now, POLLING, poll, result, select } from "./session.js";
import { table } from "./table.js";

const OUTCOME_SHOWN_MS = 10_000;
const QUERIES =
  "SELECT node_id, state, EXTRACT(EPOCH FROM started_at), sql, stages, finished_tasks, " +
  "exchanged_rows, exchanged_bytes, user_name, pid FROM system.queries";
const CONNECTIONS = `SELECT pid, node_id, usename, application_name, protocol, state,
  EXTRACT(EPOCH FROM state_change), query, query_start FROM pg_stat_activity
  WHERE application_name <> '${POLLING}'`;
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
      rows: parseFloat,
      moved: parseFloat,
      user: String,
      pid: Number,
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

/** @param {AbortSignal} signal */
const readConnections = (signal) =>
  select(
    CONNECTIONS,
    {
      pid: Number,
      node: Number,
      user: String,
      application: String,
      protocol: String,
      state: String,
      changed: Number,
      sql: String,
      began: String,
    },
    signal,
  );

/** @typedef {Awaited<ReturnType<typeof readConnections>>[number]} Connection */
/** @typedef {Awaited<ReturnType<typeof readQueries>>[number]} Query */

/**
 * Every running statement, with its figures if it is a query.
 * @param {Connection[]} connections
 * @param {Query[]} queries
 */
const statementsOf = (connections, queries) =>
  connections
    .filter((it) => it.state === "active")
    .map((it) => ({
      ...it,
      state: "running",
      started: it.changed,
      stages: Number.NaN,
      tasks: Number.NaN,
      rows: Number.NaN,
      moved: Number.NaN,
      ...queries.find((query) => query.pid === it.pid),
    }));

/** @typedef {(label: string, verb: "cancel" | "terminate", of: Connection) => Node} Stopper */

/** @param {Stopper} stopper */
function connectionTable(stopper) {
  /** @type {import("./table.js").Column<Connection>[]} */
  const columns = [
    { name: "Pid", value: (it) => it.pid, cell: (it) => String(it.pid) },
    { name: "Node", value: (it) => it.node, cell: (it) => nodeLink(it.node) },
    { name: "Role", value: (it) => it.user },
    { name: "Client", value: (it) => `${it.application} ${it.protocol}` },
    { name: "State", value: (it) => it.state },
    {
      name: "For",
      value: (it) => -it.changed,
      cell: (it) => !!it.state && duration(Math.max(0, now() - it.changed)),
    },
    { name: "Last statement", value: (it) => it.sql, cell: (it) => h("code", {}, it.sql) },
    {
      name: "Action",
      value: () => "",
      cell: (it) =>
        h(
          "span",
          { class: "spaced" },
          it.state === "active" && stopper("Stop", "cancel", it),
          !!it.state && stopper("Disconnect", "terminate", it),
        ),
    },
  ];
  return table(columns, { empty: "Nobody else is connected.", pageRows: 20 });
}

/** @param {Stopper} stopper */
function queryTable(stopper) {
  /** @type {import("./table.js").Column<ReturnType<typeof statementsOf>[number]>[]} */
  const columns = [
    { name: "Node", value: (it) => it.node, cell: (it) => nodeLink(it.node) },
    { name: "Role", value: (it) => it.user },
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
    { name: "Action", value: () => "", cell: (it) => stopper("Stop", "cancel", it) },
  ];
  return table(columns, {
    empty: "No statement that this role may see is running.",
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

/**
 * @param {Connection} connection
 * @returns {Promise<boolean>}
 */
function agreesToEnd({ pid, user, application }) {
  const whose = `connection ${pid} of ${user}${application && ` (${application})`}`;
  const form = h(
    "form",
    { method: "dialog", class: "stack" },
    h("p", {}, `End ${whose}? What it has not committed is rolled back.`),
    h("button", {}, "Keep it"),
    h("button", { class: "primary", value: "yes" }, "End it"),
  );
  const question = document.body.appendChild(h("dialog", { class: "card" }, form));
  question.showModal();
  return new Promise((resolve) =>
    question.addEventListener("close", () => {
      question.remove();
      resolve(question.returnValue === "yes");
    }),
  );
}

/** @param {AbortSignal} signal */
export function queriesPage(signal) {
  const outcome = h("p", { role: "alert", hidden: true });
  let fading = 0;
  /**
   * @param {string} message
   * @param {"card" | "error"} look
   */
  const tell = (message, look) => {
    [outcome.hidden, outcome.className] = [false, look];
    fill(outcome, message);
    clearTimeout(fading);
    fading = window.setTimeout(() => outcome.toggleAttribute("hidden", true), OUTCOME_SHOWN_MS);
  };
  /** @type {Stopper} */
  const stopper = (label, verb, connection) => {
    const { pid, began } = connection;
    // By the time of the click, the connection may be running another statement.
    const same = verb === "cancel" ? `AND query_start = '${began}'` : "";
    const done =
      `Connection ${pid} was told to stop. Its earlier commits are saved. Its open transaction is ` +
      `rolled back, unless that was already committing. Its last statement was: ${connection.sql}`;
    /** @param {Event} event */
    const click = async (event) => {
      if (event instanceof MouseEvent && event.detail > 1) return;
      if (verb === "terminate" && !(await agreesToEnd(connection))) return;
      const sql = `SELECT pg_${verb}_backend(pid) FROM pg_stat_activity WHERE pid = ${pid} ${same}`;
      await result(sql, signal).then(
        ({ rows }) => tell(rows[0] ? done : "It had already ended.", "card"),
        (error) => tell(error.message, "error"),
      );
    };
    // A table keeps a cell that looks the same, so the title must tell the buttons apart.
    const title = `Connection ${pid}${same && `, statement of ${began}`}`;
    return h("button", { class: "link stopper", title, click }, label);
  };
  const [totals, exchanges] = [figures(), exchangeTable()];
  const [statements, connections] = [queryTable(stopper), connectionTable(stopper)];
  poll(signal, async () => {
    const connected = await readConnections(signal);
    const queries = statementsOf(connected, await readQueries(signal));
    const nodes = await readExchange(signal);
    const queued = queries.filter((query) => query.state === "queued").length;
    // A row must not move from under the pointer.
    if (!statements.element.querySelector(".stopper:hover:not(:focus)")) statements.show(queries);
    if (!connections.element.querySelector(".stopper:hover")) connections.show(connected);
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
    outcome,
    card("Statements", statements.filter, statements.element),
    card("Connections", connections.filter, connections.element),
    card("Exchange, of queries and epochs", exchanges.filter, exchanges.element),
  ];
}
