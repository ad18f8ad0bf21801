// Statements are kept in sessionStorage only, which a logout erases and which ends with the tab.
import { getSession } from "./api.js";

/** Stores `value` for this login, unless it may hold a password; `key` is then removed. */
export function storeText(key, value) {
  if (getSession() && !mayHoldPassword(value)) {
    sessionStorage.setItem(key, value);
  } else {
    sessionStorage.removeItem(key);
  }
}

export function mayHoldPassword(sql) {
  return /\bpassword\b|\b(create|alter)\s+(user|role)\b/i.test(sql);
}

/** Earlier releases left each user's history in localStorage. */
export function eraseStoredHistories() {
  for (const key of Object.keys(localStorage)) {
    if (key.startsWith("skipline.history.")) {
      localStorage.removeItem(key);
    }
  }
}
