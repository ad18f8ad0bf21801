package dev.skipline.backup.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.backup.store.StoreLocation;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The calls with which a backup or restore has storage nodes move files. A location can be any
 * directory, so the forms of the keys keep a caller from reading or replacing a node's other files.
 */
final class BackupProtocol {
  /** The unit of reads and of writes to replicas. Direct I/O needs it aligned. */
  static final int PIECE_BYTES = 1 << 20;

  private static final Pattern FILE_KEY =
      Pattern.compile("files/[^/]+/\\p{XDigit}{2}/[-\\d]+(\\.\\p{XDigit}{8}){2}\\.\\p{XDigit}{16}");
  private static final Pattern EXISTING_KEY = Pattern.compile("backups/[^/]+\\.(summary|catalog)");
  private static final Pattern SCRATCH_KEY = Pattern.compile("locks/probe-[^/]+");

  /** Asks whether the node can read {@code existingKey}, and write {@code scratchKey}. */
  record ProbeRequest(StoreLocation location, String existingKey, @Nullable String scratchKey) {
    ProbeRequest {
      checkKey(EXISTING_KEY, existingKey);
      if (scratchKey != null) {
        checkKey(SCRATCH_KEY, scratchKey);
      }
    }
  }

  /** Has a null {@code failure} if the node can use the store. */
  record ProbeResult(@Nullable String failure) {}

  record UploadRequest(StoreLocation location, String key, LocalFile file) {
    UploadRequest {
      checkKey(FILE_KEY, key);
    }
  }

  /** Reads and verifies an object, and stores it as {@code file} on each of {@code targets}. */
  record DownloadRequest(
      StoreLocation location,
      String key,
      LocalFile file,
      List<StorageNodeInfo> targets,
      boolean isBackground) {
    DownloadRequest {
      checkKey(FILE_KEY, key);
    }
  }

  record ReadRequest(FileId id, long offset) {}

  record Piece(byte[] content) {}

  static final RpcMethod<ProbeRequest, ProbeResult> PROBE =
      new RpcMethod<>("backup.probe", ProbeRequest.class, ProbeResult.class);
  static final RpcMethod<UploadRequest, Empty> UPLOAD =
      new RpcMethod<>("backup.upload", UploadRequest.class, Empty.class);
  static final RpcMethod<DownloadRequest, DownloadResult> DOWNLOAD =
      new RpcMethod<>("backup.download", DownloadRequest.class, DownloadResult.class);
  static final RpcMethod<ReadRequest, Piece> READ =
      new RpcMethod<>("backup.read", ReadRequest.class, Piece.class).asTransfer();

  private BackupProtocol() {}

  private static void checkKey(Pattern pattern, String key) {
    checkArgument(pattern.matcher(key).matches(), "key %s does not match %s", key, pattern);
  }
}
