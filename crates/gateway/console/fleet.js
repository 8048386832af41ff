// The nodes and the regions that they hold, and a map of them by zone.

import { fill, h, toneOf } from "./dom.js";
import { count, counted } from "./format.js";
import { readStatus, select } from "./session.js";

/** @typedef {Awaited<ReturnType<typeof readFleet>>} Fleet */
/** @typedef {Fleet["nodes"][number]} FleetNode */

const REPLICAS = 3;
/** Up to this many nodes, the map has room for their numbers. */
const MAX_NUMBERED = 24;

/** How long to rest between questions that concern every node. @param {number} nodes */
export const restMs = (nodes) => Math.max(2000, 10 * nodes);

/** @param {AbortSignal} signal */
export async function readFleet(signal) {
  /** @param {string} text */
  const numbers = (text) => (text ? text.split(",").map(Number) : []);
  const { coordinator, nodes: listed } = await readStatus(signal);
  const hasMajority = coordinator !== null;
  const regions = hasMajority
    ? await select(
        "SELECT region_id, leader_id, caught_up_replicas, replicas FROM system.regions",
        { id: Number, leader: Number, caughtUp: Number, replicas: numbers },
        signal,
      )
    : [];
  const nodes = listed.map((node) => {
    const role = node.id === coordinator ? "coordinator" : "";
    const none = hasMajority ? 0 : Number.NaN;
    const memory = node.state === "down" ? Number.NaN : node.memory_bytes;
    return { ...node, memory, role, leads: none, holds: none };
  });
  const byId = new Map(nodes.map((node) => [node.id, node]));
  for (const { leader, replicas } of regions) {
    for (const node of replicas.flatMap((id) => byId.get(id) ?? [])) {
      node.holds += 1;
      node.leads += Number(node.id === leader);
    }
  }
  const wanted = Math.min(REPLICAS, nodes.length);
  const short = regions.filter((region) => region.caughtUp < wanted);
  return { nodes, regions, short, hasMajority };
}

/**
 * A node that is catching up or draining is up, but worth a look.
 * @param {FleetNode[]} nodes
 * @returns {import("./dom.js").Figure}
 */
export function nodeCount(nodes) {
  const up = nodes.filter((node) => node.state !== "down");
  const changing = up.filter((node) => node.state !== "up").length;
  const note = changing ? `are up, ${count(changing)} of them not ready` : "are up";
  return [
    "Nodes",
    `${count(up.length)} of ${count(nodes.length)}`,
    note,
    up.length - changing < nodes.length,
  ];
}

/** @type {import("./dom.js").Figure} */
export const NO_REGIONS = ["Regions", "Unknown", "without a coordinator", true];

export function nodeMap() {
  const element = h("div", { class: "map" });
  /**
   * @param {FleetNode[]} nodes
   * @param {number} [chosen]
   */
  const show = (nodes, chosen) => {
    const isNumbered = nodes.length <= MAX_NUMBERED;
    /** @param {FleetNode} node */
    const square = ({ id, address, state, role, leads }) => {
      const title = `Node ${id} at ${address}: ${state}${role && `, ${role}`}`;
      const look = `node ${toneOf(state)} ${role}`;
      const attributes = { href: `#/nodes/${id}`, class: look, title, "aria-label": title };
      const current = { "aria-current": id === chosen && "true" };
      return h(
        "a",
        { ...attributes, ...current },
        isNumbered && `Node ${id}`,
        isNumbered && h("small", {}, `leads ${count(leads)}`),
      );
    };
    const zones = [...Map.groupBy(nodes, (node) => node.zone)]
      .sort(([a], [b]) => a.localeCompare(b))
      .map(([zone, own]) => {
        const name = h("h3", {}, zone, h("small", {}, counted(own.length, "node")));
        return h(
          "div",
          {},
          name,
          h("div", { class: isNumbered && "numbered" }, ...own.map(square)),
        );
      });
    const next = h("div", {}, ...zones);
    if (!element.firstChild?.isEqualNode(next)) fill(element, next);
  };
  return { element, show };
}

export const mapLegend = () =>
  h(
    "span",
    { class: "legend" },
    ...Object.entries({
      up: "good",
      changing: "warn",
      down: "bad",
      coordinator: "coordinator",
    }).map(([name, look]) => h("span", {}, h("i", { class: look }), name)),
  );
