// The sources and sinks, and how far behind each is.

import { badge, card, h } from "./dom.js";
import { poll, select, unlessDenied } from "./session.js";
import { table } from "./table.js";

/** @typedef {{ name: string, of: string, state: string, lag: number, error: string }} Row */

const SHAPE = { name: String, of: String, state: String, lag: parseFloat, error: String };

/**
 * @param {AbortSignal} signal
 * @param {string} noun
 * @param {string} relation What each is of.
 * @param {string} unit What its lag counts.
 */
function listing(signal, noun, relation, unit) {
  /** @type {import("./table.js").Column<Row>[]} */
  const columns = [
    { name: noun, value: (it) => it.name },
    { name: relation, value: (it) => it.of },
    { name: "State", value: (it) => it.state, cell: (it) => badge(it.state) },
    { name: `${unit} behind`, value: (it) => it.lag },
    { name: "Error", value: (it) => it.error },
  ];
  const empty = `There are none yet. CREATE ${noun.toUpperCase()} makes one.`;
  const list = table(columns, { empty, by: noun });
  const sql = `SELECT name, ${relation}_name, state, lag_${unit}, error FROM system.${noun}s`;
  const denied = h("p", { class: "empty", hidden: true }, "Only an administrator may see these.");
  const refresh = async () => {
    const rows = await select(sql, SHAPE, signal).catch(unlessDenied);
    [list.element.hidden, denied.hidden] = [!rows, !!rows];
    list.show(rows ?? []);
  };
  poll(signal, refresh, 2000);
  return card(`${noun}s`, list.filter, list.element, denied);
}

/** @param {AbortSignal} signal */
export const kafkaPage = (signal) => [
  listing(signal, "Source", "Table", "Records"),
  listing(signal, "Sink", "View", "Epochs"),
];
