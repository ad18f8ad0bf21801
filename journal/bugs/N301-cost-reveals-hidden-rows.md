# N301: exact figures of cost reveal the rows that a view hides

Found by a model, as a tester.

- **Symptom.** With `max_rows_read = 1`, a filter on a view failed for a hidden value and succeeded for an absent one. The size of a learned rollup of a reader's expression showed in `system.nodes`.
- **Cause.** Pruning and learning use all rows of the table.
- **Fix.** `max_rows_read` ignores the tables of a view that hides rows, if the statement filters or joins the view or aggregates a computed value of it. It still applies to plain reads and aggregates of such a view, and to views that hide only columns. The disk figures of `system.nodes` are NULL without `READ`.

| Option | Why not |
|---|---|
| Charge all rows of the days in the time range | Every lookup through a view would exceed any useful limit. |
| Charge the rows that match in the scan | Hidden rows match in an index, and below a join. |
| Keep a limited reader's predicates above the view | As the first. |
| Cancel only after a further second | A slow second subquery makes the channel exact again. |

- **Wrong guess:** the first fix lifted the limit for the whole statement. A model, as a tester, then scanned any table by joining it to an empty view. A second tester put the large table into such a view, so only tables that the reader cannot select are now exempt. Groupings by the key of an index are still not counted in such a statement.
- **That reopened the leak,** as a third tester, also a model, showed: the keys of a hidden row decided whether a readable table in the view was scanned. A user with a grant on each column also escaped the limit through a view of her own.
  Now every other table of such a statement counts with all its rows, whatever is read (`HiddenRowAccounting`), and a view with only the session's rights exempts nothing. Exempting the readable table instead would let any user escape the limit.
  A selective join of such a view to a table above the limit is thus refused. `rowLimitOfAReadableTableDoesNotDependOnHiddenRowsOrOnTheReadersOwnView` failed at its first assertion without this.
- **Tests:** `AccessControlTest.rowLimitDoesNotDistinguishAHiddenValueFromAnAbsentOne`, which was an expected failure, and `diskUseNeedsTheReadPrivilege`, which was not run without the fix.
- **Cost:** for such statements only `max_statement_timeout` bounds the work. Their duration still depends on hidden rows, as in PostgreSQL.
