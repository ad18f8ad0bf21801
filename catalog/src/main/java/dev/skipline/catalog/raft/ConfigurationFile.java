package dev.skipline.catalog.raft;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.skipline.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * The file with the last applied membership, which outlives its log entry. Ratis writes it without
 * a checksum, so this class prepends one, as a protobuf field that Ratis skips.
 */
final class ConfigurationFile {
  private static final int CHECKSUM_FIELD_NUMBER = 1000;
  private static final int HEADER_BYTES =
      CodedOutputStream.computeFixed32Size(CHECKSUM_FIELD_NUMBER, 0);

  private final Path path;

  ConfigurationFile(Path segmentDirectory) {
    path = segmentDirectory.resolve("raft-meta.conf");
  }

  void writeEntry(LogEntryProto entry) throws IOException {
    DurableFiles.writeFile(path, prependChecksum(entry.toByteArray()));
  }

  /** Throws if the file is damaged. Without a checksum, only the peers' addresses are verified. */
  void verifyContent() throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    byte[] content = Files.readAllBytes(path);
    LogEntryProto entry = LogEntryProto.parseFrom(content);
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    boolean isIntact = configuration.getPeersCount() > 0;
    if (isIntact && !entry.getUnknownFields().asMap().isEmpty()) {
      byte[] message = Arrays.copyOfRange(content, HEADER_BYTES, content.length);
      isIntact = Arrays.equals(content, prependChecksum(message));
    }
    if (!isIntact
        || !Iterables.all(
            Iterables.concat(configuration.getPeersList(), configuration.getOldPeersList()),
            ConfigurationFile::hasMatchingAddress)) {
      throw new IOException("the Raft configuration in " + path + " is damaged");
    }
  }

  private static boolean hasMatchingAddress(RaftPeerProto peer) {
    return RaftSettings.toAddress(RaftPeerId.valueOf(peer.getId()))
        .toString()
        .equals(peer.getAddress());
  }

  private static byte[] prependChecksum(byte[] message) throws IOException {
    byte[] content = new byte[HEADER_BYTES + message.length];
    CodedOutputStream output = CodedOutputStream.newInstance(content);
    output.writeFixed32(CHECKSUM_FIELD_NUMBER, Hashing.crc32c().hashBytes(message).asInt());
    output.writeRawBytes(message);
    return content;
  }
}
