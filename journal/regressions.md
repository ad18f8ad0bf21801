# Regressions from the memory and numeric fixes

Five findings of [answer-review.md](answer-review.md), [broker-memory.md](broker-memory.md) and
[storage-node-memory.md](storage-node-memory.md). All figures are from one storage node and one broker with
1 GB heaps, data in memory and the result cache off, on a shared, busy 32-core machine. Each build's runs
were consecutive, not interleaved with the other's.

## IN subqueries of a million texts

The first attempt to reproduce it passed: only a predicate that several segments need is encoded as a
prefix and charged. With three small loads in the outer table, 700,000 values got `53200`.

| Cause | Change |
|---|---|
| The subquery's vector stayed charged after it was boxed | Released, except for the text itself |
| A `TextDomain` sent each value twice, as two bounds | A flag stands for a successor |
| Each item of `in` was sent and decoded with a `DataType` of its own | One type for the list |
| The buffer of a cache key, charged at three times its size, and that of the prefix outlived their use | Scoped charges |
| A storage node charged 256 bytes per item, as for a compiled node | 64 bytes and twice the text |

A million values of 20 characters now work as a domain and as a residual. The list is still boxed, so much
longer values reach the statement's limit. Keeping it as a vector throughout was not built.

## NUMERIC keys

Grouping hashed `stripTrailingZeros().toString()` and charged 128 bytes per value, so a union of 1.9 million
values also failed with `53200`. Sorting was a merge sort of `BigDecimal`s.

Values of up to 16 digits now have a long key, and the interner stores them unboxed. The nearest double was
rejected as a hash, because consecutive 25-digit IDs would all collide. It is right for sorting, where
collisions only leave a run to compare, and unlike a common scale it also covers quotients.

Broker CPU in ms for a million rows. "Before" is one cold run, which overstates the gain: the first runs after
the change took 2,340, 2,040 and 2,010.

| Query | 0.1.0 | Before | After |
|---|---|---|---|
| Sort by `coalesce(price, 0)` | 140, 80, 100 | 3,900 | 1,430, 840, 920 |
| `price UNION id` | 620, 550, 490 | `53200` | 1,170, 930, 1,120 |
| Join on `coalesce(price, 0)` | 560, 430, 590 | 4,460 | 1,170, 1,570, 1,260 |

The rest is boxing: messages and `VectorBuilder` hold `BigDecimal`s, whose sizes are estimated one by one.
Sending unboxed vectors is the next step, but their estimate of up to 144 bytes per row would have to shrink first.

## Parsing and disconnects

The lexer rescans a run of signs for each token: 486 KB took 2.25 s in 0.1.0, despite a timeout of 1 ms. It now
stops after 0.04 s, and the time of parsing counts toward the first statement of the request.

The end of a stream is behind the client's unread messages. Options:

| Option | Verdict |
|---|---|
| Read further ahead | Any limit leaves the same gap, and costs memory per connection |
| TCP urgent data | An unread urgent byte becomes ordinary data when the next one arrives |
| Write a ParameterStatus twice, 50 ms apart, once 8 KB are unread | Chosen. A closed socket answers with a reset. |

Behind 40 KB, the statement still ran 5 s after the disconnect in 0.1.0. It now stopped after 0.09 s.

## COPY TO

Most of the reported doubling was the JIT compiler. Storage CPU in ms without the compiler's threads, for a
million rows of 41 columns, after three warm-ups:

| 0.1.0 | Before | After |
|---|---|---|
| 830, 820, 810; later 750, 810, 660 | 1,010, 1,210, 1,180 | 860, 990, 970, 1,130, 1,640 |

Preparing the columns again for each page, the earlier suspect, hardly appears in the profile. Message buffers
were 60% of all allocation: the shorter vectors of a page made each new buffer double from 16 to 256 KB with
a copy at each step. They are no longer copied. The gain is within the noise of these runs, and the export
still costs more than in 0.1.0. Not tried: larger pages, and omitting `compactText` (7% of samples) for rows
that are about to be encoded.

Adjacent strings and NULL flags are now encoded with bulk copies. In five alternating warm runs of a million
rows of 40 columns, on a busy machine, 0.1.0 took 934 to 1,283 ms and that build 960 to 1,204 ms. The builds
differed in much else, so the gain is not attributed to this change alone.

## The storage node's limits

Queries (40% and 3%), loads (40% and 10%) and the shared cache (8%) summed to 101% of the heap, without the
copy that partitioning makes of a held result. This is arithmetic; no run exhausted a heap that way.

Queries, load tasks and that copy now share a pool of 60%, which makes 81%. A load task waits for room. A
query that finds the pool full stops new load tasks for a second. Fetches keep their own 10%, since builds on
other nodes wait for them. Still outside the pool: the encoded copy of a pulled result, and whatever a load
task uses beyond its estimate, such as the expressions of a rollup.
