# The base for the correctness work

## Problem

f259730 is the release. An unreleased tree had fixes for the first two sets of bugs, mixed with features. It had no
history, differed in 1,822 files, and had failed CI twice (R2, R3). Its last changes were cut off: it did not pass the lint
build, and it had code that the changelog did not list.

## Options

| Option | Verdict |
|---|---|
| Port only the fixes to f259730 | Not practical without commits to pick from. The fixes depend on the module split, the message encoding and the memory accounting, which the features share. |
| Keep the whole tree | It stores data on its own initiative, and nothing independent had tested its ways to change and delete rows. |
| Import the tree, then remove what is unfinished or changes stored rows | Chosen. |

## Removed

Commit f6b48f3 has all of it.

| Feature | Reason |
|---|---|
| Learned rollups and indexes | Unfinished, and they store data unasked. |
| Row backups, S3 input, `load -`, `--overwrite` and `--replace-range` | Unfinished, and backups delayed the deletion of files. |
| Roles, schemas, plain views and per-table grants | Unfinished. |
| `INSERT`, `DELETE`, `UPDATE`, `TRUNCATE`, erasure, temporary tables, new `ALTER TABLE` forms and mixed transactions | Deletion vectors were half built, and the manual already listed ways to lose or revive rows. Once released, their stored state would have to open for ever. |

The journal's files on these features describe that commit. The query features stay, frozen: the exchange, spilling, index
buckets, workload groups, cursors and the additional SQL. A model tested them separately; [bugs.md](bugs.md) has its finds.
