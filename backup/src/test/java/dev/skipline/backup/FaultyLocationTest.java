package dev.skipline.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.backup.BackupRepository.State;
import dev.skipline.backup.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands on a location that reports success with wrong answers. */
class FaultyLocationTest extends RepositoryTestBase {
  private interface ReadFault {
    byte[] alterContent(byte[] content, int readIndex) throws IOException;
  }

  /** Has no fault until one of its key patterns is set. */
  private final class FaultyStore implements ObjectStore {
    String unlistedKeys = "";
    String unwrittenKeys = "";
    String truncatedKeys = "";
    String undeletedKeys = "";
    long capacityBytes = Long.MAX_VALUE;
    ReadFault fileFault = (content, _) -> content;
    private final AtomicInteger fileReadCount = new AtomicInteger();

    @Override
    public void putObject(String key, long byteCount, Supplier<InputStream> openContent)
        throws IOException {
      if (sumBytes() + byteCount > capacityBytes) {
        throw new IOException("No space left on device");
      } else if (key.matches(truncatedKeys)) {
        store.writeObject(key, openContent.get().readNBytes((int) byteCount - 1));
      } else if (!key.matches(unwrittenKeys)) {
        store.putObject(key, byteCount, openContent);
      }
    }

    @Override
    public InputStream openObject(String key) throws IOException {
      byte[] content = store.readObject(key);
      return new ByteArrayInputStream(
          key.startsWith(BackupRepository.FILES)
              ? fileFault.alterContent(content, fileReadCount.getAndIncrement())
              : content);
    }

    @Override
    public List<Entry> listObjects(String directoryKey) throws IOException {
      return store.listObjects(directoryKey).stream()
          .filter(entry -> !entry.key().matches(unlistedKeys))
          .toList();
    }

    @Override
    public void deleteObject(String key) throws IOException {
      if (!key.matches(undeletedKeys)) {
        store.deleteObject(key);
      }
    }
  }

  private final FaultyStore faultyStore = new FaultyStore();

  @ParameterizedTest
  @ValueSource(strings = {"backups/.*", "backups/2.*", "backups/(.*-20\\..*|format)"})
  void expirationRefusesAnIncompleteListing(String unlistedKeys) throws Exception {
    createBackup(20, 2);
    faultyStore.unlistedKeys = unlistedKeys;
    assertThatThrownBy(() -> expireBackups(new BackupRepository(faultyStore)))
        .hasMessageContaining("listing");
    assertThat(verifyBackup(10)).isEmpty();
    assertThat(verifyBackup(20)).isEmpty();
  }

  @Test
  void backupWithAnUnlistedCatalogIsNotTakenForInterrupted() throws Exception {
    faultyStore.unlistedKeys = ".*catalog";
    expireBackups(new BackupRepository(faultyStore));
    assertThat(verifyBackup(10)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"files/.*", ".*catalog"})
  void expirationReportsAnIgnoredDeletion(String undeletedKeys) throws Exception {
    createBackup(20, 2);
    faultyStore.undeletedKeys = undeletedKeys;
    assertThatThrownBy(() -> expireBackups(new BackupRepository(faultyStore)))
        .hasMessageContaining("after its deletion");
  }

  @Test
  void expirationDeletesNoFileWithoutItsDeletionList() throws Exception {
    storeFile(2);
    faultyStore.unwrittenKeys = "deletions/.*";
    assertThatThrownBy(() -> expireBackups(new BackupRepository(faultyStore)))
        .hasMessageContaining("deletions/");
    assertThat(getFilePath(2)).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupFailsUnlessItsCatalogIsStored(boolean isTruncated) throws Exception {
    faultyStore.unwrittenKeys = ".*catalog";
    faultyStore.truncatedKeys = isTruncated ? ".*catalog" : "";
    assertThatThrownBy(() -> createBackup(new BackupRepository(faultyStore), 20, 2))
        .hasMessageContaining(BackupRepository.getCatalogKey(getName(20)));
    assertThat(openRepository().listBackups().getLast().state()).isEqualTo(State.INTERRUPTED);
  }

  @Test
  void verificationKeepsAFileAfterOneWrongRead() throws Exception {
    faultyStore.fileFault = (content, index) -> index == 0 ? alterByte(content, 0) : content;
    assertThat(deleteDamagedFiles()).isEmpty();
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void verificationKeepsAFileThatSeemsMissing() throws Exception {
    faultyStore.fileFault =
        (_, _) -> {
          throw new NoSuchFileException("file");
        };
    assertThat(deleteDamagedFiles()).hasSize(1);
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void verificationKeepsAFileWhoseReadsDiffer() throws Exception {
    faultyStore.fileFault = FaultyLocationTest::alterByte;
    assertThatThrownBy(this::deleteDamagedFiles).hasMessageContaining("different content");
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void verificationKeepsAFileThatIsAnsweredWithALongerDocument() throws Exception {
    faultyStore.fileFault = (content, _) -> alterByte(Arrays.copyOf(content, 500), 0);
    assertThatThrownBy(this::deleteDamagedFiles).hasMessageContaining("more than its 101 bytes");
    assertThat(verifyBackup(10)).isEmpty();
  }

  /** The list of the interrupted backup's files is larger than the reserve. */
  @Test
  void expirationFreesAFullLocation() throws Exception {
    long initialBytes = sumBytes();
    for (int index = 2; index < 5000; index++) {
      Path path =
          directory.resolve(BackupRepository.getFileKey(CLUSTER_ID, describeFile(index), 0));
      Files.write(path, createContent(index));
    }
    faultyStore.capacityBytes = sumBytes();
    expireBackups(new BackupRepository(faultyStore));
    assertThat(sumBytes()).isEqualTo(initialBytes);
    assertThat(verifyBackup(10)).isEmpty();
  }

  private long sumBytes() throws IOException {
    return store.listObjects("").stream().mapToLong(ObjectStore.Entry::byteCount).sum();
  }

  private List<String> deleteDamagedFiles() throws IOException {
    var repository = new BackupRepository(faultyStore);
    return VerificationJob.verifyBackup(
        repository, repository.readContents(getName(10)), null, true, LISTENER);
  }

  private static byte[] alterByte(byte[] content, int index) {
    content[index]++;
    return content;
  }
}
