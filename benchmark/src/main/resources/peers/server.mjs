// Embeds ClickHouse or DuckDB for `skipline bench compare`.
// Usage: node server.mjs clickhouse|duckdb DATA_DIRECTORY SESSION_COUNT
//
// Each input line is {"id", "sql", "useCache"}. Each output line is the ID, a space, and either a
// JSON array of rows or a JSON string with an error. At most SESSION_COUNT requests are in flight.
// Each query runs on one thread, which gives the lowest CPU time per query.
import { totalmem } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

const [engineName, dataDirectory, sessionCount] = process.argv.slice(2);

async function openClickHouse() {
  const { Session } = await import("chdb");
  return () => {
    const session = new Session(dataDirectory);
    session.query(
      "SET max_threads = 1, checksum_on_read = 0, output_format_parallel_formatting = 0, output_format_json_quote_decimals = 1",
    );
    return async (sql) => {
      const result = await session.queryAsync(sql, {
        format: "JSONCompactEachRow",
      });
      return `[${result.text().trimEnd().replaceAll("\n", ",")}]`;
    };
  };
}

async function openDuckDb() {
  const { DuckDBInstance } = await import("@duckdb/node-api");
  // That optimizer rule makes sorted searches five times as slow; see journal/peer-comparison.md.
  const instance = await DuckDBInstance.create(
    join(dataDirectory, "records.duckdb"),
    {
      threads: "1",
      disabled_optimizers: "partitioned_execution",
      // The default of 80% would evict the other engines' data from the page cache.
      memory_limit: `${Math.floor(totalmem() / 4)}B`,
    },
  );
  return async () => {
    const connection = await instance.connect();
    return async (sql) =>
      JSON.stringify((await connection.runAndReadAll(sql)).getRowsJson());
  };
}

const openSession = await (engineName === "clickhouse"
  ? openClickHouse()
  : openDuckDb());
const idleSessions = await Promise.all(
  Array.from({ length: Number(sessionCount) }, openSession),
);
// An unbounded exact result cache, cheaper than ClickHouse's own; DuckDB has none.
const cachedReplies = new Map();

async function executeRequest({ sql, useCache }) {
  if (useCache && cachedReplies.has(sql)) {
    return cachedReplies.get(sql);
  }
  const executeSql = idleSessions.pop();
  try {
    const reply = await executeSql(sql);
    if (useCache) {
      cachedReplies.set(sql, reply);
    }
    return reply;
  } catch (error) {
    return JSON.stringify(String(error));
  } finally {
    idleSessions.push(executeSql);
  }
}

createInterface({ input: process.stdin }).on("line", async (line) => {
  const request = JSON.parse(line);
  process.stdout.write(`${request.id} ${await executeRequest(request)}\n`);
});
