// The tab keeps a token that expires, never the password.
const SESSION_KEY = "skipline.session";
const ENDED_SESSION_KEY = "skipline.endedSession";
export const DRAFT_KEY = "skipline.draft";
const MONITOR_TIMEOUT_MILLISECONDS = 4000;
const LOG_OUT_TIMEOUT_MILLISECONDS = 10_000;
const UNAUTHORIZED = 401;

/** Precedes an error that arose after the response had begun. No value contains it. */
const ERROR_SEPARATOR = "\0";

/** Exceeds the length of any error. */
const MAX_ERROR_BYTES = 1 << 20;

export class QueryError extends Error {
  /** `position` counts the statement's code points from 1, and may be undefined. */
  constructor({ message, sqlstate, position }, status) {
    super(`${message} (SQLSTATE ${sqlstate})`);
    this.position = position;
    this.status = status;
  }
}

/** A duplicated tab has a copy of the session, which must end with the original. */
const logOutChannel = new BroadcastChannel("skipline.logOut");
logOutChannel.addEventListener("message", ({ data: token }) => {
  if (token === getSession()?.token) {
    eraseSession();
  }
});

/** Returns {user, token}, or null before a login. */
export function getSession() {
  return JSON.parse(sessionStorage.getItem(SESSION_KEY));
}

export async function logIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  const response = await postRequest("v1/token", `Basic ${btoa(String.fromCharCode(...bytes))}`);
  const { token } = await response.json();
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ user, token }));
}

/** Revokes the token, and erases the tab's data even if that fails. */
export async function logOut() {
  const { token } = getSession();
  sessionStorage.clear();
  document.body.hidden = true;
  logOutChannel.postMessage(token);
  let warning = "";
  try {
    const signal = AbortSignal.timeout(LOG_OUT_TIMEOUT_MILLISECONDS);
    await postRequest("v1/logout", `Bearer ${token}`, undefined, signal);
  } catch (error) {
    if (error.status !== UNAUTHORIZED) {
      warning = `This tab is logged out, but its token stays valid until it expires or the password changes: ${error.message}`;
    }
  }
  eraseSession({ warning });
}

/** Returns the {warning, user, draft} of the login whose end led to this page. Each is optional. */
export function getEndedSession() {
  return JSON.parse(sessionStorage.getItem(ENDED_SESSION_KEY)) ?? {};
}

/**
 * Erases the token, draft and history, and loads a new page. That closes the connections, which
 * stops their statements. Unlike a reload, it restores no form field.
 */
function eraseSession(endedSession = {}) {
  sessionStorage.clear();
  sessionStorage.setItem(ENDED_SESSION_KEY, JSON.stringify(endedSession));
  location.replace(location.pathname);
}

async function postRequest(path, authorization, body, signal) {
  const response = await fetch(path, {
    method: "POST",
    credentials: "omit",
    headers: { Authorization: authorization, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal,
    keepalive: body === undefined,
  });
  if (response.status === UNAUTHORIZED && getSession()) {
    const { user } = getSession();
    const draft = sessionStorage.getItem(DRAFT_KEY);
    const advice = draft ? ` Log in as ${user} to get the editor's text back.` : "";
    eraseSession({ warning: `Your login has ended.${advice}`, user, draft });
  }
  if (!response.ok) {
    throw await readError(response);
  }
  return response;
}

/** A proxy's error page is no `QueryError`, since the broker may have run the statement. */
async function readError(response) {
  const body = await response.json().catch(() => null);
  return body?.error?.sqlstate
    ? new QueryError(body.error, response.status)
    : new Error(`The request to the broker failed with HTTP status ${response.status}`);
}

/** Returns the whole response body as a Blob. Aborting `signal` stops the statement. */
export async function fetchResult(sql, { signal, ...options }) {
  const request = { sql, error_trailer: true, ...options };
  const response = await postRequest("v1/query", `Bearer ${getSession().token}`, request, signal);
  const body = await response.blob();
  const [, error] = (await body.slice(-MAX_ERROR_BYTES).text()).split(ERROR_SEPARATOR);
  if (error) {
    throw new QueryError(JSON.parse(error).error);
  }
  return body;
}

/** Keeps the digits of numbers in rows, which a double would round beyond 2^53. */
function keepNumberText(_key, value, context) {
  return typeof value === "number" && Array.isArray(this) ? context.source : value;
}

export async function runQuery(sql, options = {}) {
  return JSON.parse(await (await fetchResult(sql, options)).text(), keepNumberText);
}

/** Reads system tables with a timeout, and without an entry in the statement history. */
export function runMonitorQuery(sql, timeoutMilliseconds = MONITOR_TIMEOUT_MILLISECONDS) {
  return runQuery(sql, {
    settings: { "skipline.log_system_queries": false },
    signal: AbortSignal.timeout(timeoutMilliseconds),
  });
}

/** Returns each row as an object keyed by column name. */
export async function queryObjects(sql, timeoutMilliseconds) {
  const { columns, rows } = await runMonitorQuery(sql, timeoutMilliseconds);
  return rows.map((row) =>
    Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])),
  );
}
