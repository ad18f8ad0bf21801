import { runMonitorQuery } from "./api.js";
import { createElement, createTable, getElement } from "./elements.js";

const SECTIONS = [
  ["Learned rollups", "SELECT * FROM system.learned_rollups ORDER BY query_count DESC"],
  ["Learned indexes", "SELECT * FROM system.learned_indexes ORDER BY query_count DESC"],
  ["Query templates", "SELECT * FROM system.query_templates ORDER BY query_count DESC LIMIT 50"],
  ["Settings", "SELECT * FROM system.learning_settings"],
];

export async function refreshLearning() {
  const results = await Promise.all(SECTIONS.map(([, sql]) => runMonitorQuery(sql)));
  const page = getElement("learning-page");
  if (page.children.length === 0) {
    for (const [title] of SECTIONS) {
      const heading = createElement("h2", "", title);
      page.append(createElement("section", "card", heading, createElement("div", "scroll")));
    }
  }
  results.forEach((result, index) => {
    page.children[index].lastChild.replaceChildren(
      result.rows.length > 0 ? createTable(result) : "None, or visible only to administrators",
    );
  });
}
