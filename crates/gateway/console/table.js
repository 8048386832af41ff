// Tables: of things that the console knows, and of any query's result.

import { fill, h } from "./dom.js";
import { count } from "./format.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} name
 * @property {(row: Row) => string | number} value What it is sorted and searched by.
 * @property {(row: Row) => import("./dom.js").Child} [cell]
 */

const PAGE_ROWS = 50;

/** @param {string} type */
export const isNumeric = (type) =>
  /^(smallint|integer|bigint|real|double|numeric)[^[]*$/.test(type);

/**
 * A table that keeps its order, filter and page while its rows change.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {{ empty: string, by?: string, isFalling?: boolean, pageRows?: number, isUrgent?: (row: Row) => boolean }} options
 *   `by` is the column that it is sorted by at first. Urgent rows come first in any order.
 */
export function table(
  columns,
  { empty, by, isFalling, pageRows = PAGE_ROWS, isUrgent = () => false },
) {
  /** @type {Row[]} */
  let rows = [];
  let order = {
    at: Math.max(
      0,
      columns.findIndex(({ name }) => name === by),
    ),
    sign: isFalling ? -1 : 1,
  };
  let limit = pageRows;
  const filter = h("input", { type: "search", placeholder: "Filter", "aria-label": "Filter" });
  const heads = columns.map(({ name }, at) => {
    const click = () => {
      order = { at, sign: order.at === at ? -order.sign : 1 };
      draw();
    };
    return h("th", {}, h("button", { click }, name));
  });
  const body = h("tbody");
  const more = h("button", { class: "more", hidden: true });
  const nothing = h("p", { class: "empty", hidden: true });
  const grid = h("table", {}, h("thead", {}, h("tr", {}, ...heads)), body);
  const element = h("div", { class: "scroll" }, grid, more, nothing);

  /**
   * @param {Row} a
   * @param {Row} b
   */
  function compare(a, b) {
    const [first = 0, second = 0] = [a, b].map((row) => columns[order.at]?.value(row));
    return (
      Number(isUrgent(b)) - Number(isUrgent(a)) ||
      Number(Number.isNaN(first)) - Number(Number.isNaN(second)) ||
      order.sign * (Number(first > second) - Number(first < second))
    );
  }

  /** @param {Row} row */
  function line(row) {
    const cells = columns.map(({ value, cell }, at) => {
      const own = value(row);
      const isNumber = typeof own === "number" && at > 0;
      heads[at]?.classList.toggle("number", isNumber);
      const text = typeof own === "number" ? count(own) : own;
      return h("td", { class: isNumber && "number" }, cell ? cell(row) : text);
    });
    return h("tr", {}, ...cells);
  }

  function draw() {
    const wanted = filter.value.toLowerCase();
    const found = rows.filter((row) =>
      columns.some(({ value }) => String(value(row)).toLowerCase().includes(wanted)),
    );
    const lines = found.sort(compare).slice(0, limit).map(line);
    keepSame(body, lines);
    heads.forEach((head, at) => {
      head.ariaSort = at !== order.at ? null : order.sign > 0 ? "ascending" : "descending";
    });
    more.hidden = found.length <= limit;
    nothing.hidden = found.length > 0;
    fill(more, `Show more (${count(limit)} of ${count(found.length)})`);
    fill(nothing, rows.length ? "Nothing matches." : empty);
  }

  filter.addEventListener("input", draw);
  more.addEventListener("click", () => {
    limit += PAGE_ROWS * 4;
    draw();
  });
  /** @param {Row[]} newRows */
  const show = (newRows) => {
    rows = newRows;
    draw();
  };
  return { element, filter, show };
}

/**
 * Replaces only the cells that differ, so that a click or a selection outlives a refresh.
 * @param {HTMLTableSectionElement} body
 * @param {HTMLTableRowElement[]} lines
 */
function keepSame(body, lines) {
  for (const extra of [...body.rows].slice(lines.length)) extra.remove();
  lines.forEach((line, at) => {
    const old = body.rows[at];
    if (!old) body.append(line);
    [...line.cells].forEach((cell, column) => {
      if (!old?.cells[column]?.isEqualNode(cell)) old?.cells[column]?.replaceWith(cell);
    });
  });
}

/** @param {import("./session.js").Result} result */
export function resultTable({ columns, rows }) {
  const kinds = columns.map(({ type }) => isNumeric(type) && "number");
  const heads = columns.map(({ name, type }, at) =>
    h("th", { class: kinds[at] ?? false }, name, h("small", {}, type)),
  );
  const lines = rows.map((row) => {
    const cells = row.map((text, at) =>
      h("td", { class: kinds[at] ?? false }, text ?? h("span", { class: "faint" }, "NULL")),
    );
    return h("tr", {}, ...cells);
  });
  const head = h("thead", {}, h("tr", {}, ...heads));
  return h("div", { class: "scroll result" }, h("table", {}, head, h("tbody", {}, ...lines)));
}
