# Measuring more mixes and query shapes

## Problem

The engine had been tuned on, and measured by, one mix of structured queries. On 52 other shapes it ran at 0.53 times the speed of the cheaper peer. Nothing in the project could show that, or show that a fix helps shapes which nobody looked at.

## Templates

| Option | For | Against |
|---|---|---|
| Extend the structured `Query` and its evaluator | One oracle, no dependency | Joins, windows and each tool's idioms would need a second SQL engine, and the rendered SQL would not look like a tool's |
| **SQL text with placeholders** | Reads as the tools write it; one line adds a shape | Needs another engine as the oracle, and dialects |

The two halves of a mix are in separate directories, so that reading or searching the tuning half reveals nothing. The halves have the same weights and kinds of query. Tests check the answers of both; only the tuning half was timed.

Literals come from one random row of the window. Independent literals would make a drill-down session's conjunction empty after a few steps.

A BI query repeats one of the preceding 100. A probability of 0.5 gave only 38% distinct texts in the tuning half, because day-aligned queries also coincide by chance; it is now 0.38. A commit moves the sliding windows, so the share depends on the rate: 10 queries/s with a load every 8 s gave 75% distinct texts.

The latency rule says "a week of a few towers or one subscriber". One key is taken as short over any range, like the reference mix's 90-day lookups. That is the stricter reading.

`--mix history` failed at first, because picocli took the value for the `history` subcommand. The integration test now runs that mix.

## The oracle

PostgreSQL would need no dialect, but must be installed and loads slowly. `skipline.pruning = off` shares the engine's bugs. DuckDB through JDBC is embedded, but adds 80 MB, so the archive omits it.

The first version (2258f0f) wrote every load once, with the union of the sampled queries' columns. One `SELECT *` then made a full copy of the table, about 240 GB for 1.2 billion wide rows. The second regenerates each query's input: its window, its key and filter conditions, and the columns that it names. A wrong bound shows as a difference from Skipline, and the test runs every template through it. On 2.4 million rows of 250 columns, 593 sampled answers of the five mixes were equal while loads committed. It has not been run on more rows.

Results are compared as text of unknown type. Integers and numbers with at most four decimals must be equal; others may differ by 1e-9 of their value.

## The shape comparison

- No engine has rollups or a subscriber copy. Rewriting free SQL onto the peers' summary tables is impractical, and giving them only to Skipline would be unfair.
- Three DuckDB settings, five ClickHouse settings and a few regular expressions cover the common dialect differences. The rest are inline alternatives. Some alternatives are cheaper than the original, such as floating-point division for `numeric` and `strpos` for `regexp_instr`, which favors the peers.
- ClickHouse now has `CODEC(NONE)`, granules of 8,192 and `checksum_on_read = 0`, and takes 187 bytes a row. Their separate effects were not measured here. A 32-bit time column cannot hold the milliseconds.
- The approximate aggregates are not in the sweep, because their answers cannot be equal. Neither are constants such as `now()` and `pi()`, nor every synonym.

Three shapes were replaced. Grouping by `atan2` of two columns gave different counts, because equal ratios round differently in the last digit. `session_id < callee_number` was always false, and a peer took 2 ms. `octet_length(callee_number)` was a constant.

The sweep is also a test. It failed at 9c47785 on `mod(setup_time_ms, 7) > 3`, which was wrong only after compaction and with pruning on. 7886dbc had fixed the cause a few minutes earlier.

## First figures

Commit f3ffd0b; 20.2 million rows of 40 columns, SSB at scale factor 1; one storage node, one replica, 8 GB heaps; page cache warm, other caches off; the tuning half. Each shape had **one** timed run. The engines ran at the same time, in separate commands joined by `--reuse-results`, on a 32-vCPU machine with a load average of 40 to 100. Only large ratios mean anything. No answer differed.

| Suite | Shapes | Failed | Geometric mean | Under 0.7x | Worst |
|---|---|---|---|---|---|
| sweep | 597 | 0 | 0.81 | 281 | 0.015 `array_agg.result` |
| relational | 33 | 2 | 0.40 | 20 | 0.003 `skip_correlated_exists` |
| bi | 13 | 2 | 1.30 | 3 | 0.25 `grafana_tower_ratio` |
| drill-down | 4 | 0 | 1.17 | 1 | 0.59 `affected_subscribers` |
| care | 11 | 0 | 2.20 | 0 | 1.22 `tower_complaint` |
| wide (40 columns) | 5 | 0 | 1.53 | 0 | 0.82 `tower_whole_rows` |
| history | 7 | 0 | 1.55 | 0 | 0.73 `newest_record` |
| ssb | 13 | 0 | 0.47 | 9 | 0.11 `q4.1` |

The means omit the failures: two joins to 1.68 million subscribers (`0A000`), `DISTINCT ON` over all rows (`53200` at 2 GiB) and `ROLLUP`.

| Ratio | Shapes |
|---|---|
| Under 0.01 | Correlated EXISTS on a dimension; a range join to `generate_series` |
| 0.015 to 0.03 | Ordered `array_agg` with FILTER; `numeric` and interval division; a predicate on a time difference |
| 0.03 to 0.06 | A join to three dimensions; timestamp differences; IN a subquery; `real` cast to double; `to_char`; wide decimal products; `regexp_instr` |

