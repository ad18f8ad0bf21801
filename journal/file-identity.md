# File identity

## Problem

Copying one intact segment over another on one node made `sum()` return the other table's rows. Every block
matched its checksum, because the checksums travel with the blocks.

The first idea was to compare the whole-file CRC32C, which the catalog and the file name already hold. That is
not enough. Data followed by its own CRC leaves the CRC register in a constant state, so:

- Every segment of one 4 KiB block has the same whole-file CRC32C (`21776470` in file names).
- A manifest's depends only on its header, since each column block ends with its own CRC32C.
- A longer segment's does depend on all blocks. It loses one bit, because the polynomial has the factor x + 1.

So the scrubber could never find such a swap among small files either. On the previous release, the test with a
swapped small segment and manifest waited 2 minutes for a repair that did not come.

## Options

| Option | Verdict |
|---|---|
| Put the file ID into a new format version | Protects no existing file, so a second mechanism is needed anyway. |
| Read the whole file when it is opened | A cold point lookup would read tens of megabytes. |
| Derive the whole-file CRC32C from the block checksum table | Chosen for segments of several blocks. It reads 0.1% of the file, mostly within the tail that opening reads already, and holds for old files against the catalog's record. |
| A second hash in the file name | Simple, but tools and the fault harness parse `ID.CRC32C`, and an upgrade would rename every file. |
| A second hash in the catalog | Needs a backfill for old files, and more bytes in every scan request. |
| A second hash in a log on the node | Chosen for the other files: CRC-32, whose polynomial differs. |

The log is not fsynced. A file without a record is the same case as a file of an earlier release, and that path
must exist anyway.

## Files without a record

Trusting the content at the first start would miss a swap made before the upgrade. The only evidence left is the
other replicas, so the node compares fingerprints with them before it serves the file, and the majority wins.

- A vote on the leader, after the inventory, was rejected: a broker could cache a wrong partial result first.
- Waiting for a majority without exception would make the last copy unreadable for good. An uncontradicted copy is
  therefore served while the other replicas are down, and compared when they return.
- One against one with the third replica down blocks both copies.

## Large manifests

A manifest of a large, wide part has megabytes, and a query reads a few columns of it. Hashing all of it on each
read would slow cold queries. The record therefore holds the modification time at which the content matched, and
the hash is skipped while that is unchanged. Kernel times have the resolution of a timer tick, so two files of one
load often share one, and `cp -p` would pass. The node sets a random nanosecond when it publishes a file. `ctime`
cannot be forged, but `chown` and hard-link backups change it for all files at once.

## Errors that are not damage

`EMFILE` made the scrubber mark every file as corrupt until a restart. Java has no errno, and messages depend on
the locale. A failed open now counts as damage only if `stat` or `access`, which need no descriptor, fail too. A
failed read counts as damage, but damaged files are verified again every 10 s.

## Other clusters

Requests name a file by its ID alone, so a node of another cluster with the same secret answered with its own file of
that ID. [The durability review](durability-review.md) fixed that in the RPC layer.
