import { replaceText } from "./editor.js";
import { createButton, getElement } from "./elements.js";
import { mayHoldPassword } from "./storage.js";

const HISTORY_KEY = "skipline.history";
const MAX_ENTRY_COUNT = 100;

/** With the limit on entries, this keeps the history within the browser's storage quota. */
const MAX_SQL_LENGTH = 20_000;

function readHistory() {
  return JSON.parse(sessionStorage.getItem(HISTORY_KEY)) ?? [];
}

/** A statement that may hold a password is not stored. */
export function addToHistory(sql) {
  if (sql.length <= MAX_SQL_LENGTH && !mayHoldPassword(sql)) {
    const entries = [...new Set([sql, ...readHistory()])].slice(0, MAX_ENTRY_COUNT);
    sessionStorage.setItem(HISTORY_KEY, JSON.stringify(entries));
    showHistory();
  }
}

export function clearHistory() {
  sessionStorage.removeItem(HISTORY_KEY);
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
