// @ts-check
// Polls the status and renders it: first what clients experience, then what is at risk, then what to do.
import { renderFleet, renderZones } from "./fleet.js";
import { pollBuckets } from "./objects.js";
import {
  createElement, createNote, createRows, fetchJSON, formatBytes, formatCount, formatDuration, formatError, formatNumber,
  setChildren, setFill, sumValues,
} from "./view.js";

/**
 * The fields of statusapi.Status that the page shows. A status without a leader has only
 * clients, advice and meta_nodes.
 * @typedef {{per_second: number, p50_ms: number, p99_ms: number}} RequestRates
 * @typedef {{reads: RequestRates, writes: RequestRates, errors_per_second: number,
 *   sent_bytes_per_second: number, received_bytes_per_second: number}} Traffic
 * @typedef {{state: string, reason: string}} Service
 * @typedef {{problem: string, remedy: string, command?: string}} Advice
 * @typedef {{name: string, up: boolean, lag_seconds: number, pending_changes: number, failed_changes: number,
 *   hold_reason: string, scan: {done: number, objects: number} | null}} Mirror
 * @typedef {{name: string, backlog: number, lag_seconds: number, last_error: string, loss: object | null}} EventDestination
 * @typedef {{access_key_id: string, requests_per_second: number, received_bytes_per_second: number,
 *   sent_bytes_per_second: number}} KeyTraffic
 * @typedef {{name: string, up: boolean, zone: string, traffic: Traffic, busiest_keys?: KeyTraffic[]}} Gateway
 * @typedef {{leader: string, safety: string, clients: {reads: Service, writes: Service}, advice: Advice[],
 *   meta_nodes: {name: string, role: string, up: boolean, problem?: string, zone?: string, lag_entries: number}[]}} Outage
 * @typedef {Outage & {epoch: number, replicas: number, traffic: Traffic, leader_is_new: boolean,
 *   space: import("./fleet.js").Space, mirrors: Mirror[] | null, event_destinations: EventDestination[] | null,
 *   failures_tolerated: {data_nodes: number, meta_nodes: number}, recoverable: boolean, metadata_faults?: string[],
 *   domain_losses?: {domain: string, tolerated: boolean, reason: string}[],
 *   erasure_coding?: {code: string, obstacle: string, coded_fraction: number, queued_blobs: number},
 *   stripe_groups?: {total: number, incomplete: number, unreadable: number},
 *   partitions: {total: number, by_copy_count: number[], under_spread: number},
 *   spread: {fullest_node: string, max_bytes_ratio: number, emptiest_node: string, min_bytes_ratio: number,
 *     correction: string, failure_domain: string, verified_domain_count: number},
 *   movement: {state: string, total_vnodes: number, planned_vnodes: number, running_vnodes: number,
 *     repair_vnodes: number, remaining_bytes: number, bytes_per_second: number, remaining_seconds: number},
 *   data_nodes: import("./fleet.js").DataNode[], gateways: Gateway[]}} Status
 */

const pollIntervalMilliseconds = 1000;
/** The console's reportLifetime, within which it would repeat its last answer. */
const minPollDelayMilliseconds = 500;
const statusLifetimeMilliseconds = 3000;
const historyLength = 60;
const maxKeyCount = 10;
/** The threshold of the alert PhotostoreMirrorBehind. */
const maxMirrorLagSeconds = 60;
/** The threshold of the alert PhotostoreEventsBehind. */
const maxEventLagSeconds = 60;

/** @type {Record<string, string>} */
const movementHeadlines = { settled: "Settled", idle: "Nothing is moving", moving: "Moving", paused: "Paused", blocked: "Blocked" };

/** @type {Record<string, string>} */
const correctionPrefixes = {
  unneeded: "Even: ", steering: "Uneven, so uploads favour the emptier nodes: ", moving: "Uneven, so vnodes move: ",
  blocked: "Uneven until the planned moves can run: ",
  waiting: "Uneven until no node is down or full: ", impossible: "Too few objects to be even: ",
};

/** @type {Traffic[]} */
const trafficHistory = [];

/** @type {(text: string, state?: string) => HTMLElement} */
const createHeadline = (text, state = "") => createElement("p", { class: "headline", "data-state": state }, text);

/** @type {(service: Service) => HTMLElement[]} */
const describeService = ({ state, reason }) => [createHeadline(state.toUpperCase(), state), createNote(reason)];

