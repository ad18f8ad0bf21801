package dev.skipline.backup;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The lock, the summary and the catalog of a running backup, in the order that protects its files.
 */
final class PendingBackup implements AutoCloseable {
  private final BackupRepository repository;
  private final ObjectStore store;
  private final BackupSummary summary;
  private final RepositoryLock lock;
  private final long nonce = new SecureRandom().nextLong();

  PendingBackup(BackupRepository repository, BackupSummary summary) throws IOException {
    this.repository = repository;
    this.summary = summary;
    store = repository.getStore();
    lock = new RepositoryLock(store, summary.name());
  }

  /** Announces the backup, and returns the stored files that it may rely on. */
  List<LocalFile> beginBackup(BackupListener listener) throws IOException, InterruptedException {
    // An expiration either lists this summary and is refused, or has written its DeletionList.
    store.writeObject(getSummaryKey(), CatalogCodec.encodeRecord(summary));
    try {
      // Of two clusters that found the location empty, at least one now lists the other's summary.
      BackupRepository.checkCluster(repository.listBackups(), summary.clusterId());
    } catch (IllegalArgumentException refusal) {
      store.deleteObject(getSummaryKey());
      throw refusal;
    }
    SpaceReserve.createReserve(store);
    for (int attempt = 0; lock.isExpirationRunning(); attempt++) {
      if (attempt == 0) {
        listener.printNotice("waiting for a running `backup expire`");
      }
      Thread.sleep(BackupPolicy.RETRY_INTERVAL);
    }
    return repository.listReusableFiles(summary.incarnationId());
  }

  /** Returns the key of this backup's copy of {@code file}, which no other backup writes. */
  String getFileKey(LocalFile file) {
    return BackupRepository.getFileKey(summary.incarnationId(), file, nonce);
  }

  /**
   * An expiration deletes the summary of an incomplete backup before it looks for catalogs. So it
   * either keeps the files of this catalog, or this method misses the summary.
   */
  void publishCatalog(CatalogSnapshot snapshot, List<LocalFile> files) throws IOException {
    Map<LocalFile, String> keys = repository.listFileKeys(summary.incarnationId());
    long missingCount = files.stream().filter(file -> !keys.containsKey(file)).count();
    if (missingCount > 0) {
      throw new IOException(
          missingCount + " files were deleted from the location during the backup; run it again");
    }
    String catalogKey = BackupRepository.getCatalogKey(summary.name());
    try {
      store.writeObject(
          catalogKey, CatalogCodec.encodeRecord(new BackupContents(summary, snapshot, files)));
    } catch (IOException failure) {
      // A damaged catalog would be listed as complete, and would stop every expiration.
      try {
        store.deleteObject(catalogKey);
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure);
      }
      throw failure;
    }
    if (!repository.hasSummary(summary.name())) {
      store.deleteObject(catalogKey);
      throw new IOException("backup " + summary.name() + " was expired while it ran");
    }
  }

  /** Returns why the location currently takes no writes, or null. */
  @Nullable IOException findLocationFailure() {
    return lock.findRenewalFailure();
  }

  private String getSummaryKey() {
    return BackupRepository.getSummaryKey(summary.name());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
