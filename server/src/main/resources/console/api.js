// The tab keeps a token that expires, never the password.
const SESSION_KEY = "skipline.session";
const MONITOR_TIMEOUT_MILLISECONDS = 4000;

/** Precedes an error that arose after the response had begun. No value contains it. */
const ERROR_SEPARATOR = "\0";

/** Exceeds the length of any error. */
const MAX_ERROR_BYTES = 1 << 20;

export class QueryError extends Error {
  /** `position` counts the statement's code points from 1, and may be undefined. */
  constructor({ message, sqlstate, position }) {
    super(`${message} (SQLSTATE ${sqlstate})`);
    this.position = position;
  }
}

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

/** Leaving the page closes its connections, which stops their statements. */
export function logOut() {
  sessionStorage.clear();
  location.reload();
}

async function postRequest(path, authorization, body, signal) {
  const response = await fetch(path, {
    method: "POST",
    credentials: "omit",
    headers: { Authorization: authorization, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal,
  });
  if (response.status === 401 && getSession()) {
    sessionStorage.removeItem(SESSION_KEY);
    location.reload();
  }
  if (!response.ok) {
    throw new QueryError((await response.json()).error);
  }
  return response;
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
export function runMonitorQuery(sql) {
  return runQuery(sql, {
    settings: { "skipline.log_system_queries": false },
    signal: AbortSignal.timeout(MONITOR_TIMEOUT_MILLISECONDS),
  });
}

/** Returns each row as an object keyed by column name. */
export async function queryObjects(sql) {
  const { columns, rows } = await runMonitorQuery(sql);
  return rows.map((row) =>
    Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])),
  );
}
