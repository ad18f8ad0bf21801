# Structure for parallel changes

## Problem

Four features that were removed before the release are to be ported at the same time as work on scans and scheduling. At
`b457c9a`, all of them would have edited the same few places:

- `broker/routing` had 41 classes, for replica choice, requests, scans and the stage runtime. `broker/session` had 39, for
  sessions, DDL, COPY and the query log.
- The number of a variant or enum constant was its position. Two branches that each added one last took the same number,
  and after their merge one of them moved. All numbers were pinned in one file of 1,232 lines.
- Every DDL statement was a case in `DefinitionExecutor` (340 lines) and another in `SchemaEditor`.

No behavior and no byte on the wire or on disk was to change.

## Packages

The two packages became twelve; [architecture](../docs/internals/architecture.md#modules) lists them. A script attributed the sources
with javac's tree API, and made public only the members that another of the new packages refers to. Public fields became getters.

| Cycle | Chosen | Rejected |
|---|---|---|
| A scan starts a hash exchange to merge its partials, and a stage starts scans | `RemoteMerger`, which `GroupExchange` implements | One package for both, which would keep 25 classes together |
| A statement reached into its session and the session's manager | `StatementOwner` and `QueryEnvironment`, which `SessionStatements` implements | Implementing both in `SqlSession`, which would add 17 methods to a class of 478 lines |
| Cursors belong to a transaction, but suspend the session's results | A callback | |

The cost is that three methods of `Router` and `RoutedNode` are public only for tests of scans and stages.

## Wire numbers

Enum constants and variants need a `@Tag`, and the codec refuses a type with a missing or duplicate one.

- **Record components keep implicit numbers.** Their order is that of the constructor, so two additions to one record conflict
  in the source, and a shifted number contradicts its pinned line.
- **Calls keep the hash of their name.** It never depended on order. A literal in each declaration would have had to equal that
  hash, and would say nothing more. The schema now pins the number. Collisions were checked only among the calls of one server, at
  its start; `WireSchemaTest` checks those of all constant `RpcMethod` declarations.

The old test followed only the types of calls, and so missed those that travel as bytes inside another message or form a cache key,
among them `Fragment`, `Partitioning` and `RowFilter`. A missing tag there would have failed only at run time. The test now also starts
from every class literal in code that calls the codec, which pinned 56 more lines.

To show that no number changed, the extended test first wrote the schema with the implicit numbers. Concatenated, sorted and without the
numbers of calls, it had all 1,232 old lines. A script wrote the tags from it, and the test then passed against it.

## DDL

Each statement has a `DefinitionTask`, each action of ALTER TABLE a `TableActionTask`, and each `SchemaChange` an editor. The dispatch is
still a `switch`, of one case per class. A map from statement class to task, as in Trino, would also take one shared line per statement, but the
compiler would not report a missing one. The editors stay in `catalog.state`, because a package of their own would form a cycle with `StateEditor` and
make its fields public.
