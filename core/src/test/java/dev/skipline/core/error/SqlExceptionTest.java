package dev.skipline.core.error;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqlExceptionTest {
  @Test
  void lackOfSpaceIsReportedAsDiskFull() {
    IOException failure =
        catchThrowableOfType(
            IOException.class, () -> Files.write(Path.of("/dev/full"), new byte[1]));
    for (SqlException error :
        List.of(
            SqlException.from(failure),
            SqlException.from(new UncheckedIOException(failure)),
            SqlException.from(new FileSystemException("file", null, "Disk quota exceeded")),
            SqlException.fromIoFailure("cannot write", failure))) {
      assertThat(error.getState()).isEqualTo(SqlState.DISK_FULL);
      assertThat(error.getMessage()).doesNotContain("Exception");
    }
    assertThat(SqlException.from(new IOException("Input/output error")).getState())
        .isEqualTo(SqlState.IO_ERROR);
  }
}
