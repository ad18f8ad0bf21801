package dev.skipline.backup;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.util.List;

/**
 * The catalog of a complete backup.
 *
 * @param files every file of the snapshot's parts, once
 * @param erasingTableIds the tables with an unfinished erasure, which a restore begins again
 */
public record BackupContents(
    BackupSummary summary,
    CatalogSnapshot snapshot,
    List<LocalFile> files,
    List<Long> erasingTableIds) {}
