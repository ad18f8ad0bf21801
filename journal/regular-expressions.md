# Regular expressions and the function sweep

## The problem

RE2/J with `LONGEST_MATCH` finds PostgreSQL's overall match, but divides it among groups as Perl does:
`substring('+12425550100' from '^\+(1|1242)\d+')` gave `1` instead of `1242`. A regular expression on the pattern text
guessed whether it had a lazy quantifier, and took `[+?]` for one. Its case folding of `[\x{80}-\x{ffff}]` never ended,
in library code that cannot be canceled. It also decoded every value to a `String`.

| Option | Why not |
|---|---|
| Keep RE2/J, and refuse patterns whose groups are ambiguous | `(\d+)(\d*)` is ambiguous and common. The compile loop would remain. |
| Joni, `java.util.regex` | Backtracking: Perl's groups, and exponential time. |
| Lucene's or brics' automata | No groups, no `\y` or `^`, and they determinize eagerly. They could serve `~` alone, which would leave two engines. |
| The Java port of Tcl's engine, from which PostgreSQL's descends | Archived in 2025. |
| Our own | Chosen. The options above were judged from their documentation, not run. |

## The design

One mechanism answers everything: a lazily determinized automaton for a node of the pattern, run forward or backward.

- `~` is one forward scan that stops at the first match.
- One backward scan marks every offset at which a match starts. It serves all matches of a global replace.
- Groups are assigned only when a function asks for one. To split a sequence, a backward scan of the remaining items
  marks where they can start, and a forward scan of the item takes its longest or shortest end among those.

Three of PostgreSQL's rules are not obvious from its manual, and the comparison depends on them. Neighboring atoms without
groups act as one item. `x+` is divided as `x*x`, by the quantifier's preference, whereas `x*` iterates by the
preference of `x`. On an empty range, `(x)*` makes one empty iteration unless `x` prefers the shortest.

States are shared among scan threads without locks. They are a cache of at most 4 MiB per pattern behind a soft reference.

Back references and lookaround are refused with `0A000`, as before. Lookaround would make a transition depend on the position.

## What the comparison found

`RegexDifferentialTest` agreed with PostgreSQL 15 on its first run of 1,500 random patterns and 5,000 random fragments.
At five times the size, PostgreSQL refused one pattern as too complex that we answer; the test skips those.

`FunctionSweepDifferentialTest` takes the overloads from the registry, so a new function is covered without an edit.

| Found | Action |
|---|---|
| `width_bucket` divided before it multiplied. `29 / 100 * 100` is below 29, so the value fell into the bucket below. The sweep showed it only for huge bounds; reading the code gave the everyday case. | Multiplies first |
| `round(x, 2961)`, and any result with over 1,000 fraction digits, was rounded silently | An error |
| `power(1e-30, 0.49999999999999994)` had one digit less, since PostgreSQL picks the scale from 8 digits of the logarithm | The same estimate |
| `width_bucket` of `numeric` was exact, where PostgreSQL 15 rounds the quotient | The same division |
| `right(text, -2147483648)` and `width_bucket` with bounds near 1e308 | PostgreSQL 15 overflows there. We keep the right value. |
| `'0x1f'::float8`, `'NaN'::numeric` | Stay errors |
| `sin`, `exp` and the like differ in the last digit | Left. PostgreSQL's own result depends on its C library, and `StrictMath` makes all nodes agree. |
