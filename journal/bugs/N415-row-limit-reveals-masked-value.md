# N415: the row limit reveals a value that a view masks

Found by a model, as a tester. An earlier model tester had reported a remaining channel of [N301](N301-cost-reveals-hidden-rows.md) under this ID.
That report was lost, so it may have been another channel. The later tester saw no difference on filtering, joining, `EXCEPT`, `DISTINCT ON`, `LIMIT` and aggregating views, in 38 query shapes and three set-ups.

- **Symptom.** With `max_rows_read = 1` and a view of `CASE WHEN site <> 5 THEN phone END`, a filter gave `53400` for a masked number and no rows for an absent one.
- **Cause.** The filter becomes `site <> 5 AND phone = X`, and pruning and indexes test each operand by itself. Only views that remove rows were barriers.
- **Fix.** A view that computes `CASE`, `AND` or `OR` is a barrier too. These are the calls that `FilterTranslator` splits. It inverts the others exactly, so they prune only by what the view shows.
- **Test:** `AccessControlTest.rowLimitDoesNotDistinguishAMaskedValueFromAnAbsentOne`, seen failing.
- **Cost:** `max_rows_read` no longer counts the tables of such a view in a statement that filters it, unless the reader can select them.
