# Test of the fixes K2 to K5, the aggregation strategies and the access plan

The tester was a model that wrote none of that code. It compared a cluster of three storage nodes with PostgreSQL 15 and
with b457c9a. That release wrote the data directory, with four materialized views and two indexes, and the new build opened it.

## What was tried

| Queries | Result before the fixes below |
|---|---|
| 527 aggregations and top-N queries over 90,000 rows, before and after more materialized views were created | All equal |
| 257 top-N queries over about 66,000 groups, with NaN, infinities, NULLs and `numeric(38, 3)`, with and without a view and an index | All equal |
| 500 random grouping sets over `USING` joins | One defect; one difference from the unsorted window input of [group-key-identity.md](group-key-identity.md); 24 documented refusals |
| 4,572 pairs of a key and a related expression in `CUBE` | 68 differed; 54 documented refusals |
| 330 forms of string types | Two documented losses of padding; 70 refusals of the type name `bpchar` |
| 556 forms of `regclass`, `regtype`, `name`, `array_remove` and `substring` | Three that b457c9a answered were refused |
| 26 psql commands | Same output as b457c9a |
| Parameters, binary results and `COPY TO` of the new types | Consistent with their description as `text` |

No query failed with XX000. A reading of `ChunkAggregator` and `TableReader` beside their old versions found no change in results.

## Fixed

| Defect | Cause and fix |
|---|---|
| `GROUP BY ROLLUP (x IS NULL, x) HAVING x IS NOT NULL` kept subtotals, also in b457c9a. `NOT LIKE`, `NOT IN`, `!~`, `NOT BETWEEN` and `CASE x WHEN 1` were alike. | The parser expands these into a form that contains the key. `ExpressionOrigins` now removes the marker of such an implied test. PostgreSQL 15 pushes a written `NOT` down too, so the parser need not distinguish the two. |
| `array_remove(array_agg(x), NULL)` of integers was refused; b457c9a returned a `text[]`. | The function had one signature. `ArrayRemoval` uses the common element type, and compares by value. |
| A recursive query from a `regclass` to an `oid` failed with 42804. | Its check of the common type did not know the alias types. |

`x IS UNKNOWN` was expanded with a `NOT`, which would have lost the key `x`. It is now `x IS NULL` for a boolean.

## Not fixed

40 of the pairs still differed, until [N281](bugs/N281-key-spellings-and-quoted-keywords.md). PostgreSQL rewrites some expressions into
others before it matches keys, and Skipline followed the written form: `x IN (1)` and `x = 1`, `IN` and `= ANY`, `NOT x = 1` and `x <> 1`, `round(x)` and
`round(x, 0)`, `IS DISTINCT FROM NULL` and `IS NOT NULL`, and `date_part` of a date and its cast to `timestamp`.

Until N281, `quote_ident` omitted the quotes around a keyword that can name a column, such as `integer`. `has_table_privilege` of an OID that
is no table was true, not NULL, until roles were added. A `USING` column of a `regclass` and an `oid` is a number. An array of names cannot be cast to `regclass[]`.
