# K11: CSV output changed phone numbers

`+357 99 123456` became `'+357 99 123456`. There were two rules: `COPY … ESCAPE_FORMULAS`, which the console uses, escaped
everything that began with `=`, `+`, `-`, `@`, a tab or a carriage return, and `skipline sql` spared plain numbers only. They also
differed in the other direction: COPY missed a formula after a space. `sql` escaped negative intervals, too.

`SpreadsheetText` is now the one rule. A function, reference or link needs a name, so a sign followed by digits and the
punctuation of numbers stays. `=1+1` is still escaped, since a spreadsheet would show 2.

Listing the dangerous forms instead (a name before a parenthesis, `|`, `!`) would also spare `-note`. It was not built: a form that
the list misses runs code, and a needless apostrophe does not. No spreadsheet program was run for this change.

## Other separators

A model tester found that `x;=1+1` was written without quotes, and likewise with a tab. An import that splits at those characters as
well as at commas gets a cell that starts with `=`. Such fields are now quoted, which changes no value. That cannot protect an import
that splits only at semicolons, because the quote is then inside a cell. An apostrophe after each semicolon could, but would change
harmless text such as `a;-b`. A first version quoted every semicolon, which changed the output for harmless text and failed
`SqlCommandTest`. No spreadsheet was run.

[V23](V23-parameter-and-csv-values.md) added that apostrophe, before formulas only.
