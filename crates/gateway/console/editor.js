// The SQL editor. Its text and its last answer outlive a visit to another page, but not a login.

import { card, fill, h } from "./dom.js";
import { counted, duration } from "./format.js";
import { events, poll, quoted, select, send } from "./session.js";
import { resultTable, table } from "./table.js";

const MAX_ROWS = 1000;

const text = h("textarea", { "aria-label": "SQL", spellcheck: "false", rows: 9 });
const button = h("button", { class: "primary", click: toggle }, "Run");
const status = h("span", { class: "faint", role: "status" });
const output = h("div", { class: "stack" });
/** @type {AbortController | undefined} */
let running;

/** Leaves nothing of one role's work for the next. */
function clear() {
  running?.abort();
  text.value = "SELECT * FROM system.nodes";
  fill(status, "Ctrl+Enter runs the selection, or all.");
  fill(output);
}

clear();
events.addEventListener("locked", clear);
text.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
  event.preventDefault();
  if (!running) toggle();
});

/** @param {import("./session.js").Result} result */
function shown(result) {
  if (!result.columns.length) return h("p", { class: "card" }, result.tag);
  const rows = counted(result.rows.length, "row");
  return card(result.is_cut ? `The first ${rows}` : rows, null, resultTable(result));
}

/** @param {string} message */
const failure = (message) => h("p", { class: "error", role: "alert" }, message);

async function toggle() {
  if (running) return running.abort();
  const sql = text.value.slice(text.selectionStart, text.selectionEnd).trim() || text.value;
  const began = performance.now();
  running = new AbortController();
  fill(button, "Cancel");
  fill(status, "Running…");
  try {
    const { results, notices, error } = await send(sql, running.signal, MAX_ROWS);
    const remarks = notices.map((notice) => h("p", { class: "card" }, notice));
    fill(
      output,
      error && failure(`${error.code}: ${error.message}`),
      ...remarks,
      ...results.map(shown),
    );
  } catch {
    const what = running.signal.aborted ? "Cancelled." : "The node did not answer.";
    fill(output, failure(`${what} A write may yet be saved.`));
  }
  running = undefined;
  fill(button, "Run");
  fill(status, `Took ${duration((performance.now() - began) / 1000)}.`);
}

/** Adds a query of the relation below what is there, selected. @param {string} name */
function suggest(name) {
  const end = text.value.length;
  const before = text.value.trim() ? (text.value.trimEnd().endsWith(";") ? "\n" : ";\n") : "";
  text.value += `${before}SELECT * FROM ${quoted(name)} LIMIT 100`;
  text.focus();
  text.setSelectionRange(end + before.length, text.value.length);
}

/** @param {AbortSignal} signal */
export function editorPage(signal) {
  /** @type {import("./table.js").Column<{ name: string, kind: string }>[]} */
  const columns = [
    { name: "Kind", value: ({ kind }) => (kind === "VIEW" ? "view" : "table") },
    {
      name: "Name",
      value: ({ name }) => name,
      cell: ({ name }) => h("button", { class: "link", click: () => suggest(name) }, name),
    },
  ];
  const relations = table(columns, { empty: "There are no tables yet.", pageRows: 200 });
  const sql = "SELECT table_name, table_type FROM information_schema.tables ORDER BY 1";
  const list = async () =>
    relations.show(await select(sql, { name: String, kind: String }, signal));
  poll(signal, list, 3000);
  const editor = card("SQL", h("span", { class: "spaced" }, status, button), text);
  const side = card("Tables", relations.filter, relations.element);
  return [h("div", { class: "editor" }, h("div", { class: "stack" }, editor, output), side)];
}
