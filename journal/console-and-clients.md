# The console, and what analysts' tools need

## Editor and charts

| Option | Verdict |
|---|---|
| CodeMirror 6 | About ten ES modules that need a bundler or an import map, and it injects style elements, which the content security policy forbids. Not built. |
| Ace, from its WebJar | Chosen. Three prebuilt scripts, and a mode for strict policies. The jar is 12 MB, of which 0.6 MB is served. Its indent guides load an image, which the policy blocked; the test now fails on any such message. |
| ECharts | Twenty times uPlot's size for lines and bars. Not built. |
| uPlot | Chosen for lines. Bars stay plain elements. |

A chart is drawn only if some choice of axis and series gives each row its own point. That one rule removes both the
zigzag through several series and the chart of raw rows.

## Logins

Keeping the password in `sessionStorage` was the least work. A token signed with the user's SCRAM server key needs no state,
works on every broker, and ends with a change of password. It lasts 12 hours. [Logouts](bugs/K12-logout-and-metadata.md) later added a list of revoked tokens.

## Errors late in a result

The server drops the connection, so that no client takes a partial result for a whole one. A browser then reports only
"Failed to fetch", and may discard the bytes that it had queued. So a client can ask for a trailer instead: a zero byte, which
neither JSON nor text values contain, and the error.

## Error positions

The syntax tree has no positions, and adding them would touch every node and the binder. `ErrorPositions` instead finds the
name that the message quotes among the statement's tokens: the first use of a missing name, or the only use of another.
When that is ambiguous, there is no position.

## Drivers

Every guess from the documentation missed something that the real client sent.

| Client | What it needed beyond the expected |
|---|---|
| asyncpg | `jit`, and `oid[]` as a type. It looks up each array type that it does not know with a query whose own result had `bigint[]`, so it recursed until Python's stack ended. |
| ADBC | `typreceive != 0`, a function name compared with a number |
| psqlODBC | `indkey` under the OID of `int2vector`. As text, it read a length of 8,242 from the digits. |
| pg_dump | REPEATABLE READ, `tableoid`, twenty more empty catalogs, and PostgreSQL's own OIDs for four of them. `system` is declared an extension, or its tables would be dumped as views. |
| postgres_fdw | REPEATABLE READ and cursors |

pg_dump's empty `search_path` exposed a fault: a view's stored text was resolved on the reader's path, where a temporary table
of the same name could also have taken the place of its table. It now always names the public table.

`varchar` without a length, `regproc`, `oid` and `int2vector` are existing types with a marker in the scale or precision.
A kind of their own would have added a case to some 60 switches that treat them as text, bigint or an array.

## Parquet export

parquet-java is in the benchmark already, but would put a dozen more jars on every server. Hardwood 1.1 has a writer, and
the loader uses Hardwood. The upgrade removed two internal classes that the loader had used, for `DELTA_BYTE_ARRAY` and
Hadoop's LZ4 framing, and each became 15 lines here. Its writer was later [replaced](bugs/K10-parquet-export-memory.md).