/** @type {(status: Status) => string[]} */
function describeCoding({ erasure_coding: coding, stripe_groups: groups }) {
  if (!coding) return [];
  return [
    `About ${Math.round(100 * coding.coded_fraction)}% of the bytes are erasure-coded${coding.code && ` with ${coding.code}`}` +
      (coding.queued_blobs > 0 ? `, ${formatCount(coding.queued_blobs, "blob")} queued` : ""),
    coding.obstacle && `Coding waits: ${coding.obstacle}`,
    groups && groups.incomplete > 0 ? `${formatNumber(groups.incomplete)} of ${formatCount(groups.total, "stripe group")} without all fragments` : "",
  ].filter(Boolean);
}

/** @type {(status: Status) => void} */
function renderSafety(status) {
  const { safety, replicas, partitions, spread, failures_tolerated: tolerated, domain_losses: losses } = status;
  const copyNotes = partitions.by_copy_count.slice(0, replicas).flatMap((count, copyCount) =>
    (count > 0 ? [`${formatCount(count, "partition")} with ${copyCount} of ${replicas} verified copies`] : []));
  const notes = [
    ...(copyNotes.length > 0 ? copyNotes : [`Every ${status.erasure_coding ? "replicated " : ""}object has ${replicas} verified copies`]),
    spread.failure_domain && `Each is in at least ${formatCount(spread.verified_domain_count, spread.failure_domain)}` +
      (partitions.under_spread > 0 ? ", which is too few" : ""),
    ...describeCoding(status),
    ...(status.metadata_faults ?? []).map((fault) => fault[0].toUpperCase() + fault.slice(1)),
    status.recoverable ? "" : "The index is not recoverable from the data nodes now",
    `Can lose ${formatCount(tolerated.data_nodes, "more data node")}, ${formatCount(tolerated.meta_nodes, "Raft member")}`,
    ...(losses ?? []).map(({ domain, reason }) => (reason ? `Cannot lose a ${domain}: ${reason}` : `Can lose a ${domain}`)),
  ];
  const knownNotes = safety === "unknown" ? ["Some data nodes have yet to report to the new leader"] : notes;
  setChildren("safety", createHeadline(safety.toUpperCase(), safety), ...knownNotes.map(createNote));
}

/** @type {(spread: Status["spread"]) => HTMLElement} */
const describeBalance = (spread) => createNote(spread.fullest_node && (correctionPrefixes[spread.correction] ?? "") +
  `${spread.fullest_node} has ${spread.max_bytes_ratio.toFixed(3)} times its share of the bytes` +
  (["", spread.fullest_node].includes(spread.emptiest_node) ? "" : `, ${spread.emptiest_node} has ${spread.min_bytes_ratio.toFixed(3)}`));

/** @type {(status: Status) => void} */
function renderMovement({ movement, spread }) {
  const vnodeCount = movement.planned_vnodes + movement.running_vnodes;
  const text = movement.remaining_seconds > 0
    ? `About ${formatDuration(movement.remaining_seconds)} left` : movementHeadlines[movement.state] ?? "Unknown";
  const headline = createHeadline(text, movement.state);
  if (vnodeCount === 0) {
    setChildren("movement", headline, describeBalance(spread));
    return;
  }
  const finishedCount = Math.max(0, movement.total_vnodes - vnodeCount);
  setChildren("movement", headline,
    createNote(`${formatBytes(movement.remaining_bytes)} to copy at ${formatBytes(movement.bytes_per_second)}/s`),
    createElement("progress", { max: `${finishedCount + vnodeCount}`, value: `${finishedCount}`, "aria-label": "Vnodes done" }),
    createNote(`Vnodes: ${formatNumber(finishedCount)} done, ${formatNumber(movement.running_vnodes)} running, ` +
      `${formatNumber(movement.planned_vnodes)} planned` +
      (movement.repair_vnodes > 0 ? `, ${formatCount(movement.repair_vnodes, "repair")}` : "")),
    describeBalance(spread));
}

