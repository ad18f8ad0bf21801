import { queryObjects, runQuery } from "./api.js";
import {
  createElement,
  createTable,
  formatBytes,
  formatCount,
  formatNumber,
  getElement,
} from "./elements.js";

export async function refreshCluster() {
  try {
    const [nodes, [replication], loads] = await Promise.all([
      queryObjects("SELECT * FROM system.nodes ORDER BY zone, address"),
      queryObjects("SELECT * FROM system.replication"),
      runQuery("SELECT * FROM system.loads ORDER BY load_version DESC LIMIT 24"),
    ]);
    showReplication(replication);
    showHeatMap(nodes);
    getElement("loads").replaceChildren(createTable(loads));
    getElement("cluster-error").textContent = "";
  } catch (error) {
    getElement("cluster-error").textContent = `These figures are out of date: ${error.message}`;
  }
}

function showReplication(replication) {
  const underReplicatedCount = Number(replication.under_replicated_file_count);
  const unavailableCount = Number(replication.unavailable_file_count);
  const files = formatCount(replication.file_count, "file");
  const isHealthy = underReplicatedCount + unavailableCount === 0;
  getElement("replication").className = isHealthy ? "healthy" : "error";
  getElement("replication").textContent = isHealthy
    ? `Healthy: ${files}, all fully replicated.`
    : `Degraded: of ${files}, ${formatNumber(underReplicatedCount)} under-replicated and ${formatNumber(unavailableCount)} unavailable.`;
}

function showHeatMap(nodes) {
  const sections = ["storage", "broker", "catalog"].flatMap((role) => {
    const members = nodes.filter((node) => node.role === role);
    return [
      createElement("p", "note", describeBalance(role, members)),
      createElement("div", "nodes", ...members.map(createNodeCell)),
    ];
  });
  getElement("heat-map").replaceChildren(...sections);
}

function describeBalance(role, nodes) {
  const loads = nodes.filter(isUp).map((node) => Number(node.cpu_utilization));
  const mean = loads.reduce((sum, load) => sum + load, 0) / loads.length;
  const ratio = (Math.max(...loads) / mean).toFixed(2);
  const balance = mean > 0 && loads.length > 1 ? `; the busiest is at ${ratio}× the mean` : "";
  return `${loads.length} of ${formatCount(nodes.length, `${role} node`)} up${balance}`;
}

function isUp(node) {
  return node.state !== "down";
}

function createNodeCell(node) {
  const load = `${Math.min(100, Math.round(100 * node.cpu_utilization))}%`;
  const storedBytes = node.stored_bytes === null ? "" : ` · ${formatBytes(node.stored_bytes)}`;
  const cell = createElement(
    "div",
    isUp(node) ? "node" : "node down",
    node.address,
    createElement("strong", "", isUp(node) ? load : "–"),
    `${node.zone} · ${node.state}${storedBytes}`,
  );
  cell.style.setProperty("--load", isUp(node) ? load : "0%");
  return cell;
}
