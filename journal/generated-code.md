# Shared kernels or bytecode per expression

## Problem

An expression is evaluated as a chain of kernels, each of which writes an array. One generated loop
per expression would keep the values in registers, but every node must compile it before it is fast.

## Measurement

A standalone program computed `sum(a * k + b - b * c)` with overflow checks over blocks of 2,048
longs in the CPU cache. One variant called five compiled loops. The other built a hidden class with
the class-file API for each query. Both the generator and the kernels were warm. Figures are CPU ms
of the whole process, JIT compiler included: the range of three runs' medians of nine queries. The
32-core machine was busy (load average 30 to 57).

| Rows on the node | Shared kernels | Generated loop |
|---|---|---|
| 0 | 1.1 to 1.4 | 3.2 to 4.0 |
| 1 million | 4.3 to 4.9 | 41 to 44 |
| 10 million | 32 to 39 | 66 to 114 |
| 100 million | 301 to 329 | 230 to 248 |

A generated loop is about a third cheaper per row, and costs about 40 ms on each node. It pays from
about 35 million rows per node. On 300 nodes that is 10 billion rows, and a smaller query would pay
12 s of CPU for nothing. The program has one expression, and no NULLs, decoding or allocation.

## Decision

Expressions use shared kernels. Nothing is generated per query.

A loop that serves many scalar functions made a virtual call per row, because the JIT compiler keeps
one type profile per call site. `LoopCopies` therefore defines one hidden copy of that loop per
function. The copies are bounded by the number of functions, and stay warm from query to query.

Not tried: generating a loop for an expression that a node has already run on many millions of rows.
The larger cost today is that each kernel allocates its output: the allocating method had 13 to 28%
of the samples in `CASE`, comparison and arithmetic queries.
