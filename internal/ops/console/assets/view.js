// @ts-check
// Element construction, requests and number formats. Strings only ever become text nodes or attribute values.

const requestTimeoutMilliseconds = 15000;

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Replaces the children of an element. Each unchanged child is kept, and with it a selection or the focus.
 * @type {(id: string, ...children: (Node | string)[]) => void}
 */
export function setChildren(id, ...children) {
  const parent = getElement(id);
  const previous = [...parent.childNodes];
  let start = 0;
  const next = [...createElement("div", {}, ...children).childNodes].map((child) => {
    const index = previous.findIndex((candidate, position) => position >= start && candidate.isEqualNode(child));
    start = Math.max(start, index + 1);
    return previous[index] ?? child;
  });
  const kept = new Set(next);
  for (const child of previous) if (!kept.has(child)) child.remove();
  for (const [index, child] of next.entries()) {
    if (child.parentNode !== parent) parent.insertBefore(child, parent.childNodes[index] ?? null);
  }
}

/** @type {(element: HTMLElement, fraction: number) => HTMLElement} */
export function setFill(element, fraction) {
  element.style.setProperty("--fill", `${(100 * fraction).toFixed(1)}%`);
  return element;
}

/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { class: "note" }, text);

/** @typedef {{state?: string, cells: string[]}} Row */

/** @type {(headings: string[], rows: Row[]) => HTMLElement[]} */
export const createRows = (headings, rows) => [
  createElement("tr", {}, ...headings.map((text) => createElement("th", { scope: "col" }, text))),
  ...rows.map(({ state = "", cells }) => createElement("tr", { "data-state": state },
    ...cells.map((text, column) => createElement("td", { "data-heading": headings[column] }, text)))),
];

/**
 * Returns the JSON at a path of the console, or throws an Error with the server's message.
 * @type {(path: string) => Promise<any>}
 */
export async function fetchJSON(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

/** @type {<Item>(items: Item[], getValue: (item: Item) => number) => number} */
export const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);

/** @type {(error: unknown) => string} */
export const formatError = (error) => (error instanceof Error ? error.message : String(error));

/** @type {(value: number) => string} */
export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(bytes: number) => string} */
export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${formatNumber(bytes / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/** @type {(seconds: number) => string} */
export function formatDuration(seconds) {
  if (seconds < 120) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}
