import { runMonitorQuery, runQuery } from "./api.js";
import { createButton, createTable, getElement } from "./elements.js";

const COLUMNS =
  "query, duration_ms, storage_cpu_ms, user_name, start_time, rows_read, disk_bytes, nodes_contacted";

export async function refreshActivity() {
  const [running, costly] = await Promise.all([
    runMonitorQuery(`
      SELECT pid, ${COLUMNS} FROM system.queries
      WHERE state = 'running' AND (rows_total > 0 OR duration_ms > 1000)
      ORDER BY duration_ms DESC LIMIT 200`),
    runMonitorQuery(`
      SELECT sqlstate, ${COLUMNS} FROM system.queries
      WHERE state <> 'running' ORDER BY storage_cpu_ms DESC, duration_ms DESC LIMIT 50`),
  ]);
  const rows = running.rows.map((row) => [createCancelButton(row[0]), ...row]);
  const columns = [{ name: "", type: "text" }, ...running.columns];
  replaceContent("running", rows.length > 0 ? createTable({ columns, rows }) : "None");
  replaceContent("costly", createTable(costly));
}

/** Keeps a table while text in it is selected, and the focus on the button of the same statement. */
function replaceContent(id, content) {
  const container = getElement(id);
  const selection = getSelection();
  if (!selection.isCollapsed && container.contains(selection.anchorNode)) {
    return;
  }
  const focusedPid = document.activeElement.dataset.pid;
  container.replaceChildren(content);
  container.querySelector(`[data-pid="${focusedPid}"]`)?.focus();
}

function createCancelButton(pid) {
  const button = createButton("", "Cancel", async () => {
    try {
      await runQuery("SELECT pg_cancel_backend($1)", { parameters: [pid] });
      await refreshActivity();
    } catch (error) {
      getElement("page-error").textContent = error.message;
    }
  });
  button.dataset.pid = pid;
  return button;
}
