package dev.skipline.backup;

/**
 * What a listing shows of a backup.
 *
 * @param name sorts by the time at which the backup began
 * @param incarnationId of the catalog, within which file IDs are unique
 * @param byteCount of all its files, those that it shares with other backups included
 * @param lastErasureMillis when the catalog's latest erasure began; 0 if it had none
 * @param hasUnfinishedErasure whether its files may hold rows that an erasure had yet to purge
 */
public record BackupSummary(
    String name,
    String incarnationId,
    long timeMillis,
    long loadVersion,
    int tableCount,
    long rowCount,
    int fileCount,
    long byteCount,
    long lastErasureMillis,
    boolean hasUnfinishedErasure) {}
