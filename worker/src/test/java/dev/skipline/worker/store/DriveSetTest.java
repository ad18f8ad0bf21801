package dev.skipline.worker.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.skipline.catalog.files.DriveReport;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DriveSetTest {
  @TempDir Path directory;

  private FileStore openStore(String dataDirectory, Path... drives) throws IOException {
    return new FileStore(
        Files.createDirectories(directory.resolve(dataDirectory)),
        new DriveOptions(List.of(drives), Long.MAX_VALUE));
  }

  private Path createDrive(String name) throws IOException {
    return Files.createDirectories(directory.resolve(name));
  }

  private static LocalFile publishFile(FileStore store, int index) throws IOException {
    byte[] content = ("file " + index).getBytes(UTF_8);
    LocalFile file = LocalFile.of(new FileId(1, index), content);
    store.publishFile(Files.write(store.getTemporaryDirectory().resolve("upload"), content), file);
    return file;
  }

  @Test
  void directoryOfSingleDriveNodeKeepsItsFilesWhenDrivesAreAdded() throws IOException {
    LocalFile earlier = publishFile(openStore("data"), 0);
    FileStore store = openStore("data", createDrive("a"));
    LocalFile later = publishFile(store, 1);

    assertThat(store.checkIdentity(earlier.id())).startsWith(directory.resolve("data"));
    assertThat(store.checkIdentity(later.id())).startsWith(directory.resolve("a"));
  }

  @Test
  void driveOfAnotherDataDirectoryIsLeftAlone() throws IOException {
    Path drive = createDrive("a");
    LocalFile file = publishFile(openStore("data", drive), 0);
    FileStore other = openStore("other", drive);

    assertThat(other.listFiles()).isEmpty();
    assertThat(other.getUsableBytes()).isZero();
    assertThat(other.getDrives().listReports())
        .singleElement()
        .extracting(DriveReport::problem)
        .asString()
        .contains("does not belong");
    assertThat(openStore("data", drive).listFiles()).containsExactly(file);
  }

  /**
   * The link's target is deeper while the volume is missing, as a directory under a mount point is.
   */
  @Test
  void mountPointOfMissingVolumeIsNotWritten() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), createDrive("volume"));
    publishFile(openStore("data", link), 0);

    Files.delete(link);
    assertThat(openStore("data", link).getUsableBytes()).isZero();
    assertThat(link).doesNotExist();

    Files.createSymbolicLink(link, createDrive("mnt/volume"));
    assertThat(openStore("data", link).getDrives().listReports().getFirst().problem())
        .contains("not on its volume");
    assertThat(link).isEmptyDirectory();

    Files.delete(link);
    Files.createSymbolicLink(link, createDrive("replacement"));
    FileStore store = openStore("data", link);
    assertThat(store.getUsableBytes()).isPositive();
    assertThat(store.getDrives().startedWithEmptiedDrive()).isTrue();
  }

  @Test
  void filesFollowFreeSpace() throws IOException {
    Path first = createDrive("a");
    FileStore store = new FileStore(createDrive("data"), new DriveOptions(List.of(first), 2000));
    for (int index = 100; index < 300; index++) {
      publishFile(store, index);
    }
    store =
        new FileStore(
            createDrive("data"), new DriveOptions(List.of(first, createDrive("b")), 2000));
    for (int index = 300; index < 600; index++) {
      publishFile(store, index);
    }

    assertThat(store.getDrives().listReports())
        .extracting(DriveReport::storedBytes)
        .containsExactly(2000L, 2000L);
    assertThat(store.getUsableBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "neither"})
  void intactDuplicateIsKept(String damagedDrive) throws IOException {
    LocalFile file = publishFile(openStore("data", createDrive("a")), 0);
    publishFile(openStore("data", createDrive("b")), 0);
    Files.writeString(createDrive(damagedDrive + "/files").resolve(file.getFileName()), "damage");
    FileStore store = openStore("data", createDrive("a"), createDrive("b"));

    store.removeDuplicates(_ -> {});
    store.removeDuplicates(_ -> {});

    assertThat(store.checkIdentity(file.id())).hasContent("file 0");
    assertThat(
            MoreFiles.listFiles(createDrive("a/files")).size()
                + MoreFiles.listFiles(createDrive("b/files")).size())
        .isOne();
  }

  @Test
  void deletionRemovesDuplicates() throws IOException {
    LocalFile file = publishFile(openStore("data", createDrive("a")), 0);
    publishFile(openStore("data", createDrive("b")), 0);

    openStore("data", createDrive("a"), createDrive("b")).deleteFile(file.id());

    assertThat(createDrive("a/files")).isEmptyDirectory();
    assertThat(createDrive("b/files")).isEmptyDirectory();
  }
}
