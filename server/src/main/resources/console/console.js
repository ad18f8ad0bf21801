import { refreshActivity } from "./activity.js";
import { DRAFT_KEY, getEndedSession, getSession, logIn, logOut } from "./api.js";
import { refreshCluster, showUnknownHealth } from "./cluster.js";
import { getElement, handleClick, handleSubmit } from "./elements.js";
import { startQueryPage } from "./query.js";
import { eraseStoredHistories } from "./storage.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;

/** The function that refreshes each page while it is visible. */
const PAGES = new Map([
  ["query", async () => {}],
  ["activity", refreshActivity],
  ["cluster", refreshCluster],
]);

/** Held only in this page's memory, until the next login. */
let endedSession = getEndedSession();

function getCurrentPage() {
  return PAGES.has(location.hash.slice(1)) ? location.hash.slice(1) : "query";
}

function startConsole() {
  getElement("login").remove();
  getElement("navigation").hidden = false;
  getElement("user-name").textContent = getSession().user;
  window.addEventListener("hashchange", showPage);
  showPage();
  startQueryPage();
  setTimeout(pollPage, REFRESH_INTERVAL_MILLISECONDS);
}

function showPage() {
  for (const page of PAGES.keys()) {
    getElement(`${page}-page`).hidden = page !== getCurrentPage();
    getElement(`${page}-link`).ariaCurrent = page === getCurrentPage() ? "page" : null;
  }
  refreshPage();
}

async function refreshPage() {
  const page = getCurrentPage();
  let message = "";
  try {
    await PAGES.get(page)();
  } catch (error) {
    const cause = error.name === "TimeoutError" ? "the broker does not answer" : error.message;
    message = `These figures are out of date: ${cause}`;
    showUnknownHealth();
  }
  getElement(`${page}-page`).classList.toggle("stale", message !== "");
  if (page === getCurrentPage()) {
    getElement("page-error").textContent = message;
  }
}

async function pollPage() {
  if (!document.hidden) {
    await refreshPage();
  }
  setTimeout(pollPage, REFRESH_INTERVAL_MILLISECONDS);
}

handleClick("log-out", logOut);
handleSubmit("login", async () => {
  try {
    await logIn(getElement("user").value, getElement("password").value);
    if (endedSession.draft && endedSession.user === getSession().user) {
      sessionStorage.setItem(DRAFT_KEY, endedSession.draft);
    }
    endedSession = {};
    startConsole();
  } catch (error) {
    getElement("login-error").textContent = error.message;
  }
});
// The browser's back button may restore a page from before a logout.
window.addEventListener("pageshow", (event) => event.persisted && location.reload());
eraseStoredHistories();
if (getSession()) {
  startConsole();
} else {
  getElement("login-error").textContent = endedSession.warning ?? "";
  sessionStorage.clear();
  getElement("login").hidden = false;
}