/** @type {(status: Status, kind: "reads" | "writes", bytesPerSecond: number) => void} */
function renderRequests({ clients, traffic }, kind, bytesPerSecond) {
  const rates = traffic[kind];
  const history = trafficHistory.map((sample) => sample[kind].per_second);
  const peakRate = Math.max(1, ...history);
  const bars = history.map((rate) => setFill(createElement("i", {}), rate / peakRate));
  setChildren(kind, ...describeService(clients[kind]),
    createNote(`${formatNumber(rates.per_second)}/s · p50 ${formatNumber(rates.p50_ms)} ms · ` +
      `p99 ${formatNumber(rates.p99_ms)} ms · ${formatBytes(bytesPerSecond)}/s`),
    createElement("div", { class: "chart", title: "Request rate in the last minute" }, ...bars));
}

/** @type {(advice: Advice[]) => void} */
function renderAdvice(advice) {
  const steps = advice.flatMap(({ problem, remedy, command }) => [
    createElement("p", {}, createElement("strong", {}, problem), ` → ${remedy}`),
    ...(command ? [createElement("code", {}, command)] : []),
  ]);
  setChildren("advice", ...(steps.length > 0 ? steps : [createNote("Nothing needs an operator.")]));
}

/** Returns the state that colors a mirror's row, and its text. @type {(mirror: Mirror) => string[]} */
function describeMirror({ up, lag_seconds: lagSeconds, failed_changes: failedCount, hold_reason: holdReason, scan }) {
  if (!up) return ["down", "down"];
  if (holdReason) return ["blocked", "holding changes"];
  if (failedCount > 0) return ["degraded", `${formatNumber(failedCount)} failed`];
  if (lagSeconds > maxMirrorLagSeconds) return ["degraded", "behind"];
  return scan ? ["receiving", `copied ${formatNumber(scan.done)} of ${formatNumber(scan.objects)}`] : ["", "up"];
}

/** @type {(mirrors: Mirror[]) => void} */
function renderMirrors(mirrors) {
  document.getElementById("mirror-section")?.toggleAttribute("hidden", mirrors.length === 0);
  setChildren("mirrors", ...createRows(["Name", "State", "Lag", "Pending"], mirrors.map((mirror) => {
    const [state, text] = describeMirror(mirror);
    return { state, cells: [mirror.name, text, formatDuration(mirror.lag_seconds), formatNumber(mirror.pending_changes)] };
  })));
}

/** Returns the state that colors a destination's row, and its text. @type {(destination: EventDestination) => string[]} */
function describeEventDestination({ loss, last_error: lastError, lag_seconds: lagSeconds }) {
  if (loss) return ["down", "events lost"];
  if (lastError) return ["degraded", "failing"];
  return lagSeconds > maxEventLagSeconds ? ["degraded", "behind"] : ["", "delivering"];
}

/** @type {(destinations: EventDestination[]) => void} */
function renderEventDestinations(destinations) {
  document.getElementById("event-section")?.toggleAttribute("hidden", destinations.length === 0);
  setChildren("events", ...createRows(["Name", "State", "Lag", "Backlog"], destinations.map((destination) => {
    const [state, text] = describeEventDestination(destination);
    return { state, cells: [destination.name, text, formatDuration(destination.lag_seconds), formatNumber(destination.backlog)] };
  })));
}

/** Adds up the keys that the gateways report. @type {(gateways: Gateway[]) => void} */
function renderBusiestKeys(gateways) {
  const reportsByKey = Map.groupBy(gateways.flatMap((gateway) => gateway.busiest_keys ?? []), (key) => key.access_key_id);
  const keys = [...reportsByKey].map(([id, reports]) => ({
    id,
    requestRate: sumValues(reports, (report) => report.requests_per_second),
    byteRate: sumValues(reports, (report) => report.received_bytes_per_second + report.sent_bytes_per_second),
  })).sort((a, b) => b.requestRate - a.requestRate).slice(0, maxKeyCount);
  document.getElementById("key-section")?.toggleAttribute("hidden", keys.length === 0);
  setChildren("keys", ...createRows(["Key", "Requests/s", "Bytes/s"], keys.map((key) =>
    ({ cells: [key.id, formatNumber(key.requestRate), formatBytes(key.byteRate)] }))));
}

/** The title names the most serious state. @type {(status: Outage) => string} */
function formatTitle({ clients: { reads, writes }, safety }) {
  if (reads.state === writes.state && reads.state !== "working") return reads.state.toUpperCase();
  if (writes.state === "refused") return "WRITES REFUSED";
  if (reads.state === "refused") return "READS REFUSED";
  return safety === "safe" && [reads.state, writes.state].includes("partial") ? "PARTIAL" : safety.toUpperCase();
}

