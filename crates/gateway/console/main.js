// The console's frame: the login, the tabs, and the page that the address names.

import { fill, h } from "./dom.js";
import { editorPage, resumeDraft } from "./editor.js";
import { restMs } from "./fleet.js";
import { count } from "./format.js";
import { kafkaPage } from "./kafka.js";
import { nodesPage } from "./nodes.js";
import { overview } from "./overview.js";
import { queriesPage } from "./queries.js";
import { events, logIn, logOut, NO_ANSWER, poll, readStatus, select, trouble } from "./session.js";
import { timePage } from "./time.js";
import { viewPage } from "./view.js";
import { viewsPage } from "./views.js";

/**
 * A page's polls end with its signal.
 * @type {Map<string, (signal: AbortSignal, detail?: string) => Node[]>}
 */
const PAGES = new Map([
  ["Overview", overview],
  ["Nodes", nodesPage],
  ["Time", timePage],
  ["Views", (signal, name) => (name ? viewPage(signal, name) : viewsPage(signal))],
  ["Kafka", kafkaPage],
  ["Queries", queriesPage],
  ["SQL", editorPage],
]);

const tabs = h("nav");
const epoch = h("span", { class: "epoch" });
const role = h("span", { class: "faint" });
const leave = h("button", { class: "link", click: logOut }, "Log out");
const banner = h("p", { class: "error", role: "alert", hidden: true });
const page = h("main", { class: "stack" });
/** The frame's own polls last from a login until the next. @type {AbortController | undefined} */
let stay;
let visit = new AbortController();
let hasLogin = false;

/** @param {string} text */
function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function show() {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const [, path, detail] = location.hash.split("/").map(decoded);
  const names = [...PAGES.keys()];
  const name = names.find((name) => name.toLowerCase() === path) ?? "Overview";
  const links = names.map((other) =>
    h("a", { href: `#/${other.toLowerCase()}`, "aria-current": other === name && "page" }, other),
  );
  document.title = `${detail || name} · Tidemark`;
  fill(tabs, ...links);
  leave.hidden = !hasLogin;
  fill(page, ...(PAGES.get(name)?.(signal, detail) ?? []));
  stay ??= watchCluster();
}

function watchCluster() {
  const watch = new AbortController();
  const { signal } = watch;
  poll(signal, async () => {
    const sql = "SELECT current_epoch(), current_user";
    const [row] = await select(sql, { id: Number, user: String }, signal);
    fill(role, row?.user ?? null);
    if (row) resumeDraft(row.user);
    fill(epoch, `epoch ${count(row?.id ?? Number.NaN)}`);
  });
  // SQL gets no answer once the cluster has lost its majority, and then this tells why.
  poll(signal, async () => (trouble() ? restMs((await readStatus(signal)).nodes.length) : 0));
  return watch;
}

function askForPassword() {
  if (visit.signal.aborted) return;
  visit.abort();
  stay?.abort();
  stay = undefined;
  const user = h("input", { value: "tidemark", autocomplete: "username", required: true });
  const password = h("input", { type: "password", autocomplete: "current-password" });
  const refusal = h("p", { class: "error", role: "alert", hidden: true });
  /** @param {Event} event */
  const submit = async (event) => {
    event.preventDefault();
    refusal.hidden = true;
    const why = await logIn(user.value, password.value);
    hasLogin = why === undefined;
    if (why === undefined) return show();
    refusal.hidden = false;
    fill(refusal, why);
  };
  const form = h(
    "form",
    { class: "card stack", submit },
    h("h1", {}, "Log in"),
    refusal,
    h("label", {}, "User", user),
    h("label", {}, "Password", password),
    h("button", { class: "primary" }, "Log in"),
  );
  fill(epoch);
  fill(role);
  leave.hidden = true;
  fill(page, form);
  password.focus();
}

events.addEventListener("locked", askForPassword);
events.addEventListener("trouble", () => {
  const message = trouble();
  banner.hidden = message === undefined;
  epoch.classList.toggle("bad", !banner.hidden);
  page.classList.toggle("old", !banner.hidden);
  page.classList.toggle("unreached", message === NO_ANSWER);
  fill(banner, `${message?.replace(/\.?$/, ".")} What is shown may be old.`);
});
addEventListener("hashchange", show);

const brand = h(
  "a",
  { class: "brand", href: "#/" },
  h("img", { src: "console/icon.svg", alt: "" }),
  "Tidemark",
);
leave.hidden = true;
fill(document.body, h("header", {}, brand, tabs, epoch, role, leave), banner, page);
show();
