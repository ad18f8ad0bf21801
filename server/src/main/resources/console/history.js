import { getSession } from "./api.js";
import { replaceText } from "./editor.js";
import { createButton, getElement } from "./elements.js";

const MAX_ENTRY_COUNT = 100;

/** With the limit on entries, this keeps the history within the browser's storage quota. */
const MAX_SQL_LENGTH = 20_000;

function getKey() {
  return `skipline.history.${getSession().user}`;
}

function readHistory() {
  return JSON.parse(localStorage.getItem(getKey())) ?? [];
}

/** A statement that may hold a password is not stored. */
export function addToHistory(sql) {
  if (sql.length <= MAX_SQL_LENGTH && !/\bpassword\b/i.test(sql)) {
    const entries = [...new Set([sql, ...readHistory()])].slice(0, MAX_ENTRY_COUNT);
    localStorage.setItem(getKey(), JSON.stringify(entries));
    showHistory();
  }
}

export function clearHistory() {
  localStorage.removeItem(getKey());
  showHistory();
}

export function showHistory() {
  const buttons = readHistory().map((sql) =>
    Object.assign(
      createButton("link", sql, () => replaceText(sql)),
      { title: sql },
    ),
  );
  getElement("history").replaceChildren(...buttons);
}
