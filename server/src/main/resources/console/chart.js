import { createElement, formatNumber, getElement, isNumeric } from "./elements.js";

const MAX_BAR_COUNT = 20;
const PLOT_HEIGHT = 260;
const AXIS_CHARACTER_WIDTH = 7;
const NO_SERIES = -1;
const SECONDS_PER_SHORTEST_DAY = 23 * 3600;

/** Makes `uPlot.join` extend a null over the buckets that only other series have. */
const NULL_EXPAND = 2;

const SERIES_COLORS = [
  "#3b7ddd",
  "#e8710a",
  "#1e9e57",
  "#d93025",
  "#9463d6",
  "#12a4b4",
  "#d6479b",
  "#8c6d31",
  "#7f8896",
  "#a3a300",
  "#5c5ce0",
  "#e0897a",
];

let plot;

/** Draws horizontal bars for items of the form {label, value, text}. */
export function createBars(items) {
  const values = items.map(({ value }) => value);
  const minimum = Math.min(0, ...values);
  const span = Math.max(0, ...values) - minimum || 1;
  const cells = items.flatMap(({ label, value, text }) => {
    const bar = createElement("div", "bar");
    bar.style.marginLeft = `${(100 * (Math.min(value, 0) - minimum)) / span}%`;
    bar.style.width = value === 0 ? "0" : `max(1px, ${(100 * Math.abs(value)) / span}%)`;
    return [createElement("span", "", label), bar, createElement("span", "number", text)];
  });
  return createElement("div", "bars", ...cells);
}

/** Offers a chart if some choice of columns gives each row a point of its own. */
export function showChart(result) {
  const { columns, rows } = result;
  const indexes = [...columns.keys()];
  // Many columns mean a list of records, not a measure by a key.
  const choice = rows.length > 1 && columns.length <= 8 ? chooseColumns(result) : undefined;
  getElement("chart").hidden = choice === undefined;
  if (choice === undefined) {
    return;
  }
  const { value, axis, series } = choice;
  const fillSelect = (id, choices, selected) => {
    const options = choices.map((index) => new Option(columns[index]?.name ?? "(none)", index));
    getElement(id).replaceChildren(...options);
    getElement(id).value = selected;
    getElement(id).onchange = () => drawChart(result);
  };
  fillSelect(
    "chart-value",
    indexes.filter((index) => isNumeric(columns[index])),
    value,
  );
  fillSelect("chart-axis", indexes, axis);
  fillSelect("chart-series", [NO_SERIES, ...indexes], series);
  drawChart(result);
}

/** Prefers the fewest series, and then the last numeric column as the value. */
function chooseColumns({ columns, rows }) {
  const indexes = [...columns.keys()];
  const countValues = (index) => new Set(rows.map((row) => row[index])).size;
  const values = indexes.filter((index) => isNumeric(columns[index])).reverse();
  const choices = values.flatMap((value) => {
    const others = indexes.filter((index) => index !== value);
    const axis = others.find((index) => isTime(columns[index])) ?? others[0];
    return [NO_SERIES, ...others.filter((index) => index !== axis)]
      .map((series) => ({ value, axis, series }))
      .filter(() => axis !== undefined && (value === values[0] || isTime(columns[axis])));
  });
  return choices
    .filter(({ axis, series }) => hasUniquePoints(rows, axis, series))
    .toSorted((left, right) => countValues(left.series) - countValues(right.series))[0];
}

function isTime(column) {
  return /^(date|timestamp)/.test(column.type) && !column.type.endsWith("]");
}

function hasUniquePoints(rows, axis, series) {
  return new Set(rows.map((row) => JSON.stringify([row[axis], row[series]]))).size === rows.length;
}

function drawChart({ columns, rows, truncated }) {
  const [value, axis, series] = ["value", "axis", "series"].map((name) =>
    Number(getElement(`chart-${name}`).value),
  );
  const notes = truncated ? [`Only the first ${formatNumber(rows.length)} rows are charted.`] : [];
  const points = rows.map((row) => ({
    label: String(row[axis] ?? "NULL"),
    seriesName: series === NO_SERIES ? columns[value].name : String(row[series] ?? "NULL"),
    x: isTime(columns[axis]) ? parseSeconds(row[axis]) : Number(row[axis] ?? Number.NaN),
    y: Number(row[value] ?? Number.NaN),
  }));
  const isOrdered = points.every(({ x }, index) => !(x < points[index - 1]?.x));
  const isLine =
    isTime(columns[axis]) ||
    (isNumeric(columns[axis]) &&
      (series !== NO_SERIES || (isOrdered && rows.length > MAX_BAR_COUNT)));
  const drawn = points.filter(({ x, y }) => Number.isFinite(y) && (!isLine || Number.isFinite(x)));
  if (drawn.length < points.length) {
    notes.push(`Rows without a finite value: ${formatNumber(points.length - drawn.length)}.`);
  }
  plot?.destroy();
  plot = null;
  getElement("plot").replaceChildren();
  if (!hasUniquePoints(rows, axis, series)) {
    notes.push("Several rows fall on one point. Choose other columns, or aggregate them in SQL.");
  } else if (isLine) {
    const lines = [...Map.groupBy(drawn, (point) => point.seriesName)];
    if (lines.length > SERIES_COLORS.length) {
      notes.push(`The first ${SERIES_COLORS.length} of ${lines.length} series.`);
    }
    drawLines(columns[axis], lines.slice(0, SERIES_COLORS.length));
  } else {
    if (drawn.length > MAX_BAR_COUNT) {
      notes.push(`The first ${MAX_BAR_COUNT} of ${formatNumber(drawn.length)} rows.`);
    }
    const bars = drawn.slice(0, MAX_BAR_COUNT).map(({ label, seriesName, y }) => ({
      label: series === NO_SERIES ? label : `${label} · ${seriesName}`,
      value: y,
      text: formatNumber(y),
    }));
    getElement("plot").append(createBars(bars));
  }
  getElement("chart-note").textContent = notes.join(" ");
}

