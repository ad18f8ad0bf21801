package dev.skipline.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.backup.BackupRepository.Listing;
import dev.skipline.backup.BackupRepository.State;
import dev.skipline.backup.InterleavedStore.Action;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.state.CatalogCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves the commands of one location. */
class RepositoryRaceTest extends RepositoryTestBase {
  @Test
  void backupThatIsInvisibleToAnExpirationStillWaitsForIt() throws Exception {
    storeFile(2);
    Action beginExpiration = () -> store.writeObject("locks/expire-other", new byte[1]);
    try (PendingBackup backup =
        new PendingBackup(interleave("put .*summary", beginExpiration), createSummary(20))) {
      // An interrupted thread fails where it would wait.
      BackupListener listener =
          new BackupListener() {
            @Override
            public void printNotice(String message) {
              Thread.currentThread().interrupt();
            }

            @Override
            public void setTotalBytes(long byteCount) {}

            @Override
            public void addTransferredBytes(long byteCount) {}
          };
      assertThatThrownBy(() -> backup.beginBackup(listener))
          .isInstanceOf(InterruptedException.class);
      store.deleteObject("locks/expire-other");
      assertThatThrownBy(() -> expireBackups(openRepository()))
          .hasMessageContaining(getName(20) + " is running");
      assertThat(getFilePath(2)).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing file", "truncated file", "truncated catalog"})
  void damagedBackupDisplacesNoIntactOne(String damage) throws Exception {
    createBackup(20, 2);
    switch (damage) {
      case "missing file" -> Files.delete(getFilePath(2));
      case "truncated file" -> Files.write(getFilePath(2), new byte[1]);
      default -> store.writeObject(BackupRepository.getCatalogKey(getName(20)), new byte[20]);
    }
    assertThatThrownBy(() -> expireBackups(openRepository())).hasMessageContaining(getName(20));
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void abandonedBackupDisplacesNoIntactOne() throws Exception {
    Action expireOlder =
        () ->
            assertThatThrownBy(() -> expireBackups(openRepository()))
                .hasMessageContaining(getName(20));
    try (PendingBackup backup =
        new PendingBackup(interleave("delete .*catalog", expireOlder), createSummary(20))) {
      backup.beginBackup(LISTENER);
      expireBackups(openRepository(), getName(20));
      assertThatThrownBy(() -> backup.publishCatalog(SNAPSHOT, List.of(storeFile(2))))
          .hasMessageContaining("was expired while it ran");
    }
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void catalogThatAnExpiredBackupFailsToDeleteDisplacesNoIntactOne() throws Exception {
    Action pauseBackup =
        () -> {
          invalidateLocks();
          expireBackups(openRepository());
        };
    Action failDeletion =
        () -> {
          throw new IOException("timeout");
        };
    var pausingStore = new InterleavedStore(store, "put .*catalog", pauseBackup);
    var repository =
        new BackupRepository(new InterleavedStore(pausingStore, "delete .*catalog", failDeletion));
    try (PendingBackup backup = new PendingBackup(repository, createSummary(20))) {
      backup.beginBackup(LISTENER);
      assertThatThrownBy(() -> backup.publishCatalog(SNAPSHOT, List.of(storeFile(2))))
          .hasMessageContaining("timeout");
    }
    assertThat(openRepository().selectBackup(null).name()).isEqualTo(getName(10));
    assertThat(openRepository().selectBackup(getName(20)).state()).isEqualTo(State.DAMAGED);
    assertThat(verifyBackup(20)).hasSize(1);
    assertThatThrownBy(() -> expireBackups(openRepository()))
        .hasMessageContaining("was expired while it ran");
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void backupWithoutASummaryIsCompleteWhileNoneOfItsFilesMayBeDeleted() throws Exception {
    createBackup(20, 2);
    store.deleteObject(BackupRepository.getSummaryKey(getName(20)));
    assertThat(openRepository().selectBackup(null).name()).isEqualTo(getName(20));
    DeletionList.writeList(store, List.of(requireNonNull(firstKeysByIndex.get(2))));
    assertThat(openRepository().selectBackup(null).name()).isEqualTo(getName(10));
  }

  @Test
  void expirationsExcludeEachOther() throws Exception {
    createBackup(20, 2);
    Action expireOlder =
        () ->
            assertThatThrownBy(() -> expireBackups(openRepository()))
                .hasMessageContaining("another `backup expire`");
    expireBackups(interleave("delete .*catalog", expireOlder), getName(20));
    assertThat(verifyBackup(10)).isEmpty();
  }

  @Test
  void expirationDoesNotRelyOnAListingThatOverlappedAnother() throws Exception {
    store.writeObject("locks/expire-other", new byte[1]);
    Action endExpiration = () -> store.deleteObject("locks/expire-other");
    assertThatThrownBy(() -> expireBackups(interleave("list backups/", endExpiration)))
        .hasMessageContaining("another `backup expire`");
  }

  @Test
  void backupThatBeginsDuringAnExpirationIsNotTakenForInterrupted() throws Exception {
    Action beginBackup =
        () -> {
          store.writeObject("locks/" + getName(20), new byte[1]);
          store.writeObject(
              BackupRepository.getSummaryKey(getName(20)),
              CatalogCodec.encodeRecord(createSummary(20)));
        };
    assertThatThrownBy(() -> expireBackups(interleave("list backups/", beginBackup)))
        .hasMessageContaining(getName(20) + " is running");
  }

  @Test
  void refusesTheSecondOfTwoClustersThatFoundTheLocationEmpty() throws Exception {
    var summary = new BackupSummary(getName(20), "other", "other", 0, 0, 0, 0, 0, 0, 0);
    try (PendingBackup backup = new PendingBackup(openRepository(), summary)) {
      assertThatThrownBy(() -> backup.beginBackup(LISTENER))
          .hasMessageContaining("of another cluster");
    }
    assertThat(openRepository().listBackups())
        .extracting(Listing::name)
        .containsExactly(getName(10));
  }

  @Test
  void refusesAClusterWhoseBackupWouldNotBeTheNewest() throws Exception {
    assertThatThrownBy(() -> openRepository().initializeFor(() -> createState(10)))
        .hasMessageContaining("rolled back");
    openRepository().initializeFor(() -> createState(11));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verificationKeepsAFileThatABackupHasCopiedAgain(boolean isTruncated) throws Exception {
    createBackup(20, 1, 2);
    Files.delete(getFilePath(1));
    if (isTruncated) {
      Files.write(getFilePath(1), new byte[1]);
    }
    BackupRepository repository = interleave("open files/.*", () -> createBackup(30, 1, 2));
    assertThat(
            VerificationJob.verifyBackup(
                repository, repository.readContents(getName(20)), null, true, LISTENER))
        .containsExactly(BackupRepository.getKeyPrefix(CLUSTER_ID, describeFile(1)));
    assertThat(verifyBackup(30)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"list files/", "put deletions/.*", "delete files/.*", "delete deletions/.*"})
  void expirationThatOutlivesItsLockKeepsTheFilesOfALaterBackup(String pausedCall)
      throws Exception {
    storeFile(2);
    Action pauseExpiration =
        () -> {
          invalidateLocks();
          createBackup(20, 1, 2);
          expireBackups(openRepository());
          createBackup(30, 1, 2);
        };
    expireBackups(interleave(pausedCall, pauseExpiration));
    assertThat(verifyBackup(20)).isEmpty();
    assertThat(verifyBackup(30)).isEmpty();
    assertThat(store.listObjects("files/")).hasSize(2);
    assertThat(store.listObjects("deletions/")).isEmpty();
  }

  @Test
  void expirationKeepsTheFilesThatAPausedBackupHasFound() throws Exception {
    storeFile(2);
    try (PendingBackup backup = new PendingBackup(openRepository(), createSummary(20))) {
      invalidateLocks();
      Action beginBackup =
          () -> {
            invalidateLocks();
            store.writeObject("locks/" + getName(20), new byte[1]);
            assertThat(backup.beginBackup(LISTENER)).contains(describeFile(2));
            invalidateLocks();
          };
      assertThatThrownBy(() -> expireBackups(interleave("list files/", beginBackup)))
          .hasMessageContaining(getName(20) + " began meanwhile");
      backup.publishCatalog(SNAPSHOT, List.of(describeFile(2)));
    }
    assertThat(verifyBackup(20)).isEmpty();
    assertThat(store.listObjects("deletions/")).isEmpty();
  }

  @Test
  void failedDeletionMayTakeEffectAfterLaterCommands() throws Exception {
    storeFile(2);
    Action failDeletion =
        () -> {
          throw new IOException("timeout");
        };
    assertThatThrownBy(() -> expireBackups(interleave("delete files/.*", failDeletion)))
        .hasMessageContaining("timeout");
    createBackup(20, 2);
    expireBackups(openRepository());
    createBackup(30, 2);
    assertThat(store.listObjects("files/")).hasSize(2);
    Action deleteFile = () -> Files.delete(getFilePath(2));
    BackupRepository repository = interleave("open files/.*", deleteFile);
    assertThat(
            VerificationJob.verifyBackup(
                repository, repository.readContents(getName(30)), null, false, LISTENER))
        .isEmpty();
    assertThat(verifyBackup(20)).isEmpty();
  }

  @Test
  void pausedVerificationKeepsTheCopyThatReplacedADamagedFile() throws Exception {
    byte[] damagedContent = createContent(1);
    damagedContent[0] = 1;
    Files.write(getFilePath(1), damagedContent);
    Action replaceFile =
        () -> {
          Files.delete(getFilePath(1));
          createBackup(20, 1);
        };
    BackupRepository repository = interleave("delete files/.*", replaceFile);
    assertThat(
            VerificationJob.verifyBackup(
                repository, repository.readContents(getName(10)), null, true, LISTENER))
        .hasSize(1);
    assertThat(verifyBackup(10)).isEmpty();
    assertThat(verifyBackup(20)).isEmpty();
  }

  private void invalidateLocks() throws IOException {
    for (ObjectStore.Entry lock : store.listObjects("locks/")) {
      Files.setLastModifiedTime(directory.resolve(lock.key()), FileTime.fromMillis(0));
    }
  }

  private BackupRepository interleave(String callPattern, Action action) throws IOException {
    return new BackupRepository(new InterleavedStore(store, callPattern, action));
  }
}
