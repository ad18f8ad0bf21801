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