/** Reads PostgreSQL's text form. A value without an offset is drawn as if it were in UTC. */
function parseSeconds(text) {
  const [, day, time = "00:00:00", hours = "+00", minutes = ":00"] =
    /^(\d{4}-\d\d-\d\d)(?: ([\d:.]+)(?:([+-]\d\d)(:\d\d)?)?)?$/.exec(text) ?? [];
  return Date.parse(`${day}T${time}${hours}${minutes}`) / 1000;
}

/** `lines` holds pairs of a series name and its points. */
function drawLines(axisColumn, lines) {
  if (lines.length === 0) {
    return;
  }
  const step = findStep(
    lines.flatMap(([, points]) => points),
    isTime(axisColumn),
  );
  const tables = lines.map(([, points]) => {
    // A null ends the line at a bucket without rows.
    const sorted = points
      .toSorted((left, right) => left.x - right.x)
      .flatMap((point, index, all) =>
        all[index + 1]?.x - point.x > 1.5 * step ? [point, { x: point.x + step, y: null }] : point,
      );
    return [sorted.map(({ x }) => x), sorted.map(({ y }) => y)];
  });
  const style = {
    stroke: getComputedStyle(getElement("chart-note")).color,
    grid: { stroke: "#8883" },
  };
  const formatTime = (_plot, seconds) =>
    seconds === null ? "–" : new Date(seconds * 1000).toISOString().slice(0, 19).replace("T", " ");
  const zoneSuffix = axisColumn.type.endsWith("with time zone") ? " (UTC)" : "";
  const options = {
    width: getElement("plot").clientWidth,
    height: PLOT_HEIGHT,
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    scales: { x: { time: isTime(axisColumn) } },
    axes: [
      { ...style, ...(isTime(axisColumn) && { values: formatTimeTicks, space: 80 }) },
      {
        ...style,
        values: (_plot, ticks) => ticks.map(formatExactly),
        size: (_plot, labels) =>
          24 + AXIS_CHARACTER_WIDTH * Math.max(1, ...(labels ?? []).map((label) => label.length)),
      },
    ],
    series: [
      { label: axisColumn.name + zoneSuffix, ...(isTime(axisColumn) && { value: formatTime }) },
      ...lines.map(([label], index) => ({
        label,
        stroke: SERIES_COLORS[index],
        width: 2,
        ...(tables[index][1].includes(null) && { points: { show: true } }),
        value: (_plot, y) => (Number.isFinite(y) ? formatExactly(y) : "–"),
      })),
    ],
  };
  const nullModes = tables.map((table) => table.map(() => NULL_EXPAND));
  plot = new uPlot(options, uPlot.join(tables, nullModes), getElement("plot"));
}

/** Returns the distance between buckets, or infinity for irregular values. */
function findStep(points, isTimeAxis) {
  const times = [...new Set(points.map(({ x }) => x))].sort((left, right) => left - right);
  const steps = times
    .slice(1)
    .map((time, index) => time - times[index])
    .sort((left, right) => left - right);
  const [shortest] = steps;
  // Months vary by a ninth, and days by an hour.
  const tolerance = isTimeAxis && shortest >= SECONDS_PER_SHORTEST_DAY ? 1 / 9 : 1e-6;
  const isMultiple = (step) =>
    Math.abs(step - shortest * Math.round(step / shortest)) <= tolerance * step;
  const isRegular = steps[(steps.length - 1) >> 1] < 1.2 * shortest || steps.every(isMultiple);
  return isRegular && steps.length > 0 ? shortest : Infinity;
}

/** Shows the date only where it changes, and the time only if ticks are under a day apart. */
function formatTimeTicks(_plot, ticks, _axisIndex, _space, intervalSeconds) {
  const texts = ticks.map((seconds) => new Date(seconds * 1000).toISOString());
  return texts.map((text, index) => {
    const day = text.slice(0, 10);
    const time = text.slice(11, intervalSeconds < 60 ? 19 : 16);
    const isSameDay = texts[index - 1]?.startsWith(day);
    return intervalSeconds >= 86_400 ? day : isSameDay ? time : `${time}\n${day}`;
  });
}

function formatExactly(number) {
  return number.toLocaleString("en-US", { maximumSignificantDigits: 15 });
}

new ResizeObserver(([{ contentRect }]) => {
  if (contentRect.width > 0) {
    plot?.setSize({ width: contentRect.width, height: PLOT_HEIGHT });
  }
}).observe(getElement("plot"));
