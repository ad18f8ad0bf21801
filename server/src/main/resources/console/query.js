import { fetchResult, QueryError, runQuery } from "./api.js";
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
const SCHEMA_RETRY_MILLISECONDS = 3000;

/** Tells spreadsheets that a file is in UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

/** Matches a statement that begins like a query, after parentheses and plain comments. */
const QUERY_START =
  /^(?:[\s(]|--[^\r\n]*[\r\n]|\/\*(?:(?!\/\*|\*\/).)*\*\/)*(?:select|with|table|values|(?<report>show|explain))\b/is;

const UNKNOWN_OUTCOME =
  "The statement may have committed. Check its effect before you run it again.";

/** Aborts the running request; null if there is none. */
let abortController = null;

/** The shown result, the request that produced it, and the first row of the shown page. */
let shown;

let schemaRetryTimer;

export async function startQueryPage() {
  startEditor(listCompletions);
  showHistory();
  handleSubmit("query-form", submitQuery);
  ignoreRepeatedSubmissions();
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

/** A short statement ends before the second click of a double click, or the repeat of a key. */
function ignoreRepeatedSubmissions() {
  handleClick("run", (event) => {
    if (event.detail > 1) {
      event.preventDefault();
    }
  });
  const ignoreRepeat = (event) => {
    const submits = event.ctrlKey || event.metaKey || !getElement("sql").contains(event.target);
    if (event.repeat && event.key === "Enter" && submits) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  getElement("query-form").addEventListener("keydown", ignoreRepeat, { capture: true });
}

function isReadOnly(sql) {
  return QUERY_START.test(sql) && !/\b(into|insert|delete)\b/i.test(sql);
}

/** After a failure, keeps the last list and tries again. */
async function refreshSchema() {
  clearTimeout(schemaRetryTimer);
  try {
    await loadSchema();
    getElement("schema-error").textContent = "";
  } catch (error) {
    getElement("schema-error").textContent = describeError(error);
    schemaRetryTimer = setTimeout(refreshSchema, SCHEMA_RETRY_MILLISECONDS);
  }
}

/** Runs one request at a time. `action` takes an abort signal and returns the summary. */
async function runRequest(sql, progressText, action) {
  if (abortController) {
    return;
  }
  setAbortController(new AbortController());
  getElement("query-error").textContent = "";
  getElement("summary").textContent = progressText;
  try {
    getElement("summary").textContent = await action(abortController.signal);
  } catch (error) {
    const isAborted = abortController.signal.aborted;
    // Only the broker's own error shows that a change did not commit.
    const mayHaveCommitted = !(error instanceof QueryError || isReadOnly(sql));
    const messages = [!isAborted && describeError(error), mayHaveCommitted && UNKNOWN_OUTCOME];
    getElement("summary").textContent = isAborted && !mayHaveCommitted ? "Stopped" : "";
    getElement("query-error").textContent = messages.filter(Boolean).join(". ");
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
  const statement = getStatement();
  return runRequest(statement.sql, "Running…", async (signal) => {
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
    // Only a query has a CSV form.
    getElement("download").hidden = Boolean(QUERY_START.exec(shown.sql)?.groups.report);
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
  return runRequest(shown.sql, "Downloading…", async (signal) => {
    const csv = await fetchResult(shown.sql, { settings: shown.settings, format: "csv", signal });
    const url = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, csv], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href: url, download: "result.csv" }).click();
    URL.revokeObjectURL(url);
    return summary;
  });
}
