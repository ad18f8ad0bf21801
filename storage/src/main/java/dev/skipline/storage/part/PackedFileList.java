package dev.skipline.storage.part;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/**
 * An immutable list of files held in arrays. A catalog has millions of files, and an object for
 * each would make garbage collection pauses long enough to depose its leader.
 */
final class PackedFileList extends AbstractList<StoredFile> implements RandomAccess {
  private static final Interner<List<Integer>> REPLICA_SETS = Interners.newWeakInterner();
  private static final int WORDS_PER_FILE = 3;

  /** For each file: the write ID, the byte count, and the index above the checksum. */
  private final long[] words;

  private final List<List<Integer>> replicaSets;
  private final long byteCount;

  private PackedFileList(List<StoredFile> files) {
    words = new long[WORDS_PER_FILE * files.size()];
    replicaSets = new ArrayList<>(files.size());
    byteCount = files.stream().mapToLong(StoredFile::byteCount).sum();
    int word = 0;
    for (StoredFile file : files) {
      words[word++] = file.id().writeId();
      words[word++] = file.byteCount();
      words[word++] =
          (long) file.id().index() << Integer.SIZE | Integer.toUnsignedLong(file.checksum());
      replicaSets.add(REPLICA_SETS.intern(List.copyOf(file.replicas())));
    }
  }

  static List<StoredFile> copyOf(List<StoredFile> files) {
    return files instanceof PackedFileList ? files : new PackedFileList(files);
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public StoredFile get(int index) {
    List<Integer> replicas = replicaSets.get(index);
    int word = WORDS_PER_FILE * index;
    FileId id = new FileId(words[word], (int) (words[word + 2] >> Integer.SIZE));
    return new StoredFile(id, words[word + 1], (int) words[word + 2], replicas);
  }

  @Override
  public int size() {
    return replicaSets.size();
  }
}
