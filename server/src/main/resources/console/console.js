import { queryObjects, setCredentials } from "./api.js";
import { refreshCluster } from "./cluster.js";
import { getElement } from "./elements.js";
import { submitQuery } from "./query.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;

async function logIn() {
  setCredentials(getElement("user").value, getElement("password").value);
  try {
    const [table] = await queryObjects(
      "SELECT quote_ident(table_name) AS name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1 LIMIT 1",
    );
    getElement("sql").value = `SELECT * FROM ${table?.name ?? "system.nodes"} LIMIT 100`;
  } catch (error) {
    getElement("login-error").textContent = error.message;
    return;
  }
  getElement("login").remove();
  getElement("navigation").hidden = false;
  window.addEventListener("hashchange", showPage);
  showPage();
  pollCluster();
}

function showPage() {
  const currentPage = location.hash === "#cluster" ? "cluster" : "query";
  for (const page of ["query", "cluster"]) {
    getElement(`${page}-page`).hidden = page !== currentPage;
    getElement(`${page}-link`).ariaCurrent = page === currentPage ? "page" : null;
  }
  if (currentPage === "cluster") {
    refreshCluster();
  }
}

async function pollCluster() {
  if (!getElement("cluster-page").hidden && !document.hidden) {
    await refreshCluster();
  }
  setTimeout(pollCluster, REFRESH_INTERVAL_MILLISECONDS);
}

function handleSubmit(formId, action) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

handleSubmit("login", logIn);
handleSubmit("query-form", submitQuery);
getElement("log-out").addEventListener("click", () => location.reload());
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    getElement("query-form").requestSubmit();
  }
});
