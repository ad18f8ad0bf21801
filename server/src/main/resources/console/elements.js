export function getElement(id) {
  return document.getElementById(id);
}

/** String children become text nodes, so values are never parsed as HTML. */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function isNumeric(column) {
  return /^(smallint|integer|bigint|real|double precision|numeric(\(.*\))?)$/.test(column.type);
}

export function createTable({ columns, rows }) {
  const createCell = (tag, value, index) => {
    const cell = createElement(
      tag,
      isNumeric(columns[index]) ? "number" : "",
      String(value ?? "NULL"),
    );
    cell.classList.toggle("null", value === null);
    return cell;
  };
  const createRow = (tag, values) =>
    createElement("tr", "", ...values.map((value, index) => createCell(tag, value, index)));
  const names = columns.map((column) => column.name);
  return createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", names)),
    createElement("tbody", "", ...rows.map((row) => createRow("td", row))),
  );
}

export function formatNumber(value) {
  const digits =
    Math.abs(value) < 1 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 1 };
  return Number(value).toLocaleString("en-US", digits);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${formatNumber(byteCount / 1000 ** exponent)} ${units[exponent]}`;
}
