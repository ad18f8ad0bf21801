package dev.skipline.core.vector;

import com.google.common.hash.Hashing;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.task.TaskMemory;
import java.util.AbstractList;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An array value that keeps its elements in a vector. A large constant, such as a column of a join
 * table, can thus be sent and indexed without boxing them. It also keeps the indexes built from it,
 * so a cached list is indexed once for all queries. Thread-safe.
 */
public final class VectorList extends AbstractList<@Nullable Object> {
  /** An immutable structure that is a function of the elements. */
  public interface Index {
    long estimateBytes();
  }

  private final Vector elements;
  private final Map<Class<?>, Index> indexes = new ConcurrentHashMap<>(2);
  private volatile @Nullable String digest;

  /** 0 until it is computed. */
  private int hash;

  public VectorList(Vector elements) {
    this.elements = elements;
  }

  public Vector getVector() {
    return elements;
  }

  /** Returns the index of class {@code type}. The task that builds it is charged for it. */
  public <T extends Index> T getIndex(Class<T> type, Function<Vector, T> builder) {
    Index index = indexes.get(type);
    if (index == null) {
      T built = builder.apply(elements);
      TaskMemory.retainBytes(built.estimateBytes());
      index = Objects.requireNonNullElse(indexes.putIfAbsent(type, built), built);
    }
    return type.cast(index);
  }

  /** Returns the SHA-256 digest of the encoded elements, which names them on every node. */
  public String getDigest() {
    String result = digest;
    if (result == null) {
      result =
          TaskMemory.callScoped(() ->
              Hashing.sha256().hashBytes(RecordCodec.encode(Vector.class, elements)).toString());
      digest = result;
    }
    return result;
  }

  /** Returns the heap bytes of the elements and of the indexes built so far. */
  public long estimateBytes() {
    return elements.estimateBytes()
        + indexes.values().stream().mapToLong(Index::estimateBytes).sum();
  }

  @Override
  public @Nullable Object get(int index) {
    return elements.getValue(Objects.checkIndex(index, size()));
  }

  @Override
  public int size() {
    return elements.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (other instanceof VectorList list && list != this) {
      return hashCode() == list.hashCode()
          && (getDigest().equals(list.getDigest()) || super.equals(other));
    }
    return super.equals(other);
  }

  @Override
  public int hashCode() {
    int result = hash;
    if (result == 0) {
      result =
          elements instanceof LongVector longs && longs.nulls() == null
              ? hashLongs(longs)
              : super.hashCode();
      hash = result;
    }
    return result;
  }

  private static int hashLongs(LongVector longs) {
    int result = 1;
    for (int row = 0; row < longs.size(); row++) {
      result = 31 * result + Long.hashCode(longs.values()[row]);
    }
    return result;
  }
}
