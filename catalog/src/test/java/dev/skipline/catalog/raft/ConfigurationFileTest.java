package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.skipline.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationFileTest {
  @Test
  void acceptsIntactFilesAndDetectsEveryBitFlip(@TempDir Path directory) throws IOException {
    var entry = LogEntryProto.newBuilder().setTerm(7).setIndex(3000);
    for (String host : new String[] {"catalog_1", "127.0.0.1", "::1"}) {
      entry
          .getConfigurationEntryBuilder()
          .addPeers(RaftSettings.toPeer(new NodeAddress(host, 7400)).getRaftPeerProto());
    }
    Path path = Files.write(directory.resolve("raft-meta.conf"), entry.build().toByteArray());
    ConfigurationFile file = new ConfigurationFile(directory);
    file.verifyContent();
    file.writeEntry(entry.build());
    file.verifyContent();

    byte[] content = Files.readAllBytes(path);
    for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = content.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(path, damaged);
      assertThatIOException().as("bit %d", bitIndex).isThrownBy(file::verifyContent);
    }
  }
}
