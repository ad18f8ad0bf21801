// The credentials stay in memory; the browser never stores or resends them by itself.
let authorization = "";

export function setCredentials(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

/** Keeps the digits of numbers in rows, which a double would round beyond 2^53. */
function keepNumberText(_key, value, context) {
  return typeof value === "number" && Array.isArray(this) ? context.source : value;
}

/** Returns the response of the query API, or throws an Error with its message. */
export async function runQuery(sql, options = {}) {
  const response = await fetch("v1/query", {
    method: "POST",
    credentials: "omit",
    headers: { Authorization: authorization, "Content-Type": "application/json" },
    body: JSON.stringify({ sql, ...options }),
  });
  const result = JSON.parse(await response.text(), keepNumberText);
  if (!response.ok) {
    throw new Error(`${result.error.message} (SQLSTATE ${result.error.sqlstate})`);
  }
  return result;
}

/** Returns each row as an object keyed by column name. */
export async function queryObjects(sql) {
  const { columns, rows } = await runQuery(sql);
  return rows.map((row) =>
    Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])),
  );
}
