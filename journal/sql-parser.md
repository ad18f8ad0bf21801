# SQL parser and binder

## Problem

Clients send PostgreSQL's dialect, including the catalog queries of psql and of drivers. A wrong parse
tree is a wrong answer. A cached dashboard query should cost well under a millisecond of broker CPU, so
parsing and binding must take tens of microseconds. A library is preferable if it meets both needs.

## Option 1: JSqlParser 5.4

It was in the first build (commit de0733b) because it accepts more PostgreSQL syntax than Calcite or
Trino's parser. A probe printed its trees for 27 expressions and tried 15 statements, through
`newParser(sql).Statement()`.

Four expressions parsed without an error into a different tree than PostgreSQL's:

| Expression | JSqlParser | PostgreSQL |
|---|---|---|
| `a * b ^ c` | `(a * b) ^ c` | `a * (b ^ c)` |
| `a & b + c` | `(a & b) + c` | `a & (b + c)` |
| `a \|\| b + c` | `(a \|\| b) + c` | `a \|\| (b + c)` |
| `a BETWEEN 1 AND 2 = b` | `a BETWEEN 1 AND (2 = b)` | `(a BETWEEN 1 AND 2) = b` |

It rejected six valid expressions, among them `a = b IS NULL`, `a < b IS TRUE` and `a IN (1) = b`, and
eight of the statements: both forms of `COPY`, `BEGIN`, `BEGIN READ ONLY`, `SET x TO 'a'`, `DISCARD ALL`,
`DEALLOCATE ALL`, and psql's `OPERATOR(pg_catalog.~) ... COLLATE pg_catalog.default`.

The guess that it backtracks exponentially was wrong: 50 nested parentheses, `coalesce` calls or `CASE`
expressions each took under 4 ms. A dashboard query took 370 to 435 µs, and a 5,000-item IN list 28 to
35 ms.

Using it would have needed a tokenizer pass before it, a second parser for half of the statements, and
a pass after it to repair the precedence.

## Option 2: a precedence-climbing parser (chosen)

One pass, no backtracking. The one ambiguity, `((SELECT 1) UNION ...)` against `((SELECT 1) + 2)`, is
resolved by continuing an apparent scalar subquery as a query. Syntax that Skipline does not implement
has no tree node, so the binder cannot ignore a clause by omission.

Mean per query over 1,000 queries of the reference mix on the 250-column table, five warm rounds on one
thread. Like the figures above, these were taken while the 32-core machine was busy with other work.

| Step | µs |
|---|---|
| Parse | 4.8 to 8.6 |
| Bind and optimize | 17.6 to 26.7 |
| Finish the statement and write the query log | 3.8 to 4.9 |

That is too little for a plan cache to be worth its invalidation rules. Every execution of a prepared
statement is bound again with its parameters as constants, so parameters fold and prune like literals.

## Exponential statements

The nesting limit alone does not bound the work. Nested `BETWEEN`, simple `CASE` and `IN` repeat an
operand; CTEs that each reference the previous one twice double the plan; and merging
`SELECT x - x AS x FROM (...)` into its consumer doubles the expression. The first two kinds count against
one budget of expanded nodes. The optimizer merges a subquery only while that adds at most 20,000 nodes
and otherwise leaves the operator on the broker. `StatementLimitsTest` has these cases.

## Mutation run

28,738 statements, made by replacing, deleting or inserting tokens in the queries under
`integration-tests/src/test/resources/sql`, ran once on a cluster and on PostgreSQL 15. None gave an
internal error. Both refused 23,937 and both answered 4,587; 147 ran only on PostgreSQL and 67 only on
Skipline. One example per source query or error message was inspected. The differing answers among them
came from ties, unordered `array_agg` and the documented scale of mixed numerics. The run found three
missing checks, now in the corpus: an alias equal to another table's name, a repeated `USING` column, and
a fractional offset of `lag`. Reserved words as labels without `AS` remain unsupported.
