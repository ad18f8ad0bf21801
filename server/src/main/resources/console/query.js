import { fetchResult, runQuery } from "./api.js";
import { showChart } from "./chart.js";
import { clearErrorMarker, getStatement, markError, replaceText, startEditor } from "./editor.js";
import {
  createTable,
  formatCount,
  formatNumber,
  getElement,
  handleClick,
  handleSubmit,
} from "./elements.js";
import { addToHistory, clearHistory, showHistory } from "./history.js";
import { showPruning } from "./pruning.js";
import { getFirstTableName, listCompletions, loadSchema, showSchema } from "./schema.js";

const MAX_ROW_COUNT = 10_000;
const PAGE_ROW_COUNT = 100;

/** Tells spreadsheets that a file is in UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

/** Aborts the running request; null if there is none. */
let abortController = null;

/** The shown result, the request that produced it, and the first row of the shown page. */
let shown;

export async function startQueryPage() {
  startEditor(listCompletions);
  showHistory();
  handleSubmit("query-form", submitQuery);
  handleClick("stop", () => abortController?.abort());
  handleClick("download", downloadResult);
  handleClick("previous-page", () => showRows(shown.firstRow - PAGE_ROW_COUNT));
  handleClick("next-page", () => showRows(shown.firstRow + PAGE_ROW_COUNT));
  handleClick("clear-history", clearHistory);
  getElement("schema-filter").addEventListener("input", showSchema);
  await refreshSchema();
  if (getStatement().sql === "" && getFirstTableName()) {
    replaceText(`SELECT * FROM ${getFirstTableName()} LIMIT 100`);
  }
}

function refreshSchema() {
  return loadSchema().catch((error) => getElement("schema").replaceChildren(error.message));
}

/** Runs one request at a time. `action` takes an abort signal and returns the summary. */
async function runRequest(progressText, action) {
  if (abortController) {
    return;
  }
  setAbortController(new AbortController());
  getElement("query-error").textContent = "";
  getElement("summary").textContent = progressText;
  try {
    getElement("summary").textContent = await action(abortController.signal);
  } catch (error) {
    const isStopped = abortController.signal.aborted;
    getElement("summary").textContent = isStopped ? "Stopped" : "";
    getElement("query-error").textContent = isStopped ? "" : describeError(error);
  } finally {
    setAbortController(null);
  }
}

/** The browser reports every network failure as a TypeError. */
function describeError(error) {
  return error instanceof TypeError
    ? `The connection to the broker failed: ${error.message}`
    : error.message;
}

function setAbortController(controller) {
  abortController = controller;
  getElement("stop").disabled = controller === null;
  getElement("run").disabled = getElement("download").disabled = controller !== null;
}

function submitQuery() {
  return runRequest("Running…", async (signal) => {
    const statement = getStatement();
    const settings = {
      "skipline.pruning": getElement("pruning").checked,
      "skipline.cache": getElement("cache").checked,
    };
    clearErrorMarker();
    addToHistory(statement.sql);
    for (const id of ["pruning-card", "chart", "result"]) {
      getElement(id).hidden = true;
    }
    try {
      const result = await runQuery(statement.sql, { settings, max_rows: MAX_ROW_COUNT, signal });
      shown = { sql: statement.sql, settings, result };
      return showResult(result);
    } catch (error) {
      if (error.position) {
        markError(statement, error.position);
      }
      throw error;
    }
  });
}

function showResult(result) {
  if (result.rows) {
    showRows(0);
    showChart(result);
  } else {
    refreshSchema();
  }
  showPruning(result.statistics);
  const outcome =
    result.command ??
    `${result.truncated ? "Only the first " : ""}${formatCount(result.row_count, "row")}`;
  return `${outcome} · ${formatNumber(result.elapsed_ms)} ms · load version ${result.load_version}`;
}

function showRows(firstRow) {
  const { columns, rows, truncated } = shown.result;
  const endRow = Math.min(rows.length, firstRow + PAGE_ROW_COUNT);
  const range = `${formatNumber(Math.min(firstRow + 1, endRow))}–${formatNumber(endRow)}`;
  shown.firstRow = firstRow;
  getElement("page-range").textContent =
    `${range} of ${truncated ? "the first " : ""}${formatNumber(rows.length)}`;
  getElement("previous-page").disabled = firstRow === 0;
  getElement("next-page").disabled = endRow === rows.length;
  getElement("rows").replaceChildren(createTable({ columns, rows: rows.slice(firstRow, endRow) }));
  getElement("result").hidden = false;
  getElement("rows").scrollTop = 0;
}

function downloadResult() {
  const summary = getElement("summary").textContent;
  return runRequest("Downloading…", async (signal) => {
    const csv = await fetchResult(shown.sql, { settings: shown.settings, format: "csv", signal });
    const url = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, csv], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href: url, download: "result.csv" }).click();
    URL.revokeObjectURL(url);
    return summary;
  });
}
