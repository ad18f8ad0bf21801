# N93: different grouping keys merged when their values were equal

Found by a model, as a tester. `ROLLUP (date_trunc($1, t), date_trunc($2, t))` with equal parameters lost the NULLs of its subtotals.

- **Cause.** Keys are compared after parameters and subqueries have become constants.
- **First fix.** Differently written keys that merge are refused, unless they are in the same sets or are a plain column. An output that is no key, but equals one through a subquery's value, stayed NULL in the subtotals.
- **Second fix.** With several grouping sets, an expression is tagged with the syntax that binding drops from it (`GroupKeyTags`): subqueries, outer columns, casts to `varchar` and constant conditions. Keys match with their tags. An expression that would then read an ungrouped column still matches by value. Subqueries are compared with their names resolved (`CanonicalSyntax`), so `x` and `v.x` match in every clause.
- **Wrong guess.** That `x + $2` beside the key `x + $1` must not be NULL in subtotals. With equal values, PostgreSQL 15 returns NULL from a custom plan, which is its default, and the value from a generic plan. Parameters therefore still match by value, and two keys that differ only in them are still refused.
- **Tests.** `SubqueryGroupKeyTest`: `outputWithValueOfKeyIsNotNullInSubtotals`, `outputIsNullInSubtotalOnlyIfWrittenAsKey`, `separatesDifferentKeysWithEqualValues`, `varcharCastAndItsOperandAreDifferentKeys` and `sortKeyWithQualifiedColumnIsNullInSubtotals`. All were seen to fail without the second fix.
- **Cost.** One more lookup for each column name at bind time; not measured. [Key identities](../group-key-identity.md) have since replaced both fixes.
