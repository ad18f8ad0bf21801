package dev.skipline.storage.part;

/**
 * The cluster-wide name of an immutable file. It is never reused for other content.
 *
 * @param writeId the catalog's ID of the load or rewrite that created the file
 * @param index unique within that write
 */
public record FileId(long writeId, int index) {
  @Override
  public String toString() {
    return writeId + "-" + index;
  }
}
