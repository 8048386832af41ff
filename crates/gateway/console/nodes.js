// The nodes, and where the regions' leaders and replicas are.

import { badge, card, figures, h, meter } from "./dom.js";
import { mapLegend, NO_REGIONS, nodeCount, nodeMap, readFleet, restMs } from "./fleet.js";
import { bytes, count, most, sum } from "./format.js";
import { poll } from "./session.js";
import { table } from "./table.js";

/** @typedef {import("./fleet.js").Fleet} Fleet */

/** @param {number} id */
export const nodeLink = (id) => h("a", { href: `#/nodes/${id}` }, String(id));

/** @param {() => number} mostLed */
function nodeTable(mostLed) {
  /** @type {import("./table.js").Column<Fleet["nodes"][number]>[]} */
  const columns = [
    { name: "Node", value: (node) => node.id, cell: (node) => nodeLink(node.id) },
    { name: "Address", value: (node) => node.address },
    { name: "Zone", value: (node) => node.zone },
    { name: "State", value: (node) => node.state, cell: (node) => badge(node.state) },
    { name: "Role", value: (node) => node.role },
    { name: "Memory", value: (node) => node.memory, cell: (node) => bytes(node.memory) },
    { name: "Replicas", value: (node) => node.holds },
    {
      name: "Leads",
      value: (node) => node.leads,
      cell: (node) => meter(node.leads / mostLed(), count(node.leads)),
    },
  ];
  // In the alphabet, every other state comes before "up".
  return table(columns, { empty: "There is no such node.", by: "State", pageRows: 15 });
}

function regionTable() {
  /** @type {import("./table.js").Column<Fleet["regions"][number]>[]} */
  const columns = [
    { name: "Region", value: (it) => it.id, cell: (it) => String(it.id) },
    { name: "Caught up", value: (it) => `${it.caughtUp} of ${it.replicas.length}` },
    {
      name: "Leader",
      value: (it) => it.leader,
      cell: (it) => (it.leader ? nodeLink(it.leader) : h("span", { class: "badge bad" }, "none")),
    },
    {
      name: "Replicas on",
      value: (it) => it.replicas.join(" "),
      cell: (it) => h("span", { class: "spaced" }, ...it.replicas.map(nodeLink)),
    },
  ];
  return table(columns, { empty: "There are none.", by: "Caught up", pageRows: 15 });
}

/**
 * @param {AbortSignal} signal
 * @param {string} [chosen] A node, to which the regions are narrowed.
 */
export function nodesPage(signal, chosen) {
  let mostLed = 0;
  const id = chosen ? Number(chosen) : undefined;
  const [totals, map, list, held] = [figures(), nodeMap(), nodeTable(() => mostLed), regionTable()];
  const unknown = h("p", { class: "empty", hidden: true }, "Unknown, without a coordinator.");
  poll(signal, async () => {
    const { nodes, regions, short, hasMajority } = await readFleet(signal);
    const leaderless = regions.filter((region) => !region.leader).length;
    const coordinator = nodes.find((node) => node.role);
    mostLed = most(nodes.map((node) => node.leads));
    /** @type {import("./dom.js").Figure[]} */
    const details = [
      ["Coordinator", `Node ${coordinator?.id ?? "–"}`, coordinator?.address ?? "", !coordinator],
      ["Regions", count(regions.length), `${count(leaderless)} without a leader`, leaderless > 0],
      ["Short of a replica", count(short.length), "regions", short.length > 0],
      ["Memory", bytes(sum(nodes.map((node) => node.memory || 0))), "on all nodes"],
    ];
    totals.show([nodeCount(nodes), ...(hasMajority ? details : [NO_REGIONS])]);
    map.show(nodes, id);
    list.show(nodes.filter((node) => id === undefined || node.id === id));
    held.show(regions.filter((region) => id === undefined || region.replicas.includes(id)));
    [held.element.hidden, unknown.hidden] = [!hasMajority, hasMajority];
    return restMs(nodes.length);
  });
  const all = h("a", { href: "#/nodes" }, "All nodes");
  return [
    totals.element,
    card("By zone", mapLegend(), map.element),
    card(chosen ? `Node ${chosen}` : "Nodes", chosen ? all : list.filter, list.element),
    card(chosen ? `Regions on node ${chosen}` : "Regions", held.filter, held.element, unknown),
  ];
}
