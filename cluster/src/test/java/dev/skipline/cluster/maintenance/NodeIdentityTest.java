package dev.skipline.cluster.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeIdentityTest {
  @TempDir Path directory;

  @Test
  void filesWithoutIdentityAreAcceptedOnlyIfTheDirectoryBeganEmpty() throws IOException {
    assertThatThrownBy(() -> NodeIdentity.markPending(directory, false))
        .hasMessageContaining("no node identity");

    NodeIdentity.markPending(directory, true);
    NodeIdentity.markPending(directory, false);
    assertThat(NodeIdentity.readFrom(directory)).isNull();

    new NodeIdentity("cluster-1", 7).writeTo(directory);
    assertThat(NodeIdentity.readFrom(directory)).isEqualTo(new NodeIdentity("cluster-1", 7));
  }
}
