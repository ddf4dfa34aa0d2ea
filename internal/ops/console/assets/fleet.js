// @ts-check
// The data nodes: a picture with one row for each rack and one cell for each node, and a table.
import {
  createElement, createNote, createRows, formatBytes, formatCount, formatNumber, getElement, setChildren, setFill, sumValues,
} from "./view.js";

/**
 * The fields of statusapi.DataNodeStatus that the page shows.
 * @typedef {{id: number, name: string, state: string, zone: string, rack: string, host: string, vnodes: number,
 *   target_vnodes: number, unconfirmed_vnodes: number, retained_vnodes: number, usage_known: boolean, blobs: number, bytes: number,
 *   assigned_bytes: number, share_bytes: number, capacity_bytes: number, free_bytes: number, disk_error?: string,
 *   disk_utilization: number, flash?: Flash}} DataNode
 * @typedef {{size_bytes: number, used_bytes: number, hit_rate: number, error?: string}} Flash
 * @typedef {{usable_bytes: number, free_bytes: number}} Space
 */

const compareNames = new Intl.Collator("en", { numeric: true }).compare;
/** The order of the table. */
const stateOrder = ["dead", "down", "full", "slow", "replaced", "retiring", "receiving", "retired", "up"];
const filterInput = /** @type {HTMLInputElement} */ (getElement("node-filter"));

/** The nodes of the last status, in name order. @type {DataNode[]} */
let currentNodes = [];
let selectedID = 0;

/** A node that is full has no usable bytes, whatever its reserve. @type {(node: DataNode) => number} */
const getFreeBytes = (node) => (node.state === "full" ? 0 : node.free_bytes);

/** @type {(nodes: DataNode[]) => number} */
function computeFill(nodes) {
  const capacityBytes = sumValues(nodes, (node) => node.capacity_bytes);
  return capacityBytes > 0 ? 1 - sumValues(nodes, getFreeBytes) / capacityBytes : 0;
}

/** Describes the space of those nodes that are running and keep a share. @type {(nodes: DataNode[]) => string} */
function formatSpace(nodes) {
  const members = nodes.filter((node) => node.usage_known && ["up", "slow", "full"].includes(node.state));
  if (members.length === 0) return "no usable disk";
  return `${formatNumber(100 * computeFill(members))}% full, ${formatBytes(sumValues(members, getFreeBytes))} free`;
}

/** @type {(node: DataNode) => string} */
const getDisplayState = (node) => (node.state === "up" && node.unconfirmed_vnodes > 0 ? "receiving" : node.state);

/** @type {(node: DataNode) => string} */
const formatVnodes = (node) =>
  formatNumber(node.vnodes) + (node.retained_vnodes > 0 ? ` + ${formatNumber(node.retained_vnodes)} still needed` : "");

/** @type {(share: number) => string} */
const formatPercent = (share) => `${(100 * share).toFixed(0)}%`;

/** @type {(flash: Flash) => string} */
const formatFlash = (flash) => (flash.error ? `failed: ${flash.error}`
  : `${formatPercent(flash.hit_rate)} hits, ${formatBytes(flash.used_bytes)} of ${formatBytes(flash.size_bytes)}`);

/** @type {(node: DataNode) => string} */
function describeNode(node) {
  const usage = node.usage_known
    ? `${formatCount(node.blobs, "blob")}, ${formatBytes(node.bytes)}, ${formatBytes(getFreeBytes(node))} free` : "usage unknown";
  return `${node.name} on ${node.host}: ${node.state}; ${usage}; vnodes: ${formatVnodes(node)}, ` +
    `target ${formatNumber(node.target_vnodes)}, ${node.unconfirmed_vnodes} to copy or verify` +
    `; disk ${formatPercent(node.disk_utilization)} busy` + (node.flash ? `; flash ${formatFlash(node.flash)}` : "") +
    (node.disk_error ? `; disk error: ${node.disk_error}` : "");
}

function renderSelection() {
  const selected = currentNodes.find((node) => node.id === selectedID);
  setChildren("node-detail", selected ? describeNode(selected) : "Point at a node or tap it for its details.");
}

/** @type {(node: DataNode) => HTMLElement} */
function createCell(node) {
  const cell = createElement("div", {
    class: "node", role: "img", "aria-label": describeNode(node), "data-state": getDisplayState(node), "data-id": `${node.id}`,
  });
  return setFill(cell, computeFill([node]));
}

