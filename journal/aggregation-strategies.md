# One interface for the ways of aggregating a chunk

`ChunkAggregator` had six ways to add rows, selected by four flags inside one block loop. Narrow lanes and radix partitions would each have edited that loop, its flush lists and its `Slots` record.

## Structure

`ChunkAggregator` now only divides a chunk's rows into passes. An `AggregationStrategy` takes a whole pass or declines it, and owns its loops. The first row is offered each input alone; `StrategyChooser` lists the others in this order.

| Strategy | Takes |
|---|---|
| `SummaryStrategy` | A count or extreme of one group that a row count or synopsis gives |
| `UniformSlotStrategy` | Counts, sums and extremes of one group |
| `CodeSlotStrategy` | The same by keys with few combinations of codes |
| `GroupSlotStrategy` | The same by other keys, up to 512 groups |
| `CodedArgumentStrategy` | A pass with an aggregate that works on its argument's codes |
| `AccumulatorStrategy` | Any pass, and the blocks whose values could overflow a slot |

A new strategy is one file and one line of `StrategyChooser`. `RandomScanTest` compares scans with a reference.

## Options

- **Choose once per scan, as Trino's `GroupByHash` is chosen from the key types.** Rejected. Here the best way depends on each chunk's encoding, code count and selected rows, and one chunk has both uniform and mixed passes.
- **An interface per block**, with a shared loop that falls through the list. Rejected: it makes a megamorphic call per block, looks up groups twice when a strategy declines late, and leaves no room for a strategy that needs no group IDs.
- **An interface per pass (kept).** It costs at most six virtual calls per pass, and one small record per input.

A partitioning strategy has two things left to settle. The decision to partition is still `GroupResultBuilder`'s, since it spans chunks and workers. Inputs with different `FILTER`s arrive as separate passes over the same keys. Rollup builds use `ColumnwiseAggregator`, which is unchanged.

## Speed

`ScanStudy`, 6.3 million rows of 40 columns in a warm page cache, CPU ns per row, medians of five rounds. Old and new ran side by side on two cores each, three times, on a shared 32-core machine with a load average of 30 to 80.

| Shape | Old | New |
|---|---|---|
| `count_range` | 0.35, 0.46, 0.33 | 0.49, 0.51, 0.40 |
| `sum` | 2.71, 2.75, 2.87 | 3.18, 3.00, 2.69 |
| `doubles_half` | 0.98, 1.01, 0.80 | 0.90, 1.11, 1.02 |
| `handset` | 3.69, 3.38, 2.40 | 3.37, 3.21, 2.65 |
| `network_count` | 0.56, 0.47, 0.34 | 0.51, 0.39, 0.42 |
| `network_half` | 2.75, 1.78, 1.65 | 2.37, 2.30, 1.59 |
| `region_doubles` | 1.47, 0.97, 0.96 | 1.14, 1.10, 0.87 |
| `os_extremes` | 2.68, 2.22, 2.23 | 2.55, 2.20, 1.82 |
| `tower` | 8.41, 7.43, 6.35 | 7.14, 6.56, 5.43 |
| `minutes` | 6.76, 5.82, 4.65 | 5.10, 5.26, 4.79 |
| `two_keys` | 3.68, 3.42, 2.68 | 2.94, 2.64, 2.52 |
| `distinct_handset` | 3.97, 4.26, 3.80 | 4.55, 3.43, 4.03 |

`count_range` was slower in all three pairs, so I repeated it with only two other shapes: 0.27, 0.37 and 0.40 before, 0.28, 0.32 and 0.36 after. One build varies by up to 1.7 times here, so these runs show no change in either direction, and could hide one of 20%.