The first shape, a plain boolean filter, cost 640 ms. That is probably JIT compilation, which one unmeasured run does not cover; use the default of three runs for real figures.

TPC-H ran separately at commit 9c47785, at scale factor 0.1, once and on a cold JVM: all 22 answers were equal, with a geometric mean of 0.06 and a worst ratio of 0.004 (Q5, Q20 and Q21). An earlier build had timed out on Q19 at scale factor 0.05.

The whole run takes about half an hour at this size, most of it in the peers' single thread. `--reuse-results` exists so that work on the engine pays only for Skipline.

## After join tables and faster kernels

10.1 million rows of 40 columns; SSB and ClickBench at 6 million rows; one storage node; caches off;
the tuning half. The machine was busy (load average 40 to 120). Unlike the first figures, these are
Skipline's **least** CPU time of three warm runs **without the JIT compiler's threads**, against **one**
earlier run of the faster peer. That favours Skipline, and two passes differed by up to 50%. The
timing script did not compare answers. The targets are therefore not shown to be met.

| Suite | Shapes | Geometric mean at 7c05e48 | Now, in two passes | Under 0.7x now | Worst |
|---|---|---|---|---|---|
| sweep | 597 | Not run | 1.54, 1.86 | 148, 110 | 0.01 `age.filter`; 0.03 ordered `array_agg` |
| relational | 33 | 1.73, and 2 failed | 3.3, 4.3 | 1, 1 | 0.54 `intersect` |
| bi | 13 | 1.74 | 2.5, 3.3 | 2, 0 | 0.51 `grafana_tower_ratio` |
| drill-down | 4 | 2.04 | 2.2, 2.9 | 0, 0 | 1.13 `drop_rate` |
| ssb | 13 | 0.78 | 1.0, 1.5 | 3, 0 | 0.55 `q1.3` |
| clickbench | 42 | No suite | 1.1, 1.4 | 12, 6 | 0.21 `q28` |

The later pass of each pair had a slightly newer build. ClickBench's q17 is left out, because DuckDB
skipped the grouping in the text that was timed; the query has been rewritten since. `bench shapes`
itself gave ClickBench 0.26 on a cold JVM and an earlier build, which is why it has warm-up passes.

What remains slow: regular expressions with captures, `age`, `md5`, casts to text, `array_agg` in
another column's order, decoding of symbol tables, and cheap arithmetic whose peers take 20 ms.

### Exact against double arithmetic

Storage CPU in ms for 10.1 million rows; the target is a ratio of 2.

| Aggregate or key | `numeric` | `double precision` | Ratio |
|---|---|---|---|
| `sum(duration_seconds / 60.0)` | 32 | 27 | 1.2 |
| `avg(charge_amount / nullif(duration_seconds, 0))` | 383 | 83 | **4.6** |
| `sum(charge_amount * 1.2 * duration_seconds)` | 74 | 80 | 0.9 |
| `GROUP BY round(duration_seconds / 60.0, 1)` | 28 | 21 | 1.4 |
| `avg(bytes_downloaded / 1024.0)` by region | 354 | 56 | **6.3** |

A quotient of a column with few values is computed once per code. Otherwise each row needs
PostgreSQL's result scale and a 128-bit quotient, which cost about 30 ns. The target is missed for those.

### Share of the roofline

Storage CPU per row of whole queries, decoding included, beside a bare loop over arrays in memory.
The first two ceilings are from an idle machine; all else ran on a busy one.

| Kernel | Engine, ns | Bare loop, ns | Share |
|---|---|---|---|
| Range filter and count | 0.33 | 0.14 | 41% |
| Count and sum over 3,000 text groups | 2.7 | 0.83 | 30% |
| Lookup in 50,000 keys, and grouped sum | 2.4 | 1.0 to 1.7 | 41 to 69% |
| The same in 1.68 million keys, with the read of that table | 5.7 | 2.0 to 2.6 | 35 to 46% |
| Key set of a subquery | 5.1 | 1.4 to 1.7 | 28 to 34% |
| Sum of a checked product | 1.4 | 0.5 to 0.7 | 36 to 48% |
| Sum of a double quotient, with a filter | 6.9 | 1.4 | 20% |
| Sum by subscriber, over a million groups | 70 | 19 to 27 | 27 to 38% |

### Skipping

Each form below read the same chunks and rows of `calls` as its plain form: `to_char` of the time,
the time as text with `LIKE`, `now() - t`, `t + interval '1 month'`, a key as text, `lower`, `upper`,
`ILIKE`, `CASE`, a correlated `EXISTS` on a dimension, and a range join to `generate_series`.

`tower_id = x OR imei = y` read 2,218,275 rows. Membership filters could rule out no page for the first
operand, and page synopses none for the second. Each operand is now pruned by both, and the query
reads 85,331 rows: the sum of its operands. The prefetcher still plans with the wider set of pages.

## Figures that docs/performance.md had for de8fe03

8 cores, 40M call records, caches off, geometric means against the cheaper peer: joins, windows and subqueries 2.7; held-back templates of five mixes 2.2;
ClickBench's shapes 0.74 at scale factor 3; SSB 0.45 at 7; TPC-H 0.72 at 3. The figures of 5778508 are at scale factor 1, with two warm-up passes, so the difference is not all gain.
Its worst shapes are ClickBench q39 (0.17), q17 (0.36), q05 (0.40), q08 (0.49), q31 (0.50) and q09 (0.52).
