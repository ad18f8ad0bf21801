package dev.skipline.backup;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.io.IOException;
import java.util.List;

/**
 * The lock, the summary and the catalog of a running backup, in the order that protects its files.
 */
final class PendingBackup implements AutoCloseable {
  private final BackupRepository repository;
  private final ObjectStore store;
  private final BackupSummary summary;
  private final RepositoryLock lock;

  PendingBackup(BackupRepository repository, BackupSummary summary) throws IOException {
    this.repository = repository;
    this.summary = summary;
    store = repository.getStore();
    lock = new RepositoryLock(store, summary.name());
  }

  /** Returns once the backup may rely on the files that it finds in the repository. */
  void beginBackup(BackupListener listener) throws IOException, InterruptedException {
    // An expiration either lists this summary and is refused, or is awaited.
    store.writeObject(getSummaryKey(), CatalogCodec.encodeRecord(summary));
    try {
      // Of two clusters that found the location empty, at least one now lists the other's summary.
      BackupRepository.checkCluster(repository.listBackups(), summary.clusterId());
    } catch (IllegalArgumentException refusal) {
      store.deleteObject(getSummaryKey());
      throw refusal;
    }
    for (int attempt = 0; lock.isExpirationRunning(); attempt++) {
      if (attempt == 0) {
        listener.printNotice("waiting for a running `backup expire`");
      }
      Thread.sleep(BackupPolicy.RETRY_INTERVAL);
    }
  }

  /**
   * An expiration deletes the summary of an incomplete backup before it looks for catalogs. So it
   * either keeps the files of this catalog, or this method misses the summary.
   */
  void publishCatalog(CatalogSnapshot snapshot, List<LocalFile> files) throws IOException {
    int missingCount = repository.listMissingFiles(summary.incarnationId(), files).size();
    if (missingCount > 0) {
      throw new IOException(
          missingCount + " files were deleted from the location during the backup; run it again");
    }
    String catalogKey = BackupRepository.getCatalogKey(summary.name());
    store.writeObject(
        catalogKey, CatalogCodec.encodeRecord(new BackupContents(summary, snapshot, files)));
    if (!repository.hasSummary(summary.name())) {
      store.deleteObject(catalogKey);
      throw new IOException("backup " + summary.name() + " was expired while it ran");
    }
  }

  private String getSummaryKey() {
    return BackupRepository.getSummaryKey(summary.name());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
