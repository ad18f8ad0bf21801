# Which key of grouping sets an expression reads

## Problem

With several grouping sets, two expressions of one value can be NULL in different rows. Keys were
identified by their folded value, plus tags for a few kinds of dropped syntax
([N93](bugs/N93-equal-grouping-keys-merge.md)). Each test round found another kind: a column that is selected twice, a
`USING` column, an implicit cast, a quoted literal in a subquery ([N230](bugs/N230-subquery-key-with-other-literal.md)) and a
folded `CASE` ([N231](bugs/N231-folded-key-inside-expression.md)). Testers, which are models, found them.

## What PostgreSQL 15 does

It matches twice, as generated queries confirm.

1. Analysis makes each key an entry of the target list: by position, by name, or the first with an equal unfolded expression.
2. The planner folds constants, and then replaces a subexpression of any other entry by the first equal key in
   target list order. An implicit cast equals an explicit one.

The wrong guess was that it matches only unfolded expressions. Step 2 explains why the first attempt at N231 failed:
with the keys `x` and `CASE WHEN true THEN x END`, `x + 1` is NULL in a set that has `x` if the `CASE` is selected first.

## Options

| Option | Verdict |
|---|---|
| More tags | Rejected. Untagged was the default, so every omission was a wrong answer, and no tag separates a column from itself. |
| Match syntax trees, and bind the select list again | Not built. Syntax lacks implicit casts, and a second binding repeats aggregates, windows and subquery requests. |
| An unfolded tree beside each expression | Not built. The factory resolves overloads and folds in one step, so it would be written twice. |
| Copy PostgreSQL 15's step 2 exactly | Rejected. It makes `x + 1` above NULL, which was right before. |
| A key is a target, and every subexpression has an origin | Chosen. |

`ExpressionOrigins` marks every subexpression that reads a column with what binding dropped. `GroupKeys` takes the first key with
equal value and origin, then one that is equal after folding, and, only for an expression that would read an ungrouped
column, one of equal value. With one set there are no markers. `GroupKeyTags` and two checks that refused similar keys are gone.

## Spellings

PostgreSQL's parser and planner rewrite an expression before step 2 ([N281](bugs/N281-key-spellings-and-quoted-keywords.md)).

| Option | Verdict |
|---|---|
| Rewrite in the parser | Only for `IS DISTINCT FROM NULL`. It changes the plan of every query, and `round` needs types. |
| Rewrite while binding | Rejected. With only the key `x = 1`, `NOT x = 1` is valid, but `x <> 1` reads an ungrouped column. |
| Rewrite the marked expression, and use the written form if the result reads an ungrouped column | Chosen: `SpellingRewriter`. |

Comparisons, `IN` and `NOT` no longer add to an origin's retained part. What only the planner rewrites is in the folded part, so
`NOT x = 1` and `x <> 1` can be two keys, while `x IN (1)` and `x = 1` are one.

## Collations

The parser dropped `COLLATE`, so `t` and `t COLLATE "C"` were one key, and `ORDER BY t COLLATE "C"` sorted by an output named `t` instead of the input column.
It now yields `Node.Collate`. An origin is a set, which cannot tell `upper(t COLLATE "C")` from `upper(t) COLLATE "C"`, so a collation is a call of its own
among the markers. The default collation of a type is in the folded part, since PostgreSQL's planner removes it.

## Undecided spellings

Of 1,236 queries generated from `key-spellings.sql`, with pairs of keys, `HAVING` and outputs that only resemble a key, 79 differed from both PostgreSQL 15 and 18. The guess that 18 reads the key as
written was wrong. Reading the first key, unless it is a column, left 24, all with two spellings of one expression as keys.

A second attempt added ten families of spellings and tried every pair: 47 pairs differed, 7 of them only by a collation error in the test, and so did 22 queries with one key. Each new family had a new difference,
so copying PostgreSQL's identity rule by rule was given up. `WrittenForms` now divides the differences in two:

| Difference | Treatment |
|---|---|
| The text of a unit, the scale of a literal, the type of a time literal, a chain of casts, and a cast where PostgreSQL has a function or operator for the uncast type | Retained, since PostgreSQL's planner keeps it |
| The order of operands, any other cast of an operand, shorthand such as `BETWEEN`, `IN` lists and `ANY`, and an outer `NOT` where an inner one exists | Two keys of one value that differ so are refused |
| `i::numeric * n` beside `i * n` | Refused as a key: the values differ in type here, and are equal in PostgreSQL |
| An expression over a key with a subquery, or over a column whose first key is a folded spelling | Refused: PostgreSQL 15 departs from the spelling |

The cost is that some pairs that matched are refused too, such as `BETWEEN` beside its expansion. The test requires that nine pairs in ten are answered.

## Differences from PostgreSQL 15 that remain

- PostgreSQL assumes that keys of one value sort alike. `ORDER BY` two of them, `DISTINCT`, and a window over one can then see
  unsorted rows: `count(*) OVER (PARTITION BY v::text)` gave 1 for a partition of 6 rows. `GroupKeyDifferentialTest` avoids these forms.

## Results

The first run of the generator had 106 differences in 2,400 queries. Of the 40 shortest, most were the sorting above. The defects of the new code
were: `length` of a `char(n)` has no implicit cast, `LIKE` on a `varchar` has one, a cast of a date to `timestamptz` does not
contain the key `d::timestamp`, and `+x + 1` is not `x + 1`. A later run showed that `grouping()` sees a `USING` column as its expression. The time to bind was not measured.
