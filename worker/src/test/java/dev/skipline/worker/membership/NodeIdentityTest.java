package dev.skipline.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIdentityTest {
  @TempDir Path directory;

  @Test
  void filesWithoutIdentityAreAcceptedOnlyIfTheDirectoryBeganEmpty() throws IOException {
    assertThatThrownBy(() -> NodeIdentity.checkPending(directory))
        .hasMessageContaining("no node identity");

    Files.createDirectory(directory.resolve("identity-pending"));
    NodeIdentity.checkPending(directory);
    assertThat(NodeIdentity.readFrom(directory)).isNull();

    new NodeIdentity("cluster-1", 7).writeTo(directory);
    assertThat(NodeIdentity.readFrom(directory)).isEqualTo(new NodeIdentity("cluster-1", 7));
  }
}
