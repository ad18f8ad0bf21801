import { queryObjects } from "./api.js";
import { insertText } from "./editor.js";
import { createButton, createElement, getElement } from "./elements.js";

const SCHEMA_TIMEOUT_MILLISECONDS = 60_000;

/** Each table's columns, by its name as it is written in SQL. */
let columnsByTable = new Map();

export async function loadSchema() {
  const sql = `
    SELECT CASE table_schema WHEN 'public' THEN '' ELSE quote_ident(table_schema) || '.' END
             || quote_ident(table_name) AS table_name,
           quote_ident(column_name) AS name, data_type AS type
    FROM information_schema.columns
    WHERE table_schema NOT IN ('pg_catalog', 'information_schema')
    ORDER BY table_schema <> 'public', 1, ordinal_position`;
  const columns = await queryObjects(sql, SCHEMA_TIMEOUT_MILLISECONDS);
  columnsByTable = Map.groupBy(columns, (column) => column.table_name);
  showSchema();
}

export function getFirstTableName() {
  return columnsByTable.keys().next().value;
}

/** Lists the tables that match the filter, and the matching columns of the others. */
export function showSchema() {
  const filter = getElement("schema-filter").value.toLowerCase();
  const matches = (name) => name.toLowerCase().includes(filter);
  const entries = [...columnsByTable].flatMap(([tableName, columns], index) => {
    const shown = matches(tableName) ? columns : columns.filter(({ name }) => matches(name));
    const entry = createElement("details", "", createElement("summary", "", tableName));
    entry.addEventListener("toggle", () => entry.append(...shown.map(createColumnEntry)), {
      once: true,
    });
    entry.open = filter !== "" || index === 0;
    return shown.length > 0 ? [entry] : [];
  });
  getElement("schema").replaceChildren(...entries);
}

function createColumnEntry({ name, type }) {
  const button = createButton("link", name, () => insertText(name));
  return createElement("div", "column", button, createElement("span", "note", type));
}

/** Offers every table, and the columns of those that `sql` names; of all, if it names none. */
export function listCompletions(sql) {
  const tables = [...columnsByTable.keys()];
  const namedTables = tables.filter((name) => sql.toLowerCase().includes(name.toLowerCase()));
  const columns = (namedTables.length > 0 ? namedTables : tables).flatMap((name) =>
    columnsByTable.get(name),
  );
  return [
    ...columns.map(({ name, type }) => ({ value: name, meta: type, score: 2 })),
    ...tables.map((name) => ({ value: name, meta: "table", score: 1 })),
  ];
}
