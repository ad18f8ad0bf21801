import { createBars } from "./chart.js";
import { formatBytes, formatCount, formatNumber, getElement } from "./elements.js";

const PRUNING_STEPS = [
  ["In the table", "chunks_total"],
  ["After part synopses and LIMIT", "chunks_after_part_pruning"],
  ["After segment synopses", "chunks_after_segment_pruning"],
  ["After chunk synopses", "chunks_after_chunk_pruning"],
  ["Read, after membership filters and LIMIT", "chunks_read"],
];

/** Shows how many chunks and rows a statement read, if it read a table. */
export function showPruning(statistics) {
  getElement("pruning-card").hidden = statistics.chunks_total === 0;
  const bars = listSteps(statistics).map(([label, key]) => ({
    label,
    value: statistics[key],
    text: formatNumber(statistics[key]),
  }));
  getElement("pruning-steps").replaceChildren(createBars(bars));
  getElement("read-summary").textContent = [
    `Read ${formatCount(statistics.rows_read, "row")}; the table has ${formatNumber(statistics.rows_total)}`,
    formatBytes(statistics.bytes_read),
    formatCount(statistics.nodes_contacted, "node"),
    formatCount(statistics.cache_hits, "cache hit"),
  ].join(" · ");
}

/**
 * The total counts the base layout once, and the other figures every scan of every projection, so
 * they form a sequence only for a plain scan. A cache hit skips the steps without pruning.
 */
function listSteps(statistics) {
  if (statistics.cache_hits > 0) {
    return [PRUNING_STEPS[0], ["Read besides cached results", "chunks_read"]];
  }
  const counts = PRUNING_STEPS.map(([, key]) => statistics[key]);
  const { projections } = statistics;
  if (projections.length === 0 && counts.every((count, step) => !(count > counts[step - 1]))) {
    return PRUNING_STEPS;
  }
  const sources = projections.length > 0 ? `, with ${projections.join(" and ")}` : "";
  return [PRUNING_STEPS[0], [`Read by all scans${sources}`, "chunks_read"]];
}
