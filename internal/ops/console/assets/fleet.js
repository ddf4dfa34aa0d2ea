// @ts-check
// The picture of the data nodes: one row for each rack, and one cell for each node.
import { createElement, createNote, formatBytes, formatCount, formatNumber, getElement, setChildren, setFill } from "./view.js";

/**
 * The fields of wire.DataNodeStatus that the page shows.
 * @typedef {{name: string, state: string, rack: string, host: string, vnodes: number, target_vnodes: number,
 *   unconfirmed_vnodes: number, blobs: number, bytes: number, capacity_bytes: number, free_bytes: number, disk_error?: string}} DataNode
 */

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @type {(nodes: DataNode[], getValue: (node: DataNode) => number) => number} */
const sumNodes = (nodes, getValue) => nodes.reduce((total, node) => total + getValue(node), 0);

/** @type {(nodes: DataNode[]) => number} */
const computeFill = (nodes) => sumNodes(nodes, (node) => node.capacity_bytes - node.free_bytes) / (sumNodes(nodes, (node) => node.capacity_bytes) || 1);

/** @type {(nodes: DataNode[]) => string} */
const formatFill = (nodes) => `${formatNumber(100 * computeFill(nodes))}% full`;

/** @type {(node: DataNode) => string} */
const getDisplayState = (node) => (node.state === "up" && node.unconfirmed_vnodes > 0 ? "receiving" : node.state);

/** @type {(node: DataNode) => string} */
function describeNode(node) {
  return `${node.name} on ${node.host}: ${node.state}; ${formatFill([node])}; ${formatCount(node.blobs, "blob")}, ${formatBytes(node.bytes)}; ` +
    `${formatCount(node.vnodes, "vnode")}, target ${formatNumber(node.target_vnodes)}, ${node.unconfirmed_vnodes} to copy or verify` +
    (node.disk_error ? `; disk error: ${node.disk_error}` : "");
}

/** @type {(node: DataNode) => HTMLElement} */
function createCell(node) {
  const description = describeNode(node);
  const cell = createElement("div", { class: "node", role: "img", "aria-label": description, "data-state": getDisplayState(node) });
  cell.onpointerenter = () => getElement("node-detail").replaceChildren(description);
  return setFill(cell, computeFill([node]));
}

/** @type {(nodes: DataNode[]) => void} */
export function renderFleet(nodes) {
  // A host without a rack is a failure domain of its own.
  const racks = Map.groupBy(nodes.toSorted((a, b) => compareNames(a.name, b.name)), (node) => node.rack || node.host);
  setChildren("racks", ...[...racks].sort(([a], [b]) => compareNames(a, b)).flatMap(([name, members]) => [
    createElement("div", { class: "rack-name" }, name),
    createElement("div", { class: "rack" }, ...members.map(createCell)),
    createNote(formatFill(members)),
  ]));
  const states = [...Map.groupBy(nodes, getDisplayState)].sort(([, a], [, b]) => b.length - a.length);
  setChildren("legend", ...states.map(([state, members]) =>
    createElement("span", {}, createElement("i", { class: "node", "data-state": state }), `${members.length} ${state}`)),
  createNote("The height of a bar is the used part of its disk"));
  setChildren("fleet-totals", `${formatCount(nodes.length, "node")} in ${formatCount(racks.size, "failure domain")} · ` +
    `${formatBytes(sumNodes(nodes, (node) => node.bytes))} in replicas · ${formatFill(nodes)}`);
}
