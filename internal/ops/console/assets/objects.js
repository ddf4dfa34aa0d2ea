// @ts-check
// The list of buckets, and the lookup of an object's copies.
import {
  createElement, createNote, createRows, fetchJSON, formatBytes, formatError, formatNumber, getElement, setChildren,
} from "./view.js";

/**
 * The fields of indexquery.BucketUsage and fsck.Location that the page shows.
 * @typedef {{name: string, objects: number, bytes: number, noncurrent_bytes: number}} Bucket
 * @typedef {{node: string, zone: string, rack: string, host: string, state: string}} Copy
 * @typedef {{code: string, fragments: number, intact_fragments: number, required_fragments: number}} Stripe
 * @typedef {{size: number, modified_at: string, replicas: number, intact_copies: number, verified: boolean,
 *   weakest_stripe?: Stripe, unknown_copy_nodes?: Record<string, string>, blobs: {copies: Copy[]}[]}} ObjectLocation
 */

const pollIntervalMilliseconds = 5000;

/** The number of the newest lookup. The answer to an earlier one is dropped. */
let lookupCount = 0;

/** @returns {Promise<void>} */
export async function pollBuckets() {
  try {
    /** @type {Bucket[]} */
    const buckets = await fetchJSON("buckets") ?? [];
    const rows = buckets.map(({ name, objects, bytes, noncurrent_bytes: oldBytes }) =>
      ({ cells: [name, formatNumber(objects), formatBytes(bytes + oldBytes), formatBytes(oldBytes)] }));
    setChildren("buckets", ...createRows(["Name", "Objects", "Size", "In old versions"], rows));
    setChildren("bucket-names", ...buckets.map(({ name }) => createElement("option", { value: name })));
  } catch (error) {
    setChildren("buckets", createElement("caption", { class: "note" }, formatError(error)));
  }
  setTimeout(pollBuckets, pollIntervalMilliseconds);
}

/** @type {(location: ObjectLocation) => HTMLElement[]} */
function describeLocation({
  size, modified_at: modifiedAt, replicas, intact_copies: intactCount, weakest_stripe: stripe, verified, blobs,
  unknown_copy_nodes: unknownCopyNodes = {},
}) {
  const details = `${formatBytes(size)}, written ${new Date(modifiedAt).toLocaleString()}`;
  if (blobs.length === 0) return [createNote(`${details}. It is empty, so only the index holds it.`)];
  const groups = Map.groupBy(blobs.flatMap(({ copies }) => copies), ({ node, state }) => `${state} ${node}`);
  const rows = [...groups.values()].map((copies) => {
    const { node, zone, rack, host, state } = copies[0];
    return { state: state === "intact" ? "" : "down", cells: [node, zone || "–", rack || "–", host || "–", formatNumber(copies.length), state] };
  });
  const summary = stripe
    ? `Erasure-coded with ${stripe.code}: ${stripe.intact_fragments} of ${stripe.fragments} fragments are intact, and any ${stripe.required_fragments} suffice`
    : `${intactCount} of ${replicas} copies are intact`;
  return [
    createElement("p", {}, createElement("strong", {}, summary)),
    createNote(`${details}. Checked at ${new Date().toLocaleTimeString()}, ${verified ? "byte for byte" : "without reading the bytes"}.`),
    ...Object.entries(unknownCopyNodes).map(([name, reason]) =>
      createNote(`The copy on ${name} could not be checked, and may be intact: ${reason}`)),
    createElement("table", { class: "cards" }, ...createRows(["Node", "Zone", "Rack", "Host", "Blobs", "Copy"], rows)),
  ];
}

// An answer, even one that has yet to arrive, belongs to the bucket and the key that were submitted.
getElement("lookup").oninput = () => {
  lookupCount++;
  setChildren("lookup-result");
};

getElement("lookup").onsubmit = async (event) => {
  event.preventDefault();
  const lookupNumber = ++lookupCount;
  const [bucket, key] = ["lookup-bucket", "lookup-key"].map((id) => /** @type {HTMLInputElement} */ (getElement(id)).value);
  setChildren("lookup-result", createNote("Asking the data nodes…"));
  const result = await fetchJSON(`object?${new URLSearchParams({ bucket, key })}`)
    .then(describeLocation, (error) => [createElement("p", {}, formatError(error))]);
  if (lookupNumber === lookupCount) setChildren("lookup-result", ...result);
};
