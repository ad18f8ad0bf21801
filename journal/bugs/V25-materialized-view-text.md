# V25: a materialized view changes with the reading of its text

Found by a model, as a tester. A rollup stores its keys and aggregates, but its outputs only as text, which each reader binds again.

| Symptom | Fix |
|---|---|
| After an upgrade, a key `substring(n FROM '1' FOR '3')` became a pattern match, and the view had other rows | If the text no longer gives the stored keys and aggregates, a stored call replaces a bound call of another function. |
| A text that no longer binds failed `pg_class` for every user, with an error that named no view | Errors of classes 22, 42, 0A, 3F and 54 become one that names the view, which the catalog tables ignore. |
| A subquery that folding removed put the view on another table, or failed `pg_class` under another search path | A text with a subquery is refused. |
| A view that was created beside old storage nodes kept the wrong values of K2 | Such a view is refused until the upgrade is final. |

- **Not chosen:** refusing every view whose text binds differently. Releases change the form of correct expressions too, and those views must keep working.
- **Wrong guesses,** which a model found as a tester of the fix. Restoring every stored input of the same type brought back a conversion of `char(n)` that 0.2.0 had corrected. Refusing only a second
  relation missed `(SELECT 1)`, which each read then bound again without end.
- **Remains:** an output that computes on keys or aggregates is not stored, so it follows the current release. Only `substring` with two quoted numbers is known to differ, and the changelog says to create such a view again. Storing outputs would not help the views that exist.
- **Tests:** five in `EarlierViewTest`, of which four were seen to fail without the fix.
- **Cost:** binding a view converts its grouping once more. Not measured.
