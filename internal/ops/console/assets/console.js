// @ts-check
// Polls the status and renders everything around the picture of the data nodes.
import { renderFleet } from "./fleet.js";
import { createElement, createNote, formatBytes, formatCount, formatDuration, formatNumber, getElement, setChildren, setFill } from "./view.js";

/**
 * The fields of wire.Status that the page shows.
 * @typedef {{per_second: number, p50_ms: number, p99_ms: number}} RequestRates
 * @typedef {{reads: RequestRates, writes: RequestRates, errors_per_second: number, sent_bytes_per_second: number, received_bytes_per_second: number}} Traffic
 * @typedef {{safety: string, settled: boolean, epoch: number, replicas: number, traffic: Traffic,
 *   failures_tolerated: {data_nodes: number, meta_nodes: number}, partitions: {total: number, by_copy_count: number[]},
 *   spread: {fullest_node: string, max_bytes_ratio: number}, settings: {background_paused: boolean},
 *   movement: {planned_vnodes: number, running_vnodes: number, repair_vnodes: number, remaining_bytes: number, bytes_per_second: number, remaining_seconds: number},
 *   advice: {problem: string, remedy: string}[], data_nodes: import("./fleet.js").DataNode[] | null,
 *   meta_nodes: {name: string, role: string, up: boolean, lag_entries: number}[], gateways: {name: string, up: boolean, traffic: Traffic}[]}} Status
 */

const pollIntervalMilliseconds = 1000;
const requestTimeoutMilliseconds = 15000;
const historyLength = 60;

/** @type {Traffic[]} */
const trafficHistory = [];
/** The most vnodes that were outstanding since this page last saw none. It is the 0% of the progress bar. */
let peakVnodeCount = 0;

/** @type {(text: string, state?: string) => HTMLElement} */
const createHeadline = (text, state = "") => createElement("p", { class: "headline", "data-state": state }, text);

/** @type {(status: Status) => void} */
function renderSafety({ safety, replicas, partitions, failures_tolerated: tolerated, traffic }) {
  const deficientCount = partitions.by_copy_count.slice(0, replicas).reduce((total, count) => total + count, 0);
  setChildren("safety", createHeadline(safety.toUpperCase(), safety),
    createNote(deficientCount === 0 ? `Every object has ${replicas} live copies` : `${formatCount(deficientCount, "partition")} with under ${replicas} live copies`),
    createNote(`Can lose ${formatCount(tolerated.data_nodes, "more data node")}, ${formatCount(tolerated.meta_nodes, "Raft member")}`),
    createNote(`${formatNumber(traffic.errors_per_second)} server errors/s`));
}

/** @type {(status: Status) => void} */
function renderMovement({ settled, movement, spread, settings }) {
  const vnodeCount = movement.planned_vnodes + movement.running_vnodes;
  peakVnodeCount = vnodeCount === 0 ? 0 : Math.max(peakVnodeCount, vnodeCount);
  if (vnodeCount === 0) {
    setChildren("movement", createHeadline(settled ? "Settled" : "Nothing is moving"),
      createNote(spread.fullest_node && `The fullest node, ${spread.fullest_node}, has ${spread.max_bytes_ratio.toFixed(3)} times its share`));
    return;
  }
  const estimate = movement.remaining_seconds > 0 ? `About ${formatDuration(movement.remaining_seconds)} left` : "Moving";
  setChildren("movement", createHeadline(settings.background_paused ? "Paused" : estimate),
    createNote(`${formatBytes(movement.remaining_bytes)} to copy at ${formatBytes(movement.bytes_per_second)}/s`),
    createElement("progress", { max: `${peakVnodeCount}`, value: `${peakVnodeCount - vnodeCount}`, title: "Progress since this page was opened" }),
    createNote(`Vnodes: ${formatNumber(movement.running_vnodes)} running, ${formatNumber(movement.planned_vnodes)} planned` +
      (movement.repair_vnodes > 0 ? `, ${formatCount(movement.repair_vnodes, "repair")}` : "")));
}

/** @type {(kind: "reads" | "writes", rates: RequestRates, bytesPerSecond: number) => void} */
function renderRequests(kind, rates, bytesPerSecond) {
  const history = trafficHistory.map((traffic) => traffic[kind].per_second);
  const peakRate = Math.max(1, ...history);
  setChildren(kind, createHeadline(`${formatNumber(rates.per_second)}/s`),
    createNote(`p50 ${formatNumber(rates.p50_ms)} ms · p99 ${formatNumber(rates.p99_ms)} ms · ${formatBytes(bytesPerSecond)}/s`),
    createElement("div", { class: "chart", title: "Request rate in the last minute" }, ...history.map((rate) => setFill(createElement("i", {}), rate / peakRate))));
}

/** @type {(id: string, headings: string[], rows: {state: string, cells: string[]}[]) => void} */
function renderTable(id, headings, rows) {
  setChildren(id, createElement("tr", {}, ...headings.map((text) => createElement("th", {}, text))),
    ...rows.map(({ state, cells }) => createElement("tr", { "data-state": state }, ...cells.map((text) => createElement("td", {}, text)))));
}

/** @type {(status: Status) => void} */
function renderStatus(status) {
  const { traffic } = status;
  trafficHistory.push(traffic);
  if (trafficHistory.length > historyLength) trafficHistory.shift();
  document.title = `${status.safety.toUpperCase()} · photostore`;
  setChildren("settings", `${formatCount(status.replicas, "replica")} · ${formatCount(status.partitions.total, "partition")} · map epoch ${formatNumber(status.epoch)}`);
  setChildren("updated", `Updated ${new Date().toLocaleTimeString()}`);
  renderSafety(status);
  renderMovement(status);
  renderRequests("reads", traffic.reads, traffic.sent_bytes_per_second);
  renderRequests("writes", traffic.writes, traffic.received_bytes_per_second);
  renderFleet(status.data_nodes ?? []);
  renderTable("members", ["Name", "Role", "Lag in entries"], status.meta_nodes.map((member) => {
    const state = member.up ? member.role : "down";
    return { state, cells: [member.name, state, formatNumber(member.lag_entries)] };
  }));
  renderTable("gateways", ["Name", "Reads/s", "p99 ms", "Writes/s", "p99 ms"], status.gateways.map(({ name, up, traffic: { reads, writes } }) =>
    up ? { state: "", cells: [name, ...[reads.per_second, reads.p99_ms, writes.per_second, writes.p99_ms].map(formatNumber)] } : { state: "down", cells: [name, "down"] }));
  const steps = status.advice.flatMap(({ problem, remedy }) => [createElement("p", {}, problem), createElement("code", {}, remedy)]);
  setChildren("advice", ...(steps.length > 0 ? steps : [createNote("Nothing needs an operator.")]));
}

/** @returns {Promise<void>} */
async function pollStatus() {
  try {
    const response = await fetch("status", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
    getElement("error").hidden = true;
    getElement("content").hidden = false;
  } catch (error) {
    setChildren("error", `No current status: ${error instanceof Error ? error.message : error}`);
    getElement("error").hidden = false;
  }
  setTimeout(pollStatus, pollIntervalMilliseconds);
}

pollStatus();
