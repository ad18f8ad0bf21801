# V25: a materialized view changes with the reading of its text

Found by a model, as a tester. A rollup stores its keys and aggregates, but its outputs only as text, which each reader binds again.

| Symptom | Fix |
|---|---|
| After an upgrade, a key `substring(n FROM '1' FOR '3')` became a pattern match, and the view had other rows | If the text no longer gives the stored keys and aggregates, the stored ones replace the bound ones, as far as their types agree. This replaces the special case for views without a recorded zone. |
| A text that no longer binds failed `pg_class` for every user, with an error that named no view | Errors of classes 22, 42, 0A, 3F and 54 become one that names the view, which the catalog tables ignore. |
| A subquery that folding removed put the view on another table, or failed `pg_class` under another search path | A text with a second relation is refused. |
| A view that was created beside old storage nodes kept the wrong values of K2 | Such a view is refused until the upgrade is final. |

- **Not chosen:** refusing every view whose text binds differently. Releases change the form of correct expressions too, and those views must keep working.
- **Remains:** an output that computes on keys or aggregates is not stored, so it follows the current release. Only `substring` with two quoted numbers is known to differ, and the changelog says to create such a view again. Storing outputs would not help the views that exist.
- **Tests:** four in `EarlierViewTest`, of which three were seen to fail without the fix.
- **Cost:** binding a view converts its grouping once more. Not measured.
