// The sources, and how far behind each is.

import { badge, card } from "./dom.js";
import { poll, select } from "./session.js";
import { table } from "./table.js";

/** @param {AbortSignal} signal */
const readSources = (signal) =>
  select(
    "SELECT name, table_name, state, lag_records, error FROM system.sources",
    { name: String, table: String, state: String, lag: parseFloat, error: String },
    signal,
  );

/** @param {AbortSignal} signal */
export function kafkaPage(signal) {
  /** @type {import("./table.js").Column<Awaited<ReturnType<typeof readSources>>[number]>[]} */
  const columns = [
    { name: "Source", value: (it) => it.name },
    { name: "Table", value: (it) => it.table },
    { name: "State", value: (it) => it.state, cell: (it) => badge(it.state) },
    { name: "Records behind", value: (it) => it.lag },
    { name: "Error", value: (it) => it.error },
  ];
  const empty = "There are no sources yet. CREATE SOURCE makes one.";
  const sources = table(columns, { empty, by: "Source" });
  poll(signal, async () => sources.show(await readSources(signal)), 2000);
  return [card("Sources", sources.filter, sources.element)];
}
