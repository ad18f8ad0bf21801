package dev.skipline.server.load;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one client contributes to an atomic load.
 *
 * @param replacedLoadId a load to remove in the same commit
 * @param connectionCount the most connections over which to send {@code files}
 * @param shardCount the number of clients that contribute; this one is {@code shardIndex}
 */
public record LoadRequest(
    String table,
    String loadId,
    @Nullable String replacedLoadId,
    List<InputFile> files,
    int connectionCount,
    int shardIndex,
    int shardCount) {
  /** Opens a file, which must have the same content in each attempt. */
  public interface Opener {
    FileChannel openFile(Path path) throws IOException;
  }

  /** A file that is opened only when its turn comes. */
  public record InputFile(Path path, Opener opener) {
    public static InputFile of(Path path) {
      return new InputFile(path, FileChannel::open);
    }
  }

  /** Returns the request for a whole load of one file. */
  public static LoadRequest of(String table, String loadId, Path file) {
    return new LoadRequest(table, loadId, null, List.of(InputFile.of(file)), 1, 0, 1);
  }
}
