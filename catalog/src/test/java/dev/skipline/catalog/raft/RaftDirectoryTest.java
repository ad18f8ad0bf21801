package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftDirectoryTest {
  @Test
  void keepsEveryLogThatIsMovedAside(@TempDir Path dataDirectory) throws IOException {
    RaftDirectory directory =
        new RaftDirectory(Files.createDirectory(dataDirectory.resolve("raft")));
    List<String> names = List.of("raft-superseded", "raft-superseded-2", "raft-superseded-3");
    for (String name : names) {
      Files.writeString(directory.path().resolve("log"), name);
      directory.moveAside("raft-superseded");
    }

    assertThat(directory.path()).isEmptyDirectory();
    for (String name : names) {
      assertThat(dataDirectory.resolve(name).resolve("log")).hasContent(name);
    }
  }
}
