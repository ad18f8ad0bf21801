# N281: another spelling of a key is not NULL in subtotals, and keywords are not quoted

Found by a model, as a [tester](../sql-fix-review.md).

- **Symptom.** With the keys `x = 1` and `x`, `x IN (1)` was computed from `x` where PostgreSQL reads the key. `quote_ident('integer')` had no quotes.
- **Causes.** An origin held the name of each operator as written. `Identifiers` knew only the keywords of categories R and T, not C.
- **Fix.** [Keys are matched after PostgreSQL's rewrites](../group-key-identity.md): `IN` lists, `NOT`, nested `AND` and `OR`, comparisons with
  `true`, `false` and `NULL`, `ESCAPE`, the short forms of `round`, `trunc`, `log`, `lpad` and `rpad`, and `date_part` of a date.
  `> ANY`, an ordered comparison of rows and `IS UNKNOWN` stay distinct from their expansions. All quoting goes through `Identifiers.quoteIdentifier`.
- **Wrong guess.** PostgreSQL does not push `NOT` into `(x, y) < (1, 2)`, so that negation reads the key.
- **Tests.** `GroupKeyDifferentialTest.spellingsReadTheSameKeys`, and `SqlFeatureDifferentialTest.keywordsAreQuotedAlike` for every word of
  `pg_get_keywords()`. Both failed without the fix.
- **Pairs of spellings** stayed wrong after that fix. [Those that cannot be decided are now refused](../group-key-identity.md#undecided-spellings).
  `pairsOfSpellingsHaveTheSameSubtotalsOrAreRefused` and the new lines of `spellingsReadTheSameKeys` failed without it. The expected failure for `d + 1` and `1 + d` now requires the refusal.
  Four tests of `SubqueryGroupKeyTest` asserted answers that PostgreSQL 15 does not give, and now require the refusal.
