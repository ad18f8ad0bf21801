package dev.skipline.backup;

import static java.util.Objects.requireNonNull;

import dev.skipline.backup.store.DirectoryStore;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A location in a directory. It begins with backup 10, which has file 1. */
abstract class RepositoryTestBase {
  static final String CLUSTER_ID = "cluster";
  static final CatalogSnapshot SNAPSHOT = CatalogSnapshot.of(CatalogState.EMPTY);
  static final BackupListener LISTENER =
      new BackupListener() {
        @Override
        public void printNotice(String message) {}

        @Override
        public void setTotalBytes(long byteCount) {}

        @Override
        public void addTransferredBytes(long byteCount) {}
      };

  @TempDir Path directory;
  final Map<Integer, String> firstKeysByIndex = new HashMap<>();
  ObjectStore store;

  @BeforeEach
  void createFirstBackup() throws Exception {
    store = new DirectoryStore(directory);
    openRepository().initializeFor(() -> createState(10));
    createBackup(10, 1);
  }

  BackupRepository openRepository() throws IOException {
    return new BackupRepository(store);
  }

  void createBackup(long backupId, int... fileIndexes) throws Exception {
    createBackup(openRepository(), backupId, fileIndexes);
  }

  void createBackup(BackupRepository repository, long backupId, int... fileIndexes)
      throws Exception {
    try (PendingBackup backup = new PendingBackup(repository, createSummary(backupId))) {
      List<LocalFile> reusableFiles = backup.beginBackup(LISTENER);
      for (int index : fileIndexes) {
        if (!reusableFiles.contains(describeFile(index))) {
          storeFile(index, backup.getFileKey(describeFile(index)));
        }
      }
      backup.publishCatalog(
          SNAPSHOT, IntStream.of(fileIndexes).mapToObj(RepositoryTestBase::describeFile).toList());
    }
  }

  /** Deletes the backups {@code names}, and all others but the newest. */
  static void expireBackups(BackupRepository repository, String... names) throws IOException {
    ExpirationJob.expireBackups(repository, new ExpirationJob.Selection(List.of(names), 1, null));
  }

  List<String> verifyBackup(long backupId) throws IOException {
    BackupRepository repository = openRepository();
    return VerificationJob.verifyBackup(
        repository, repository.readContents(getName(backupId)), null, false, LISTENER);
  }

  /** Stores a file as an interrupted backup leaves it. */
  LocalFile storeFile(int index) throws IOException {
    storeFile(index, BackupRepository.getFileKey(CLUSTER_ID, describeFile(index), 0));
    return describeFile(index);
  }

  void storeFile(int index, String key) throws IOException {
    store.writeObject(key, createContent(index));
    firstKeysByIndex.putIfAbsent(index, key);
  }

  /** Returns the path of the file's first copy. */
  Path getFilePath(int index) {
    return directory.resolve(requireNonNull(firstKeysByIndex.get(index)));
  }

  static LocalFile describeFile(int index) {
    return LocalFile.of(new FileId(1, index), createContent(index));
  }

  static byte[] createContent(int index) {
    return new byte[100 + index];
  }

  static String getName(long backupId) {
    return "20260101T000000Z-" + backupId;
  }

  static BackupSummary createSummary(long backupId) {
    return new BackupSummary(getName(backupId), CLUSTER_ID, CLUSTER_ID, 0, 0, 0, 0, 0, 0, 0);
  }

  static CatalogState createState(int nextId) {
    User administrator = new User("admin", 0, "", Set.of(User.Privilege.ADMIN));
    return CatalogState.EMPTY
        .applyEntry(
            new CatalogEntry("a", 0, new CatalogCommand.Initialize(CLUSTER_ID, administrator, 1)))
        .applyEntry(new CatalogEntry("b", 0, new CatalogCommand.ReserveIds(false, nextId - 1)));
  }
}
