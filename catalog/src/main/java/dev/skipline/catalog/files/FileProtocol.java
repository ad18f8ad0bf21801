package dev.skipline.catalog.files;

import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.codec.Tag;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The calls that write, copy and check the files of a storage node. */
public final class FileProtocol {
  /** One piece of an upload. Pieces are sent in order, and the last one publishes the file. */
  public record WriteRequest(
      int nodeId,
      UUID uploadId,
      LocalFile file,
      long offset,
      byte[] content,
      boolean isBackground) {}

  public record CopyRequest(FileId id, StorageNodeInfo target, long bytesPerSecond) {}

  /** Asks which of {@code files} the node has. It reads those in {@code verifiedFiles} whole. */
  public record CheckRequest(int nodeId, List<FileId> files, Set<FileId> verifiedFiles) {}

  /**
   * The requested files that the node has and that are not known to be damaged.
   *
   * @param hasDriveFailed whether the other requested files may return with the node's drive
   */
  public record CheckResult(List<LocalFile> files, @Tag(Tag.FIRST_HINT) boolean hasDriveFailed) {
    public CheckResult(List<LocalFile> files) {
      this(files, false);
    }
  }

  public static final RpcMethod<WriteRequest, Empty> WRITE =
      new RpcMethod<>("file.write", WriteRequest.class, Empty.class).asTransfer();

  public static final RpcMethod<CopyRequest, Empty> COPY =
      new RpcMethod<>("file.copy", CopyRequest.class, Empty.class);

  public static final RpcMethod<CheckRequest, CheckResult> CHECK =
      new RpcMethod<>("file.check", CheckRequest.class, CheckResult.class).asBulk();
  public static final RpcMethod<FileId, Empty> SUSPECT =
      new RpcMethod<>("file.suspect", FileId.class, Empty.class);

  /** A ping that fails while the node's disk hangs. */
  public static final RpcMethod<Empty, Empty> PING_DRIVE =
      new RpcMethod<>("file.pingDrive", Empty.class, Empty.class);

  /**
   * The files on a node.
   *
   * @param damagedFiles a subset of {@code files}
   * @param readOnlyFiles the subset that is on read-only drives
   */
  public record Inventory(
      int nodeId, List<FileId> files, List<FileId> damagedFiles, List<FileId> readOnlyFiles) {}

  public static final RpcMethod<Integer, Inventory> GET_INVENTORY =
      new RpcMethod<>("storage.getInventory", Integer.class, Inventory.class);

  private FileProtocol() {}

  /** Reads up to {@code length} bytes; fewer at the end of the file. */
  public static byte[] readRange(RandomAccessFile input, long offset, int length)
      throws IOException {
    byte[] content = new byte[Math.clamp(input.length() - offset, 0, length)];
    input.seek(offset);
    input.readFully(content);
    return content;
  }
}
