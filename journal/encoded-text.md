# Computing on encoded text

## Problem

Phone numbers and identifiers are stored as packed words, but only comparisons with constants and a plain `LIKE '%x%'` used
them. Everything else decoded a string for each row, cut it, hashed it and interned it. The top series by a dialed prefix and
their time series took 158 ns a row, a regular expression as a key 150 to 1,050, and `NOT LIKE` or `ILIKE` three times a `LIKE`.

## Method

One storage node on four cores, one replica, warm page cache, result caches off. The machine was busy (load average 30 to 50), and the
same query varied by up to 50% between minutes. Answers were equal in all runs.

"Each change" uses 40.2 million call records of 40 columns, and 6 million derived rows with URLs and with phone numbers of 9 to 13 characters.
Its figures are the least CPU ns per table row of three to six executions, for the broker and the node. The builds ran one after the other,
**not alternately**. "Against the peers" has alternating runs.

## Each change

| Change | Query | e02036e | After |
|---|---|---|---|
| Codes for a window of positions | Key `substr(number, 1, 8)` | 35 | 4.1 |
| | Top 10 prefixes joined to their daily series | 158 | 13 |
| | `CASE` over three prefixes | 104 | 5.1 |
| | Key `substring(number FROM '^\+(\d{5})')` | 162 | 4.5 |
| | Key `length(number)` | 8.3 | 0.9 |
| An automaton that steps by group | `LIKE '%a_c%1%'`; `ILIKE`; `NOT LIKE`; `position > 0` | 16; 17; 18; 20 | 4.7; 4.7; 4.7; 4.5 |
| | `~ '(12\|34)[0-9]{2}9$'` | 55 | 4.5 |
| Vector gathers instead of scalar lookups | Key `substr`; `LIKE '%1234%'` | 3.6; 3.7 (before this step) | 2.6; 2.8 |
| Words to `NumericText` | `IN (subquery)` of phone numbers | 25 | 9.3 |
| | Key `left(number, 7)` with too many combinations for codes; `right(number, 2)` of mixed lengths | 44; 40 | 9.5; 6.3 |
| | Top 10 numbers by count | 30 | 21 |
| | Distinct numbers per day; with the vector deduplication of the partitioned aggregation | 35 | 29; 20 |
| NULLs removed by bitmap | Distinct hexadecimal identifiers with NULLs | 51 | 40 |
| The extreme so far as a filter | `max(number)` by region | 12 | 1.1 |
| Byte sets instead of a literal in the compressed search | URL `ILIKE`; `~* 'go{2}gle/[a-z]+'` | 69; 332 | 40; 42 |
| A vector filter in that search | URL `LIKE`; `ILIKE`; `~*`; a prefix | 30; 69; 332; 78 | 12; 12; 13; 18 |
| One greedy pass per row | Host of a URL by `regexp_replace`; `substring(number FROM '8([0-9]{2})')` | 1,046; 211 | 195; 64 to 103 |
| One step for all rows at a time, and no copy for `'\1'` | The same | | 111; 53 |

With `-XX:UseAVX=2`, the `substr` key took 5.6, `LIKE '%a_c%1%'` 5.7, the URL `LIKE` 24 and the host 152.

**Roofline.** Copying, verifying and unpacking the words of a phone number took about 0.8 ns of a filter's 2.8, and each of its three or four
gathers about 0.5. Copying and verifying took 4.5 of the 12 ns for a URL. So both searches are at a quarter to a third of the
speed of reading their input. Decompressing a URL takes 30 to 40 ns, and bounds every function that needs the whole string.

## Options

| Decision | Chosen | Not chosen |
|---|---|---|
| Codes for a prefix | A mixed-radix number of the characters' ranks. It needs no pass over the rows, and any expression of the window is evaluated on stand-in strings by the existing mapping. The alphabets accumulate over chunks, so the mapping survives a change of pattern. | The first word as the code, as in the prototype, serves one prefix length. Interning each chunk's prefixes gives fewer codes for sparse international prefixes, but needs a pass before the selection is known. It was not built; such keys go to the hash table as words. |
| Searching packed text | The pattern's automaton, composed per group. It is exact, so nothing is decoded, and it serves every kind of pattern. | Tables of possible start offsets, as in e02036e, serve one literal, and their matches were decoded and tested again. Non-ASCII packed text lost that search and is decoded. |
| Searching compressed text | A 256-entry vector lookup gives the first eight required bytes that each code can cover. Eight adjacent codes must cover them all. | Shift-or over all codes, as in e02036e, took 0.9 ns a code. |
| Groups of a regular expression | A greedy pass that never backtracks. `GreedyProgram` says when its result is PostgreSQL's; otherwise the automata run. | Backtracking gives Perl's groups. A tagged automaton was not tried. |
| Distinct identifiers of 16 hexadecimal digits | They stay strings. | They would fit a long, but need a third column in stored rollups and in partial states. |

## What failed

- Running the automaton on the rows of a chunk with a large dictionary took 7 to 8 ns against 2.7. The dictionary was shared by many chunks, so it was already searched only once.
- A vector search for the end of a run gained nothing while each row ran the whole program (195 against 217 ns). The cost was the dispatch per step and row.
- Hashing a word still rebuilds its characters in registers, since nodes of the previous release must get the same hash. It is 46% of a top-N query by phone number, which is why that gained little.
- The first one to three executions of a search in a new process took three to six times as long, until its vector code was compiled.
