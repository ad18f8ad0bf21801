package dev.skipline.cli.load;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * What one client contributes to an atomic load.
 *
 * @param replacedLoadIds the loads to remove in the same commit
 * @param connectionCount the most connections over which to send {@code files}
 * @param shardCount the number of clients that contribute; this one is {@code shardIndex}
 */
public record LoadRequest(
    String table,
    String loadId,
    List<String> replacedLoadIds,
    List<InputFile> files,
    int connectionCount,
    int shardIndex,
    int shardCount) {

  /** Opens a file, which must have the same content in each attempt. */
  public interface Opener {
    SeekableByteChannel openFile() throws IOException;

    /** Throws if the file has changed since it was first opened. */
    default void checkUnchanged() throws IOException {}

    /** Returns the directories in which to look for Hive partition values. */
    default String findPartitionPath() throws IOException {
      return "";
    }
  }

  /** A file that is opened only when its turn comes. */
  public record InputFile(String name, Opener opener) {
    public static InputFile of(Path path) {
      return new InputFile(path.toString(), new LocalInputFile(path));
    }
  }

  /** Returns the request for a whole load of one file. */
  public static LoadRequest of(String table, String loadId, Path file) {
    return new LoadRequest(table, loadId, List.of(), List.of(InputFile.of(file)), 1, 0, 1);
  }
}
