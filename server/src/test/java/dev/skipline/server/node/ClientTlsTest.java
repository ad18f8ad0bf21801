package dev.skipline.server.node;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTlsTest {
  @Test
  void refusesTheKeyOfAnotherCertificate(@TempDir Path directory) throws IOException {
    ClientTls.loadGeneratedContext(directory, "localhost");
    Path oldKey = Files.move(directory.resolve("tls-key.pem"), directory.resolve("old-key.pem"));
    ClientTls.loadGeneratedContext(directory, "localhost");

    assertThatIOException()
        .isThrownBy(() -> ClientTls.loadContext(directory.resolve("tls-certificate.pem"), oldKey))
        .withMessageContainingAll("old-key.pem", "check that they match");
  }
}
