package dev.skipline.worker.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Garbage collection finds only the files that the store lists, so the disk must hold no others.
 */
@Timeout(120)
class UntrackedFileTest {
  private static final byte[] CONTENT = new byte[100];
  private static final LocalFile KEPT_FILE = LocalFile.of(new FileId(1, 0), CONTENT);
  private static final LocalFile OTHER_FILE = LocalFile.of(new FileId(2, 0), CONTENT);

  @TempDir Path directory;

  /** Publishes into a directory without read permission, which allows a rename but no sync. */
  public static void main(String[] arguments) throws IOException {
    FileStore store = new FileStore(Path.of(arguments[0]));
    publishFile(store, KEPT_FILE);
    Path fileDirectory = store.getDrive().fileDirectory;
    Files.setPosixFilePermissions(fileDirectory, PosixFilePermissions.fromString("-wx------"));
    for (LocalFile file : List.of(KEPT_FILE, OTHER_FILE)) {
      assertThatThrownBy(() -> publishFile(store, file))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessage(fileDirectory.toString());
    }
    Files.setPosixFilePermissions(fileDirectory, PosixFilePermissions.fromString("rwx------"));
    assertOnlyKeptFileRemains(store);
  }

  @Test
  void failedDirectorySyncLeavesOnlyListedFiles() throws Exception {
    List<String> command = new ArrayList<>();
    if (Files.getAttribute(directory, "unix:uid").equals(0)) {
      String capabilities = "-dac_override,-dac_read_search";
      command.addAll(
          List.of("setpriv", "--bounding-set=" + capabilities, "--inh-caps=" + capabilities));
    }
    command.addAll(
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx64m",
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            directory.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void deletionOnReadOnlyDriveCompletesWhenItAcceptsWrites() throws Exception {
    FileStore store = new FileStore(directory);
    publishFile(store, KEPT_FILE);
    publishFile(store, OTHER_FILE);
    makeDriveReadOnly(store);
    store.deleteFile(OTHER_FILE.id());
    assertThat(store.getPath(OTHER_FILE)).exists();

    Files.delete(store.getTemporaryDirectory());
    probeUntilWritable(store.getDrive());
    assertOnlyKeptFileRemains(store);
  }

  @Test
  void deferredDeletionSkipsFileThatIsListedAgain() throws Exception {
    FileStore store = new FileStore(directory);
    Drive drive = store.getDrive();
    publishFile(store, KEPT_FILE);
    makeDriveReadOnly(store);
    store.deleteFile(KEPT_FILE.id());
    Path movedDirectory = Files.move(drive.fileDirectory, directory.resolve("moved"));
    drive.probeDrive();
    assertThat(drive.hasFailed()).isTrue();

    Files.move(movedDirectory, drive.fileDirectory);
    Files.delete(store.getTemporaryDirectory());
    probeUntilWritable(drive);
    assertOnlyKeptFileRemains(store);
  }

  private static void makeDriveReadOnly(FileStore store) throws IOException {
    Files.delete(store.getTemporaryDirectory());
    Files.createFile(store.getTemporaryDirectory());
    while (store.getDrive().acceptsWrites()) {
      store.getDrive().probeDrive();
    }
  }

  private static void probeUntilWritable(Drive drive) {
    while (!drive.acceptsWrites()) {
      drive.probeDrive();
    }
  }

  private static void publishFile(FileStore store, LocalFile file) throws IOException {
    store.publishFile(Files.write(store.getTemporaryDirectory().resolve("upload"), CONTENT), file);
  }

  private static void assertOnlyKeptFileRemains(FileStore store) {
    assertThat(store.listFiles()).containsExactly(KEPT_FILE);
    assertThat(store.getDrive().fileDirectory.toFile().list())
        .containsExactly(KEPT_FILE.getFileName());
  }
}
