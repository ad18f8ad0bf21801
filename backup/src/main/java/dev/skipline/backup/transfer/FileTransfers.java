package dev.skipline.backup.transfer;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The transfers of one file, which a storage node runs, or a command in its stead. */
public final class FileTransfers {
  static final Duration PIECE_TIMEOUT = Duration.ofSeconds(60);

  /** A result of {@link #confirmDamage}. */
  public enum ObjectState {
    INTACT,
    MISSING,
    DAMAGED
  }

  private interface PieceSink {
    /** The next piece may overwrite {@code content}. */
    void writePiece(long offset, byte[] content);
  }

  interface ReplicaWriter {
    CompletableFuture<Empty> writePiece(StorageNodeInfo target, FileProtocol.WriteRequest request);
  }

  private FileTransfers() {}

  static CompletableFuture<Empty> sendPiece(
      RpcClient rpc, StorageNodeInfo target, FileProtocol.WriteRequest request) {
    return rpc.call(target.address(), FileProtocol.WRITE, request, PIECE_TIMEOUT);
  }

  static void uploadFile(
      ObjectStore store, String key, LocalFile file, VerifyingStream.PieceSource source) {
    try {
      store.putObject(
          key, file.byteCount(), () -> new VerifyingStream(file, "file " + file.id(), source));
    } catch (IOException failure) {
      throw SqlException.fromIoFailure(
          "cannot copy file " + file.id() + " to the backup location", failure);
    }
  }

  /** Throws DATA_CORRUPTED if the object is missing or damaged. */
  public static void verifyObject(ObjectStore store, String key, LocalFile file)
      throws IOException {
    readObject(store, key, file, (_, _) -> {});
  }

  /**
   * Decides the state of an object whose verification has failed. It is damaged only if two reads
   * return the same wrong content of the right length.
   */
  public static ObjectState confirmDamage(ObjectStore store, String key, LocalFile file)
      throws IOException {
    Set<HashCode> wrongDigests = new HashSet<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      try (var input = new HashingInputStream(Hashing.sha256(), store.openObject(key))) {
        try {
          readContent(input, key, file, (_, _) -> {});
          return ObjectState.INTACT;
        } catch (SqlException _) {
          wrongDigests.add(input.hash());
        }
      } catch (NoSuchFileException _) {
        return ObjectState.MISSING;
      }
    }
    if (wrongDigests.size() > 1) {
      throw new IOException("two reads of " + key + " returned different content");
    }
    return ObjectState.DAMAGED;
  }

  /** Reads the object once for all targets; see {@link #verifyObject}. */
  static DownloadResult downloadFile(
      ObjectStore store,
      String key,
      LocalFile file,
      List<StorageNodeInfo> targets,
      boolean isBackground,
      ReplicaWriter writer)
      throws IOException {
    UUID uploadId = UUID.randomUUID();
    Map<Integer, String> failuresByNode = new HashMap<>();
    readObject(
        store,
        key,
        file,
        (offset, content) -> {
          Map<Integer, CompletableFuture<Empty>> calls = new HashMap<>();
          for (StorageNodeInfo target : targets) {
            if (!failuresByNode.containsKey(target.id())) {
              var request =
                  new FileProtocol.WriteRequest(
                      target.id(), uploadId, file, offset, content, isBackground);
              calls.put(target.id(), writer.writePiece(target, request));
            }
          }
          calls.forEach((nodeId, call) -> {
            try {
              var _ = SqlException.joinFuture(call);
            } catch (SqlException failure) {
              failuresByNode.put(nodeId, failure.getMessage());
            }
          });
        });
    return new DownloadResult(failuresByNode);
  }

  private static void readObject(ObjectStore store, String key, LocalFile file, PieceSink sink)
      throws IOException {
    try (InputStream input = store.openObject(key)) {
      readContent(input, key, file, sink);
    } catch (NoSuchFileException _) {
      throw SqlException.of(SqlState.DATA_CORRUPTED, "%s is missing", key);
    }
  }

  private static void readContent(InputStream input, String key, LocalFile file, PieceSink sink)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(BackupProtocol.PIECE_BYTES, file.byteCount())];
    VerifyingStream content =
        new VerifyingStream(file, key, offset -> readPiece(input, key, file, offset, buffer));
    for (long offset = 0; offset < file.byteCount(); offset += BackupProtocol.PIECE_BYTES) {
      sink.writePiece(offset, content.readPiece());
    }
  }

  /** The listing gave the object's length, so another length is a fault of the read. */
  private static byte[] readPiece(
      InputStream input, String key, LocalFile file, long offset, byte[] buffer)
      throws IOException {
    int length = (int) Math.min(BackupProtocol.PIECE_BYTES, file.byteCount() - offset);
    byte[] content = length == buffer.length ? buffer : new byte[length];
    if (input.readNBytes(content, 0, length) < length) {
      throw new IOException(key + " ended before its " + file.byteCount() + " bytes");
    }
    if (offset + length == file.byteCount() && input.read() >= 0) {
      throw new IOException(key + " was read with more than its " + file.byteCount() + " bytes");
    }
    return content;
  }
}
