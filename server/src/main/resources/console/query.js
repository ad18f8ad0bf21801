import { runQuery } from "./api.js";
import { createBars, createChart } from "./chart.js";
import { createTable, formatBytes, formatCount, formatNumber, getElement } from "./elements.js";

const MAX_ROW_COUNT = 2500;
const PRUNING_STEPS = [
  ["Table", "chunks_total"],
  ["Part synopses", "chunks_after_part_pruning"],
  ["Segment synopses", "chunks_after_segment_pruning"],
  ["Chunk synopses", "chunks_after_chunk_pruning"],
  ["Filters and cache", "chunks_read"],
];

export async function submitQuery() {
  const button = getElement("run");
  if (button.disabled) {
    return;
  }
  button.disabled = true;
  getElement("query-error").textContent = "";
  getElement("summary").textContent = "Running…";
  for (const id of ["pruning-card", "chart", "rows"]) {
    getElement(id).hidden = true;
  }
  try {
    const settings = {
      "skipline.pruning": getElement("pruning").checked,
      "skipline.cache": getElement("cache").checked,
    };
    showResult(await runQuery(getElement("sql").value, { settings, max_rows: MAX_ROW_COUNT }));
  } catch (error) {
    getElement("summary").textContent = "";
    getElement("query-error").textContent = error.message;
  } finally {
    button.disabled = false;
  }
}

function showResult(result) {
  const outcome =
    result.command ??
    `${result.truncated ? "Only the first " : ""}${formatCount(result.row_count, "row")}`;
  const milliseconds = formatNumber(result.elapsed_ms);
  getElement("summary").textContent =
    `${outcome} · ${milliseconds} ms · load version ${result.load_version}`;
  if (result.rows) {
    showSection("rows", [createTable(result)]);
    showSection("chart", createChart(result));
  }
  if (result.statistics.chunks_total > 0) {
    showPruning(result.statistics);
  }
}

function showSection(id, children) {
  getElement(id).replaceChildren(...children);
  getElement(id).hidden = children.length === 0;
}

function showPruning(statistics) {
  const counts = PRUNING_STEPS.map(([, key]) => statistics[key]);
  const steps = PRUNING_STEPS.map(([label], index) => {
    const skippedCount = index === 0 ? 0 : counts[index - 1] - counts[index];
    const prefix = skippedCount > 0 ? `skipped ${formatNumber(skippedCount)} → ` : "";
    return { label, value: counts[index], text: prefix + formatNumber(counts[index]) };
  });
  getElement("pruning-steps").replaceChildren(createBars(steps));
  const percentage = formatNumber((100 * statistics.rows_read) / statistics.rows_total);
  getElement("read-summary").textContent = [
    `Read ${formatNumber(statistics.rows_read)} of ${formatCount(statistics.rows_total, "row")} (${percentage}%)`,
    formatBytes(statistics.bytes_read),
    formatCount(statistics.nodes_contacted, "node"),
    formatCount(statistics.cache_hits, "cache hit"),
    ...statistics.projections.map((name) => `used ${name}`),
  ].join(" · ");
  getElement("pruning-card").hidden = false;
}
