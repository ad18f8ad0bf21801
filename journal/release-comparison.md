# The release against earlier versions

Both comparisons ran the [rehearsal](../docs/benchmarks.md#the-rehearsal) on an otherwise idle virtual machine (32 AMD EPYC cores, 128 GiB): 160.2 million
rows × 40 columns in 600 loads, four storage nodes of four cores, three replicas, nothing declared, result caches on, loads committing, and the blend's
held-back templates. The builds alternated, the older first, three runs each, with the same queries. Each run restarted the nodes. The newer build began
with nothing learned and kept what it learned between its runs.

"Short p99" covers searches, lookups and dashboards, and is "failed" if over 1% of them failed. CPU time is per answered query and includes loads and
learned builds, so a build that refuses its costliest queries looks cheaper than it is.

## The first working version, 7deb560, against 51321f8

Data seed 9240. Both sides used the driver of 51321f8 with two edits, because 7deb560 has neither the COPY option `partition_path` nor
`system.queries.storage_cpu_ms`: `LoadAttempt` omitted the option, and `StatementCosts` selected 0 for the column. Run N started the cluster as
`bin/rehearsal run` does and called `bench` twice:

```sh
common='--mix blend --templates held-back --duration 30 --timeout 15 --load-interval 30'
bin/skipline bench --seed 9240 --rows-per-load 267000 $common --rate 50 --warmup 15 --verify 3 --query-seed 90$N
bin/skipline bench --seed 9240 --rows-per-load 267000 $common --rate 300,600 --warmup 3 --verify 2 --query-seed 91$N
```

7deb560 answers every mix of the blend. It refused 0.3% of the queries or fewer, for lack of a function such as `corr`; in a small trial, all of them were in `bi.long`.

| Queries/s | Run | Build | Failed / sent | Completed/s | Short p99, ms | Storage CPU, ms | Broker CPU, ms | Right / verified |
|---|---|---|---|---|---|---|---|---|
| 50 | 1 | 7deb560 | 2 / 1,456 | 48.4 | 498 | 133 | 32.4 | 3 / 3 |
| 50 | 1 | 51321f8 | 0 / 1,456 | 48.5 | 158 | **192** | 18.1 | 3 / 3 |
| 50 | 2 | 7deb560 | 4 / 1,507 | 49.8 | 612 | 156 | 36.6 | 3 / 3 |
| 50 | 2 | 51321f8 | 0 / 1,507 | 50.2 | 127 | 134 | 11.1 | 3 / 3 |
| 50 | 3 | 7deb560 | 4 / 1,540 | 51.0 | 1,390 | 199 | 60.0 | 3 / 3 |
| 50 | 3 | 51321f8 | **No result: disk full** | | | | | |
| 300 | 1 | 7deb560 | 3,349 / 8,879 | 181.7 | failed (2,260 of those answered) | 86 | 26.9 | 2 / 2 |
| 300 | 1 | 51321f8 | 0 / 8,879 | 294.4 | 304 | 57 | 10.1 | 2 / 2 |
| 300 | 2 | 7deb560 | No result | | | | | |
| 300 | 2 | 51321f8 | 0 / 8,984 | 299.0 | 172 | 44 | 7.5 | 2 / 2 |
| 300 | 3 | 7deb560 | No result | | | | | |
| 300 | 3 | 51321f8 | 31 / 9,180 | 302.2 | 173 | 59 | 9.6 | 2 / 2 |
| 600 | 1 | 7deb560 | 8,317 / 17,993 | 318.1 | failed (5,511 of those answered) | 51 | 20.3 | 2 / 2 |
| 600 | 1 | 51321f8 | 338 / 17,993 | 555.1 | **1,647** | 34 | 8.8 | 2 / 2 |
| 600 | 2 | 7deb560 | No result | | | | | |
| 600 | 2 | 51321f8 | 347 / 17,934 | 581.1 | 336 | 30 | 8.3 | 2 / 2 |
| 600 | 3 | 7deb560 | No result | | | | | |
| 600 | 3 | 51321f8 | 332 / 18,213 | 540.2 | **3,100** | 37 | 9.0 | Not verified: disk full |

- **7deb560 has only one run at 300 and 600 queries/s.** Its other two reached the limit of 190 s for a whole run before the driver reported either rate.
  Their logs were not kept, so the cause is unknown, and they count neither for nor against it.
- **The disk filled during the third run of 51321f8.** A load was refused because no storage node accepted files, which ended the interval at 50 queries/s,
  and the last verification failed with "No space left on device". Its directory had 24.7 GiB after the backfill and 52.0, 33.9 and 53.6 GiB after the
  runs; that of 7deb560 had 23.8, then 25.1, 24.0 and 24.3. Both clusters and the verifier's temporary files shared one disk, whose free space was not
  recorded. In that run the virtual CPUs also waited 190 s in all for their host, against at most 3 s in the others.
- The other failures were refusals for overload (53000) and client timeouts (08006), apart from the missing functions in 7deb560: 2 and 4 queries in
  runs 1 and 2 at 50 queries/s, 28 at 300 and 39 at 600.
- At 50 queries/s, storage CPU shows no gain. The figure of 51321f8 includes its learned builds.
- The two backfills ran at the same time and took 270 s (7deb560) and 245 s, before compaction.
