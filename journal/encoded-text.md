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
| A search in a key or `CASE` as a filter per block | Not measured by itself; see the `key` shapes below | | |
| Byte sets instead of a literal in the compressed search | URL `ILIKE`; `~* 'go{2}gle/[a-z]+'` | 69; 332 | 40; 42 |
| A vector filter in that search | URL `LIKE`; `ILIKE`; `~*`; a prefix | 30; 69; 332; 78 | 12; 12; 13; 18 |
| One greedy pass per row | Host of a URL by `regexp_replace`; `substring(number FROM '8([0-9]{2})')` | 1,046; 211 | 195; 64 to 103 |
| One step for all rows at a time, and no copy for `'\1'` | The same | | 111; 53 |

With `-XX:UseAVX=2`, the `substr` key took 5.6, `LIKE '%a_c%1%'` 5.7, the URL `LIKE` 24 and the host 152.

**Roofline.** Copying, verifying and unpacking the words of a phone number took about 0.8 ns of a filter's 2.8, and each of its three or four
gathers about 0.5. Copying and verifying took 4.5 of the 12 ns for a URL. So both searches are at a quarter to a third of the
speed of reading their input. Decompressing a URL takes 30 to 40 ns, and bounds every function that needs the whole string.

## Against the peers

`bench shapes` on 5 million call records and 6 million ClickBench rows: CPU ms of whole processes, the median (least to greatest) of three alternating runs.
"Now" also has the other speed work of the same day, and learning is off. These shapes were used for tuning. About 10 ms of each is fixed cost.

| Shape | Now | e02036e | ClickHouse | DuckDB |
|---|---|---|---|---|
| `substring.key` | 34 (31 to 40) | 310 (220 to 330) | 110 | 300 |
| `left.key` | 30 (26 to 31) | 240 (220 to 240) | 105 | 240 |
| `right.key` | 26 (22 to 34) | 230 (200 to 250) | 150 | 470 |
| `position.filter` | 105 (100 to 120) | 145 (125 to 145) | 105 | 320 |
| `position.key` | 93 (90 to 115) | 140 (135 to 180) | 130 | 270 |
| `split_part.filter` | 35 (33 to 42) | 65 (52 to 73) | 215 | 110 |
| `split_part.key` | 83 (70 to 87) | 125 (110 to 135) | 230 | 280 |
| `like_prefix.filter` | 10 (10 to 15) | 23 (23 to 25) | 65 | 270 |
| `like_prefix.key` | 26 (22 to 30) | 125 (120 to 130) | 77 | 230 |
| `like_suffix.filter` | 26 (26 to 26) | 55 (52 to 58) | 58 | 240 |
| `like_suffix.key` | 26 (26 to 30) | 105 (80 to 120) | 70 | 260 |
| `like_infix.filter` | 27 (22 to 32) | 50 (42 to 70) | 35 | 115 |
| `like_infix.key` | 33 (33 to 40) | 115 (115 to 145) | 62 | 135 |
| `like_wildcards.filter` | 26 (25 to 27) | 110 (105 to 115) | 350 | 155 |
| `like_wildcards.key` | 40 (33 to 42) | 160 (145 to 160) | 380 | 150 |
| `ilike.filter` | 26 (26 to 30) | 103 (100 to 140) | 52 | 145 |
| `ilike.key` | 37 (30 to 37) | 120 (105 to 125) | 73 | 165 |
| `regex_match.filter` | 26 (23 to 29) | 310 (290 to 320) | 350 | 640 |
| `regex_match.key` | 30 (26 to 42) | 360 (340 to 390) | 330 | 680 |
| `regex_substring.filter` | 240 (240 to 260) | 930 (910 to 1000) | 145 | 1340 |
| `regex_substring.key` | 270 (250 to 290) | 930 (920 to 1040) | 150 | 1370 |
| `regexp_replace.key` | 1110 (1070 to 1130) | 1710 (1680 to 1830) | 430 | 1670 |
| `regexp_instr.filter` | 280 (270 to 280) | 740 (710 to 780) | 110 | 360 |
| `regexp_instr.key` | 320 (280 to 320) | 770 (740 to 810) | 155 | 350 |
| `regexp_substr.key` | 28 (26 to 33) | 790 (770 to 810) | 270 | 890 |
| `count_distinct_text.result` | 230 (220 to 250) | 480 (460 to 500) | 1010 | 880 |
| `max_text.result` | 12 (9 to 17) | 77 (70 to 97) | 103 | 220 |
| `clickbench.q20` | 125 (115 to 125) | 240 (210 to 250) | 205 | 310 |
| `clickbench.q21` | 115 (105 to 160) | 240 (210 to 260) | 240 | 350 |
| `clickbench.q22` | 310 (310 to 330) | 490 (460 to 530) | 290 | 300 |
| `clickbench.q27` | 330 (300 to 350) | 360 (360 to 400) | 450 | 220 |
| `clickbench.q28` | 890 (810 to 1010) | 3870 (3490 to 4060) | 770 | 3910 |

The target, no text shape slower than the cheaper peer, is **missed** for 8 of these 32. An unanchored extraction costs about 50 ns a row, for a reason
that the profile did not isolate. A global replacement runs row by row. `q27` takes the length of every URL; it was not profiled.
The target of a fifth of e02036e's CPU is met for slices and for patterns that packed text can answer alone. It is missed for `LIKE`, which gains 2 to 5 times.

## In new processes

Three alternating runs on the 40.2 million records, in CPU ns per row. Each build has just started, so the first execution is mostly JIT warm-up.

| Query | Execution | e02036e | Now |
|---|---|---|---|
| Top 10 prefixes joined to their daily series | First | 290, 308, 342 | 123, 149, 130 |
| | Second | 185, 210, 223 | 18, 19, 26 |
| Distinct numbers per day | First | 59, 62, 64 | 71, 57, 72 |
| | Second | 44, 45, 53 | 30, 30, 37 |

Distinct counts per day thus **miss** their target of half. What remains is the partitioning and deduplication of longs, not text.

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
- The first comparison with the peers showed a regular expression key at 2 ns a row. A learned rollup had answered it, so that run was discarded.
- The first one to three executions of a search in a new process took three to six times as long, until its vector code was compiled.