function renderTable() {
  const words = filterInput.value.toLowerCase().split(/\s+/);
  const rows = currentNodes
    .filter((node) => {
      const text = [node.name, getDisplayState(node), node.zone, node.rack, node.host].join(" ").toLowerCase();
      return words.every((word) => text.includes(word));
    })
    .sort((a, b) => stateOrder.indexOf(getDisplayState(a)) - stateOrder.indexOf(getDisplayState(b)))
    .map((node) => {
      const usage = [formatNumber(node.blobs), formatBytes(node.bytes), formatBytes(getFreeBytes(node))];
      return {
        state: getDisplayState(node) === "up" ? "" : getDisplayState(node),
        cells: [
          node.name, node.disk_error ? `${node.state}: ${node.disk_error}` : getDisplayState(node),
          node.zone || "–", node.rack || "–", node.host || "–", formatVnodes(node), formatNumber(node.target_vnodes),
          formatNumber(node.unconfirmed_vnodes), ...(node.usage_known ? usage : usage.fill("unknown")),
          node.share_bytes > 0 ? `${(100 * node.assigned_bytes / node.share_bytes).toFixed(1)}%` : "–",
          formatPercent(node.disk_utilization), node.flash ? formatFlash(node.flash) : "–",
        ],
      };
    });
  const headings = ["Name", "State", "Zone", "Rack", "Host", "Vnodes", "Target", "Unconfirmed", "Blobs", "Stored", "Free", "Of share",
    "Disk busy", "Flash"];
  setChildren("nodes", ...createRows(headings, rows));
}

/** @type {(space: Space) => string} */
const formatUsableSpace = ({ usable_bytes: usableBytes, free_bytes: freeBytes }) => (usableBytes === 0 ? "usable space unknown"
  : `${formatNumber(100 - 100 * freeBytes / usableBytes)}% full, ${formatBytes(freeBytes)} free of ${formatBytes(usableBytes)} usable`);

/** @type {(nodes: DataNode[], space: Space) => void} */
export function renderFleet(nodes, space) {
  currentNodes = nodes.toSorted((a, b) => compareNames(a.name, b.name));
  // A host without a rack is a failure domain of its own.
  const racks = Map.groupBy(currentNodes, (node) => (node.zone ? `${node.zone} / ` : "") + (node.rack || node.host));
  setChildren("racks", ...[...racks].sort(([a], [b]) => compareNames(a, b)).flatMap(([name, members]) => [
    createElement("div", { class: "rack-name" }, name),
    createElement("div", { class: "rack" }, ...members.map(createCell)),
    createNote(formatSpace(members)),
  ]));
  const states = [...Map.groupBy(nodes, getDisplayState)].sort(([, a], [, b]) => b.length - a.length);
  const legend = states.map(([state, members]) =>
    createElement("span", {}, createElement("i", { class: "node", "data-state": state }), `${members.length} ${state}`));
  setChildren("legend", ...legend, createNote("The height of a bar is the used part of its disk"));
  const holders = nodes.filter((node) => node.vnodes + node.retained_vnodes > 0);
  const qualifier = holders.every((node) => node.usage_known) ? "" : "at least ";
  setChildren("fleet-totals", `${formatCount(nodes.length, "node")} in ${formatCount(racks.size, "failure domain")} · ` +
    `${qualifier}${formatBytes(sumValues(holders, (node) => node.bytes))} stored · ${formatUsableSpace(space)}`);
  renderSelection();
  renderTable();
}

/** A member or gateway that is down has no known zone. @typedef {{up: boolean, zone?: string}} ZonedProcess */

/** @type {(nodes: DataNode[], members: ZonedProcess[], gateways: ZonedProcess[]) => void} */
export function renderZones(nodes, members, gateways) {
  const expectedNodes = nodes.filter((node) => !["retired", "replaced"].includes(node.state));
  const zones = new Set([...expectedNodes, ...members, ...gateways].flatMap(({ zone }) => zone || []));
  getElement("zone-section").toggleAttribute("hidden", zones.size === 0);
  setChildren("zones", ...createRows(["Zone", "Data", "Raft", "Gateways", "Stored"], [...zones].sort(compareNames).map((zone) => {
    const zoneNodes = expectedNodes.filter((node) => node.zone === zone);
    const upCount = zoneNodes.filter((node) => !["down", "dead"].includes(node.state)).length;
    const processCounts = [members, gateways].map((processes) =>
      formatNumber(processes.filter((process) => process.up && process.zone === zone).length));
    const storedText = zoneNodes.every((node) => node.usage_known) ? formatBytes(sumValues(zoneNodes, (node) => node.bytes)) : "unknown";
    return {
      state: upCount === zoneNodes.length ? "" : (upCount === 0 ? "down" : "degraded"),
      cells: [zone, `${formatNumber(upCount)} of ${formatNumber(zoneNodes.length)}`, ...processCounts, storedText],
    };
  })));
}

filterInput.oninput = renderTable;
// pointerover would also fire when the page moves under a resting pointer.
getElement("racks").onpointermove = getElement("racks").onpointerdown = ({ target }) => {
  selectedID = Number(/** @type {HTMLElement} */ (target).dataset.id ?? selectedID);
  renderSelection();
};
