package dev.skipline.backup;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.util.List;

/**
 * The catalog of a complete backup.
 *
 * @param snapshot the result of {@link BackupState#extractContents}
 * @param files every file of the snapshot's parts, once
 */
public record BackupContents(
    BackupSummary summary, CatalogSnapshot snapshot, List<LocalFile> files) {}
