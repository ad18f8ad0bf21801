package dev.skipline.catalog.files;

/**
 * One drive of a storage node.
 *
 * @param problem why it is not online; otherwise empty
 * @param usableBytes the space left for new files; 0 if it takes none
 * @param freeBytes the free space of its file system
 */
public record DriveReport(
    String path,
    State state,
    String problem,
    long storedBytes,
    long usableBytes,
    long freeBytes,
    long totalBytes) {
  /** What a node can do with a drive. */
  public enum State {
    ONLINE,
    /** Its files are served until they have been copied elsewhere. */
    READ_ONLY,
    /** Its files count as lost. */
    FAILED
  }
}
