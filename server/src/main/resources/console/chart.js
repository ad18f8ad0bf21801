import { createElement, formatNumber, isNumeric } from "./elements.js";

const MAX_BAR_COUNT = 15;

/** Draws horizontal bars for items of the form {label, value, text}. */
export function createBars(items) {
  const { minimum, span } = getValueRange(items);
  const cells = items.flatMap(({ label, value, text }) => {
    const bar = createElement("div", "bar");
    bar.style.marginLeft = `${(100 * (Math.min(value, 0) - minimum)) / span}%`;
    bar.style.width = value === 0 ? "0" : `max(1px, ${(100 * Math.abs(value)) / span}%)`;
    return [createElement("span", "", label), bar, createElement("span", "number", text)];
  });
  return createElement("div", "bars", ...cells);
}

/** Charts the last numeric column against the first column; returns [] if there is none. */
export function createChart({ columns, rows }) {
  const valueIndex = columns.findLastIndex(isNumeric);
  const items = rows
    .map((row) => ({
      label: String(row[0] ?? "NULL"),
      value: Number(row[valueIndex] ?? Number.NaN),
    }))
    .filter(({ value }) => Number.isFinite(value));
  if (valueIndex < 1 || items.length < 2) {
    return [];
  }
  const title = createElement("h2", "", `${columns[valueIndex].name} by ${columns[0].name}`);
  const points = items
    .map((item) => ({ ...item, time: Date.parse(item.label) }))
    .filter(({ time }) => Number.isFinite(time));
  if (/^(date|timestamp)/.test(columns[0].type) && points.length > 1) {
    return [title, createLineChart(points.sort((left, right) => left.time - right.time))];
  }
  if (items.length > MAX_BAR_COUNT) {
    title.append(` (first ${MAX_BAR_COUNT} rows)`);
  }
  const bars = items
    .slice(0, MAX_BAR_COUNT)
    .map((item) => ({ ...item, text: formatNumber(item.value) }));
  return [title, createBars(bars)];
}

function createLineChart(points) {
  const [left, right, top, bottom] = [80, 630, 10, 170];
  const { minimum, span } = getValueRange(points);
  const [first, last] = [points[0], points.at(-1)];
  const getX = (time) =>
    left + ((right - left) * (time - first.time)) / (last.time - first.time || 1);
  const getY = (value) => bottom - ((bottom - top) * (value - minimum)) / span;
  const axis = [minimum, minimum + span / 2, minimum + span].flatMap((value) => [
    createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape(
      "text",
      { x: left - 8, y: getY(value) + 4, "text-anchor": "end" },
      formatNumber(value),
    ),
  ]);
  const coordinates = points.map(({ time, value }) => `${getX(time)},${getY(value)}`);
  return createShape(
    "svg",
    { viewBox: "0 0 640 196", role: "img", "aria-label": "Line chart" },
    ...axis,
    createShape("polyline", { points: coordinates.join(" ") }),
    createShape("text", { x: left, y: bottom + 20 }, first.label),
    createShape("text", { x: right, y: bottom + 20, "text-anchor": "end" }, last.label),
  );
}

/** The range always includes zero. */
function getValueRange(items) {
  const values = items.map(({ value }) => value);
  const minimum = Math.min(0, ...values);
  return { minimum, span: Math.max(0, ...values) - minimum || 1 };
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, value);
  }
  shape.append(...children);
  return shape;
}
