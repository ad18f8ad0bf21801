package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of file IDs held in an array. One entry can tombstone millions of files, and an
 * object for each would make garbage collection pauses long enough to depose the leader.
 */
final class PackedFileIds extends AbstractList<FileId> implements RandomAccess {
  /** For each file: the write ID, and then the index. */
  private final long[] words;

  static final class Builder {
    private long[] words = new long[2];
    private int wordCount;

    void addId(FileId id) {
      if (wordCount == words.length) {
        words = Arrays.copyOf(words, 2 * wordCount);
      }
      words[wordCount++] = id.writeId();
      words[wordCount++] = id.index();
    }

    List<FileId> build() {
      return new PackedFileIds(Arrays.copyOf(words, wordCount));
    }
  }

  private PackedFileIds(long[] words) {
    this.words = words;
  }

  static List<FileId> copyOf(List<FileId> ids) {
    if (ids instanceof PackedFileIds) {
      return ids;
    }
    Builder builder = new Builder();
    ids.forEach(builder::addId);
    return builder.build();
  }

  @Override
  public FileId get(int index) {
    return new FileId(words[2 * index], (int) words[2 * index + 1]);
  }

  @Override
  public int size() {
    return words.length / 2;
  }
}
