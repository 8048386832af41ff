// Building the page. A string always becomes a text node or an attribute's value, never markup.

/** @typedef {Node | string | null | false} Child */
/** @typedef {Record<string, string | number | boolean | EventListener>} Attributes */
/** @typedef {[label: string, value: string, note: Child, isBad?: boolean]} Figure */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes A function listens for the event of that name.
 * @param {Child[]} children
 */
function dress(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  fill(element, ...children);
  return element;
}

/**
 * @param {Element} element
 * @param {Child[]} children
 */
export function fill(element, ...children) {
  element.replaceChildren(...children.filter((child) => child !== null && child !== false));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  return dress(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes = {}, ...children) {
  return dress(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} title
 * @param {Child} aside
 * @param {Child[]} children
 */
export function card(title, aside, ...children) {
  const head = h("header", {}, h("h2", {}, title), h("div", { class: "aside" }, aside));
  return h("section", { class: "card", "aria-label": title }, head, ...children);
}

/** A row of large figures. */
export function figures() {
  const element = h("dl", { class: "figures" });
  /** @param {Figure[]} items */
  const show = (items) => {
    const tiles = items.map(([label, value, note, isBad]) =>
      h(
        "div",
        { class: isBad ? "card bad" : "card" },
        h("dt", {}, label),
        h("dd", {}, h("b", {}, value), h("small", {}, note)),
      ),
    );
    fill(element, ...tiles);
  };
  return { element, show };
}

/** @type {Record<string, string>} */
const TONES = {
  up: "good",
  running: "good",
  down: "bad",
  error: "bad",
  failed: "bad",
  suspended: "bad",
};

/** @param {string} state */
export const toneOf = (state) => TONES[state] ?? "warn";

/** @param {string} state */
export const badge = (state) =>
  h("span", { class: `badge ${toneOf(state)}` }, state.replace("_", " "));

/**
 * @param {number} share From 0 to 1.
 * @param {string} label
 */
export function meter(share, label) {
  const bar = h("i");
  bar.style.width = `${Math.min(100, 100 * share || 0)}%`;
  return h("span", { class: "meter" }, label, h("span", {}, bar));
}

/**
 * @param {string} label
 * @param {string[]} options
 * @param {() => void} change
 */
export function choice(label, options, change) {
  const items = options.map((value) => h("option", { value }, value));
  return h("select", { "aria-label": label, change }, ...items);
}
