import { queryObjects, runMonitorQuery } from "./api.js";
import { createElement, createTable, formatBytes, formatCount, getElement } from "./elements.js";

const NORMAL_STATES = new Set(["up", "leader", "follower"]);
const MAX_DETAILED_NODE_COUNT = 36;
const MAX_NAMED_NODE_COUNT = 10;
const FORBIDDEN = 403;

/** A hot spot is this busy, and this many times the mean of the other nodes of its role. */
const HOT_UTILIZATION = 0.4;
const HOT_RATIO = 1.5;

export async function refreshCluster() {
  const [nodes, [replication], loads] = await Promise.all([
    queryObjects("SELECT * FROM system.nodes ORDER BY storage_node_id, address"),
    queryObjects("SELECT * FROM system.replication"),
    fetchRecentLoads(),
  ]);
  showHealth(nodes, replication);
  showHeatMap(nodes);
  getElement("loads").replaceChildren(loads);
}

/** Returns a table, or the reason why this user may not see it. */
async function fetchRecentLoads() {
  try {
    return createTable(
      await runMonitorQuery("SELECT * FROM system.loads ORDER BY load_version DESC LIMIT 24"),
    );
  } catch (error) {
    if (error.status === FORBIDDEN) {
      return error.message;
    }
    throw error;
  }
}

export function showUnknownHealth() {
  setHealth("error", "Unknown.");
}

function setHealth(className, textContent) {
  Object.assign(getElement("health"), { className, textContent });
}

function showHealth(nodes, replication) {
  const abnormalNodes = nodes.filter((node) => !NORMAL_STATES.has(node.state));
  const describeCount = (count, noun, suffix) =>
    Number(count) > 0 ? [`${formatCount(count, noun)} ${suffix}`] : [];
  const problems = [
    ...describeCount(replication.unavailable_file_count, "file", "unavailable"),
    ...abnormalNodes
      .slice(0, MAX_NAMED_NODE_COUNT)
      .map((node) => `${getName(node)} is ${node.state}`),
    ...describeCount(abnormalNodes.length - MAX_NAMED_NODE_COUNT, "more node", "not up"),
    ...describeCount(replication.under_replicated_file_count, "file", "under-replicated"),
  ];
  const repairs = describeCount(replication.running_copy_count, "file", "being repaired or moved");
  const isUnknown = replication.unavailable_file_count === null;
  const checks = isUnknown ? ["the catalog leader is checking the files"] : [];
  const details = [...problems, ...checks, ...repairs].join("; ");
  if (Number(replication.unavailable_file_count) > 0) {
    setHealth("error", `Failing: ${details}.`);
  } else if (problems.length > 0) {
    setHealth("warning", `Degraded: ${details}.`);
  } else if (isUnknown) {
    setHealth("warning", `Unknown: ${details}.`);
  } else {
    const files = `${formatCount(replication.file_count, "file")}, all fully replicated`;
    setHealth("healthy", `Healthy: ${[files, ...repairs].join("; ")}.`);
  }
}

function getName(node) {
  return `${node.role} node ${node.address}`;
}

/** Takes the rows of system.nodes. */
export function showHeatMap(nodes) {
  const sections = ["storage", "broker", "catalog"].flatMap((role) => {
    const members = nodes.filter((node) => node.role === role);
    const upNodes = members.filter(isUp);
    // The catalog leader always does most of its role's work.
    const hotNodes = role === "catalog" ? [] : findHotNodes(upNodes);
    const hotSpots =
      hotNodes.length > 0
        ? `; hot: ${hotNodes.slice(0, MAX_NAMED_NODE_COUNT).map(getName).join(", ")}`
        : "";
    const summary = `${upNodes.length} of ${formatCount(members.length, `${role} node`)} up`;
    const tiles = members.map((node) => createNodeTile(node, hotNodes.includes(node)));
    const className = members.length > MAX_DETAILED_NODE_COUNT ? "nodes compact" : "nodes";
    return [
      createElement("p", "note", summary + hotSpots),
      createElement("div", className, ...tiles),
    ];
  });
  getElement("heat-map").replaceChildren(...sections);
}

function findHotNodes(nodes) {
  const total = nodes.reduce((sum, node) => sum + Number(node.cpu_utilization), 0);
  return nodes.filter((node) => {
    const load = Number(node.cpu_utilization);
    return load >= HOT_UTILIZATION && load >= (HOT_RATIO * (total - load)) / (nodes.length - 1);
  });
}

function isUp(node) {
  return node.state !== "down";
}

function createNodeTile(node, isHot) {
  const load = `${Math.min(100, Math.round(100 * node.cpu_utilization))}%`;
  const loadLabel = node.cpu_utilization === null ? "unknown" : load;
  const storedBytes = node.stored_bytes === null ? "" : ` · ${formatBytes(node.stored_bytes)}`;
  const details = `${node.zone} · ${node.state}${storedBytes}`;
  const tile = createElement(
    "div",
    `node${isUp(node) ? "" : " down"}${isHot ? " hot" : ""}`,
    createElement("small", "", node.storage_node_id === null ? "" : `#${node.storage_node_id}`),
    createElement("span", "", node.address),
    createElement("strong", "", isUp(node) ? loadLabel : "down"),
    createElement("span", "", details),
  );
  tile.title = `${node.address} · ${details}`;
  tile.style.setProperty("--load", isUp(node) ? load : "0%");
  return tile;
}
