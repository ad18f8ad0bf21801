# The baseline

The first build that ran the main job end to end was commit `5efbbe0`; the tag `baseline` (`7deb560`) follows it by a few commits. Later versions are measured against the tag.

## Conditions

Three catalog members, one broker and six storage nodes on one 32-vCPU EPYC machine, with three replicas, a warm page cache and caches on. The machine was oversubscribed by other work (load average 45 to 85) and the warm-up was short, so the CPU figures include JIT compilation and the latencies include waits for a core. One run each. They show correctness and pruning, not speed.

```sh
bin/skipline generate --create-schema --load --loads 240
bin/skipline bench --rate 100 --duration 60 --verify 150
bin/skipline generate --create-schema --load --table wide --columns 250 --rows-per-load 50000 --loads 48
bin/skipline bench --table wide --columns 250 --rows-per-load 50000 --rate 100 --warmup 5 --duration 30 --load-interval 10 --verify 500
```

## Results

| Table | Queries | Errors | Verified answers | Wrong | Loads meanwhile | CPU ms/query | Distinct SQL texts |
|---|---|---|---|---|---|---|---|
| 50.4 million rows, 40 columns, 240 loads | 5,990 | 0 | 150 | 0 | 3 | 72 | 96% |
| 2.4 million rows, 250 columns, 48 loads | 2,914 | 0 | 500 | 0 | 3 | 38 | 97% |

By class on the first table:

| Class | p50 ms | p99 ms | Chunks read | Rows read | Nodes contacted |
|---|---|---|---|---|---|
| Dashboard | 8 | 139 | 2.6% | 2.0% | 1.8 |
| Search | 6 | 104 | 2.8% | 0.09% | 1.4 |
| Subscriber | 8 | 146 | 1.0% | 0.02% | 1.8 |
| Identifier | 8 | 123 | 2.3% | 2.3% | 2.0 |
| Long range | 15 | 348 | 13% | 12% | 1.7 |
| Ad hoc | 17 | 300 | 14% | 11% | 2.0 |
| High cardinality | 159 | 2,058 | 6.4% | 6.3% | 3.2 |

- Dropped calls on towers 4410 to 4490 on one day read 27,648 rows: 0.055% of the table and 0.55% of that day.
- One replica took 48.6 bytes a row for the base layout (zstd Parquet: 51.6), 8.3 for the subscriber index and 0.4 for the four rollups.
- The busiest storage node used 1.65 times the mean CPU.
- `ReferenceMixTest` passed: exact answers with two storage nodes killed, an error with five of six killed, and every load present after SIGKILL of all processes.

## The baseline on an idle machine, and the ratio to it

`bench compare` on 100.8 million rows with one storage node and 24 clients; CPU ms per query, the mean of three runs and the range. The two commits ran on different idle machines of one type and with different query seeds, not alternately. Differences under about 1.3x are therefore not established.

| Caches off unless stated | `baseline` | `342f763` | Ratio |
|---|---|---|---|
| Dashboard | 19 (17–21) | 13 (12–14) | 1.5 |
| Search | 4.5 (3.8–5.3) | 1.9 (1.6–2.2) | 2.4 |
| Subscriber | 5.3 (5.0–6.0) | 2.0 (1.9–2.1) | 2.6 |
| Identifier | 6.7 (6.5–6.9) | 2.5 (2.2–2.8) | 2.6 |
| Long range | 357 (303–413) | 407 (332–486) | 0.9 |
| Ad hoc | 72 (50–98) | 67 (52–85) | 1.1 |
| High cardinality | 1,163 (1,016–1,394) | 223 (202–240) | 5.2 |
| Mix | 61 (55–66) | 57 (52–61) | 1.1 |
| Mix, caches on | 38 (36–39) | 22 (20–24) | 1.7 |

The baseline's last row has two runs: in the third, a one-day grouping exceeded the 1 GiB limit on a message. Long scans show no gain here, despite the work on their kernels; an alternating run on the same queries should settle whether they have regressed.

That alternating run was made at dc06606; its table is in measurements-one-machine.md. Long scans are now 2.1 times as fast as the baseline's. The baseline's searches and lookups cost 1.6 to 2.5 ms there, not 4.5 to 6.7, so the gains of 2.4 to 2.6 above were mostly an artifact, probably of runs of only 120 such queries.
