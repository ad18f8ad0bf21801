# Assumptions about libraries and the kernel

## Problem

The fault tests kill, pause and partition whole processes. They rarely reach a window of one fsync, so a wrong
assumption about a library can pass all of them. Each assumption below was read against the source named beside it:
the source jars of Ratis 3.3.1, netty-transport 4.2.21 and JDK 25, and the Linux manual pages. The sources of
netty-handler were not available, so its bytecode was read. Earlier findings are in
[catalog recovery](catalog-recovery.md#what-ratis-331s-source-showed) and the
[code audit](code-audit.md#assumptions-about-libraries).

## Ratis

| Assumption | Source | Result |
|---|---|---|
| A follower that answers SUCCESS has stored the entries | `ServerImplUtils.NavigableIndices` | **False for overlapping appends.** See below. |
| A truncation of the log is durable | `FileUtils.truncateFile` | **It is never forced.** `DirectorySync` syncs every renamed segment since `6eb72a0`. |
| A heartbeat's reply does not count unflushed entries | `LogAppenderDefault.handleReply` | Holds. The reply's next index includes them, but the leader ignores it. |
| A failed flush fails its append, also when a segment rolls | `SegmentedRaftLogWorker` | Holds. Closing a segment swallows errors, but `shouldFlush` has flushed before any task that is not a write. |
| Unsafe and asynchronous flushing are off | `RaftServerConfigKeys.Log` | Both default to false. |
| The term and the vote are written before the reply | `RaftServerImpl.requestVote` | Holds. |
| A crash between a snapshot and its MD5 file is harmless | `SimpleStateMachineStorage.findLatestSnapshot` | Holds. The newest snapshot with an MD5 file is loaded, and the log is purged only after both exist. |

### Overlapping appends

A follower remembers each append that awaits its flush by the first index alone. A second append with that first
index is taken for a duplicate: it waits for the first one's flush, stores nothing, and is answered with SUCCESS and
its own last index. Two cases reach this while a disk is slow:

- The leader's call times out or its connection breaks, and the retry carries more entries. The leader then counts
  a copy that does not exist.
- A new leader sends other entries for that index. The follower keeps the old ones, and may apply them as committed.
  With five members, that leader needs no vote from this follower.

`RaftTransportTest` stalls the log writer and reproduces both: the reply acknowledged index 1 while the log ended at
index 0 of the first term. No fault run had shown it; an fsync on a tmpfs takes no time.

| Option | Verdict |
|---|---|
| Turn off Ratis's composition of appends | Not built. `SegmentedRaftLog.appendImpl` then acknowledges an exact duplicate before the first copy is flushed. |
| Run one append at a time in the transport | Chosen (`dd9e52d`). A leader has one append in flight per follower, so only these overlaps wait. |

## Netty

| Assumption | Source | Result |
|---|---|---|
| A small frame cannot land between the pieces of a large one | `ChunkedWriteHandler.write` | Holds. It queues every message while its queue is not empty. |
| A channel can move to another event loop from inside `channelRead` | `AbstractChannel.deregister` | Holds. Deregistration is deferred until the handler has returned. |
| `channelActive` fires after every successful connect, so HELLO is sent | `AbstractNioChannel.fulfillConnectPromise` | Holds. |
| Regained writability shows that the socket drains | `ChannelOutboundBuffer` | Holds. It fires when the pending bytes fall below the low water mark. |
| Nagle's algorithm is off without an option | `DefaultSocketChannelConfig` | Holds. |
| A stalled TLS handshake ends | `SslHandler` | Holds, after 10 s. |

## Files

| Assumption | Source | Result |
|---|---|---|
| `ATOMIC_MOVE` replaces an existing target, and never copies | `UnixFileSystem.move`, rename(2) | Holds on Linux. It is one `rename`, and an error across file systems. |
| A rename is durable once the directory is synced | fsync(2) | Holds. `DurableFiles.moveFile` syncs the file before and the directory after. |
| A file that is listed at startup is durable | fsync(2) | **Not if the process died between the rename and the directory's sync.** `MarkerStore` and `FileStore` now sync it at startup. A repaired file could otherwise count as a replica too early. |
| An fsync through a new descriptor reports earlier write errors | fsync(2) | The page promises it, since Linux 4.13, only to descriptors that might have written the data. The code relies on the behavior of 4.17, as the guarantees state. Not tested with a failing device. |
| `mincore` reports evictions | mincore(2), `can_do_mincore` in `mm/mincore.c` | Only for a file that the process owns or may write; otherwise every page is reported as cached. Nodes create their files. The answer may also be stale, which costs a page fault. |
| Pieces of an upload arrive in order, although a peer has up to eight connections | `FileClient.uploadPieces` | Holds. Each waits for the previous reply, and the whole file's checksum is verified before the rename. |

A verified block is trusted until `mincore` finds it evicted. If it is evicted, damaged on the disk and read back
between two checks, it is used unverified. That window was left open: closing it needs a checksum on every read.

## Parquet

The page reader is our own, so it was read against `Encodings.md` of apache/parquet-format. Hardwood 1.0.1 parses
footers and decodes the delta encodings; its sources were not available, so the bytecode of `FileSchema` was read and
the rest was tested.

| Assumption | Source | Result |
|---|---|---|
| Runs are packed from the least significant bit, and the last may be padded | `Encodings.md` | Holds. |
| A dictionary page comes first, and later pages may fall back to plain | `Encodings.md` | Holds. A column is read as codes only if all its pages use the dictionary. |
| A file with only the legacy converted types has logical types too | `FileSchema.effectiveLogicalType` | Holds. Otherwise an old decimal would load unscaled. |
| Other writers' files decode to what was written | 292 random files of pyarrow 25, DuckDB 1.5, Polars 1.44 and fastparquet 2026.9 | Holds for 12.4 million values. |

The files had random types, extreme values, NULL patterns, codecs, encodings, page versions and page sizes. Twelve
columns differed from their input, and pyarrow read the same first differing value as Skipline in each: DuckDB's
dictionary takes 0 and -0 for one value, and fastparquet wrote coarser timestamps as if they were nanoseconds.

## PostgreSQL protocol

2,000 random sequences of simple and extended messages were sent to a broker and to PostgreSQL 15. Unlike
[the first comparison](client-protocol.md#checking-against-postgresql), they had COPY with bad rows and CopyFail,
savepoints, suspended portals and read-only transactions, and the rows committed by each were compared too.

No sequence committed other rows. An earlier pass had found two mismatches, both fixed: the lifetime of
portals (`e7cc572`), and the SQLSTATE of a savepoint command outside a transaction (`3dc87b4`). These remain, all
in a statement or transaction that has already failed:

- The NoData before a failing command is omitted.
- A dead portal gives another of `25P02`, `34000`, `42P03` and `55000`, or its name can be bound again.
- An empty statement is accepted.
- A setting is reported as restored at the ROLLBACK, not at the error.

After the text decoder was rewritten (`54e95c3`), 500 random COPY inputs with 5.3 million values of every type, in
unusual spellings and quoting, stored the same rows in both systems.