/** Renders the parts that every status has, and hides the others if it has no more. @type {(status: Outage) => void} */
function renderCommon(status) {
  document.title = `${formatTitle(status)} · photostore`;
  renderAdvice(status.advice);
  setChildren("members", ...createRows(["Name", "Role", "Lag in entries"], status.meta_nodes.map((member) => {
    const state = member.up ? member.role || "up" : "down";
    return { state: member.up && member.problem ? "degraded" : state, cells: [member.name, state, member.up && member.role ? formatNumber(member.lag_entries) : "–"] };
  })));
  for (const section of document.querySelectorAll("[data-needs-leader]")) {
    section.toggleAttribute("hidden", !status.leader);
  }
}

/** @type {(status: Outage) => void} */
function renderOutage(status) {
  renderCommon(status);
  setChildren("settings");
  setChildren("reads", ...describeService(status.clients.reads));
  setChildren("writes", ...describeService(status.clients.writes));
  setChildren("safety", createHeadline("UNKNOWN", "unknown"), createNote("Only a metadata leader knows the copies"));
  setChildren("movement", createHeadline("Unknown", "unknown"));
}

/** @type {(status: Status) => void} */
function renderStatus(status) {
  const { traffic } = status;
  trafficHistory.push(traffic);
  if (trafficHistory.length > historyLength) trafficHistory.shift();
  renderCommon(status);
  setChildren("settings", `${formatCount(status.replicas, "replica")} · ${formatCount(status.partitions.total, "partition")} · ` +
    `map epoch ${formatNumber(status.epoch)} · ${formatNumber(traffic.errors_per_second)} server errors/s`);
  renderRequests(status, "reads", traffic.sent_bytes_per_second);
  renderRequests(status, "writes", traffic.received_bytes_per_second);
  renderSafety(status);
  renderMovement(status);
  renderFleet(status.data_nodes, status.space);
  const absentState = status.leader_is_new ? "unknown" : "down";
  const gatewayRows = status.gateways.map(({ name, up, traffic: { reads, writes } }) => (up
    ? { cells: [name, ...[reads.per_second, reads.p99_ms, writes.per_second, writes.p99_ms].map(formatNumber)] }
    : { state: absentState, cells: [name, absentState] }));
  setChildren("gateways", ...createRows(["Name", "Reads/s", "p99 ms", "Writes/s", "p99 ms"], gatewayRows));
  renderZones(status.data_nodes, status.meta_nodes, status.gateways);
  renderBusiestKeys(status.gateways);
  renderMirrors(status.mirrors ?? []);
  renderEventDestinations(status.event_destinations ?? []);
}

/** @type {(reason: string, advice: Advice) => void} */
function renderUnknown(reason, advice) {
  const service = { state: "unknown", reason };
  renderOutage({ leader: "", safety: "unknown", clients: { reads: service, writes: service }, meta_nodes: [], advice: [advice] });
}

/** Returns the timer that reports a missing status. @type {(delayMilliseconds: number) => number} */
const scheduleExpiry = (delayMilliseconds) => setTimeout(renderUnknown, delayMilliseconds, "no answer yet", {
  problem: `no status of the last ${statusLifetimeMilliseconds / 1000} s has arrived`, remedy: "wait for the cause to appear here",
});

/** Expires the last status, or the wait for the first. */
let expiryTimer = scheduleExpiry(statusLifetimeMilliseconds);

/** @returns {Promise<void>} */
async function pollStatus() {
  const requestedAt = performance.now();
  try {
    const status = await fetchJSON("status").finally(() => clearTimeout(expiryTimer));
    // A leader may have answered at the start of the request. An outage is known only at its end.
    const ageMilliseconds = status.leader ? performance.now() - requestedAt : 0;
    if (ageMilliseconds < statusLifetimeMilliseconds) {
      (status.leader ? renderStatus : renderOutage)(status);
      setChildren("updated", `Updated ${new Date().toLocaleTimeString()}`);
    }
    expiryTimer = scheduleExpiry(statusLifetimeMilliseconds - ageMilliseconds);
  } catch (error) {
    renderUnknown("the console does not answer", {
      problem: `no current status: ${formatError(error)}`, remedy: "start the console and open its new URL", command: "photostore console",
    });
  }
  setTimeout(pollStatus, Math.max(minPollDelayMilliseconds, requestedAt + pollIntervalMilliseconds - performance.now()));
}

pollStatus();
pollBuckets();
