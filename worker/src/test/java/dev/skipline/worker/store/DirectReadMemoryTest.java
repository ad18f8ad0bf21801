package dev.skipline.worker.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectReadMemoryTest {
  /** Prints the growth of the process's memory, in KiB, while 400 MiB are scrubbed. */
  public static void main(String[] arguments) throws IOException {
    FileStore store = new FileStore(Path.of(arguments[0]));
    byte[] content = new byte[(4 << 20) + 1];
    LocalFile file = LocalFile.of(new FileId(1, 0), content);
    store.publishFile(Files.write(store.getTemporaryDirectory().resolve("upload"), content), file);
    long initialKibibytes = readAnonymousKibibytes();
    for (int pass = 0; pass < 100; pass++) {
      var _ =
          FileVerifier.isIntactOnDisk(
              store.getPath(file), file, _ -> {}, DiskScheduler.SHARED.getScrubAccount());
    }
    System.out.print(readAnonymousKibibytes() - initialKibibytes);
  }

  private static long readAnonymousKibibytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceFirst("(?s).*RssAnon:\\s*(\\d+).*", "$1"));
  }

  @Test
  void scrubbingRetainsNoNativeMemory(@TempDir Path directory) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx64m",
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            directory.toString());
    // Keeps malloc from returning a page-aligned buffer by chance, which would end a leak.
    builder.environment().put("MALLOC_MMAP_THRESHOLD_", "131072");
    try (InputStream output =
        builder.redirectError(ProcessBuilder.Redirect.INHERIT).start().getInputStream()) {
      assertThat(Long.parseLong(new String(output.readAllBytes(), UTF_8))).isLessThan(150_000);
    }
  }
}
