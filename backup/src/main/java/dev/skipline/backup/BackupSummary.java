package dev.skipline.backup;

/**
 * What a listing shows of a backup.
 *
 * @param name the time at which it began and the ID of its write, which orders a cluster's backups
 * @param incarnationId of the catalog, within which file IDs are unique
 * @param byteCount of all its files, those that it shares with other backups included
 * @param cleanLoadVersion the cluster's backups below this load version may hold erased rows
 */
public record BackupSummary(
    String name,
    String clusterId,
    String incarnationId,
    long timeMillis,
    long loadVersion,
    int tableCount,
    long rowCount,
    int fileCount,
    long byteCount,
    long cleanLoadVersion) {}
