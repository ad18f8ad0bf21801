import { DRAFT_KEY } from "./api.js";
import { getElement } from "./elements.js";
import { storeText } from "./storage.js";

let editor;
let errorMarker;

/** `listCompletions` takes the editor's text and returns items of the form {value, meta, score}. */
export function startEditor(listCompletions) {
  // The content security policy allows no inline styles, so the page links Ace's style sheet.
  ace.config.set("useStrictCSP", true);
  editor = ace.edit("sql", {
    mode: "ace/mode/sql",
    value: sessionStorage.getItem(DRAFT_KEY) ?? "",
    minLines: 7,
    maxLines: 28,
    wrap: true,
    tabSize: 2,
    showPrintMargin: false,
    displayIndentGuides: false,
    showFoldWidgets: false,
    highlightActiveLine: false,
    highlightGutterLine: false,
    // Otherwise Ace adds closing parentheses and quotes.
    behavioursEnabled: false,
    textInputAriaLabel: "SQL",
    enableKeyboardAccessibility: true,
    enableBasicAutocompletion: true,
    enableLiveAutocompletion: true,
    liveAutocompletionThreshold: 3,
  });
  editor.completers = [
    {
      getCompletions: (_editor, _session, _position, _prefix, callback) =>
        callback(null, listCompletions(editor.getValue())),
    },
    ace.require("ace/ext/language_tools").keyWordCompleter,
  ];
  // Only Tab accepts a completion. Returning false passes Enter on to the editor.
  const completer = ace.require("ace/autocomplete").Autocomplete.for(editor);
  completer.keyboardHandler.bindKey("Return|Shift-Return", () => {
    completer.detach();
    return false;
  });
  editor.commands.addCommand({
    name: "run",
    bindKey: { win: "Ctrl-Enter", mac: "Command-Enter" },
    exec: () => getElement("query-form").requestSubmit(),
  });
  editor.on("change", () => {
    clearErrorMarker();
    storeText(DRAFT_KEY, editor.getValue());
  });
}

/** Returns the selection, or else all text, with the index of its first character. */
export function getStatement() {
  const range = editor.getSelectionRange();
  return range.isEmpty()
    ? { sql: editor.getValue(), offset: 0 }
    : { sql: editor.getSelectedText(), offset: editor.session.doc.positionToIndex(range.start) };
}

/** The replaced text can be brought back with undo. */
export function replaceText(sql) {
  editor.setValue(sql, 1);
  editor.focus();
}

export function insertText(text) {
  editor.insert(text);
  editor.focus();
}

/** Highlights the token at a `QueryError`'s position in `statement`. */
export function markError(statement, position) {
  const index = [...statement.sql].slice(0, position - 1).join("").length;
  const [token] = statement.sql.slice(index).match(/^("[^"]*"|'[^']*'|[\p{L}\d_.]+|.|)/su);
  // An error at the end of the input marks the last character.
  const startIndex = statement.offset + (token ? index : statement.sql.trimEnd().length - 1);
  const [start, end] = [startIndex, startIndex + (token.length || 1)].map((bound) =>
    editor.session.doc.indexToPosition(bound),
  );
  errorMarker = editor.session.addMarker(ace.Range.fromPoints(start, end), "error-marker", "text");
  editor.scrollToLine(start.row, true);
}

export function clearErrorMarker() {
  editor.session.removeMarker(errorMarker);
}
