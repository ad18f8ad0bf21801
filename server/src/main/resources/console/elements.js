const MAX_UNWRAPPED_LENGTH = 60;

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

export function createButton(className, text, action) {
  const button = createElement("button", className, text);
  button.type = "button";
  button.addEventListener("click", action);
  return button;
}

export function handleClick(id, action) {
  getElement(id).addEventListener("click", action);
}

export function handleSubmit(formId, action) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

export function isNumeric(column) {
  return /^(smallint|integer|bigint|real|double precision|numeric(\(.*\))?)$/.test(column.type);
}

/** A value may be an element. */
export function createTable({ columns, rows }) {
  const createCell = (tag, value, index) => {
    const cell = createElement(
      tag,
      isNumeric(columns[index]) ? "number" : "",
      value instanceof Element ? value : String(value ?? "NULL"),
    );
    cell.classList.toggle("long", String(value).length > MAX_UNWRAPPED_LENGTH);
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
    Math.abs(value) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 };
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
