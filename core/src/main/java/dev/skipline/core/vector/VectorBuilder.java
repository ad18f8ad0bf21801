package dev.skipline.core.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds one vector row by row. Text is copied, so the result retains none of its sources. */
public final class VectorBuilder {
  private static final int MAX_TEXT_BYTES = Integer.MAX_VALUE - 16;
  private static final int MAX_UNCHARGED_TEXT_BYTES = 1 << 20;

  private static final int MIN_BULK_ROWS = 16;

  private final Representation representation;
  private long[] longs = {};
  private double[] doubles = {};
  private Object[] objects = {};
  private byte[] bytes = {};
  private int[] starts = {};
  private int[] ends = {};
  private boolean @Nullable [] nulls;
  private int byteCount;
  private int size;
  private int capacity;

  public VectorBuilder(DataType type, int expectedSize) {
    representation = type.getRepresentation();
    resize(expectedSize);
  }

  /** Returns a vector of boxed {@code values}. */
  public static Vector buildVector(DataType type, List<? extends @Nullable Object> values) {
    VectorBuilder builder = new VectorBuilder(type, values.size());
    values.forEach(builder::appendValue);
    return builder.build();
  }

  public int size() {
    return size;
  }

  public void appendNull() {
    int row = addRow();
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    nulls[row] = true;
  }

  public void appendLong(long value) {
    int row = addRow();
    longs[row] = value;
  }

  public void appendDouble(double value) {
    int row = addRow();
    doubles[row] = value;
  }

  /** Makes room for {@code totalBytes} of text, which the caller has charged. */
  public void reserveText(long totalBytes) {
    if (totalBytes > MAX_TEXT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "text column of one batch exceeds 2 GiB");
    }
    if (totalBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, (int) totalBytes);
    }
  }

  private void growText(long required) {
    if (required > bytes.length) {
      long grownBytes = Math.max(required, Math.min(2L * bytes.length, MAX_TEXT_BYTES));
      if (grownBytes > MAX_UNCHARGED_TEXT_BYTES) {
        TaskMemory.chargeBuffer(grownBytes);
      }
      reserveText(grownBytes);
    }
  }

  public void appendText(byte[] source, int start, int end) {
    int length = end - start;
    growText((long) byteCount + length);
    System.arraycopy(source, start, bytes, byteCount, length);
    int row = addRow();
    starts[row] = byteCount;
    byteCount += length;
    ends[row] = byteCount;
  }

  public void appendValue(@Nullable Object value) {
    if (value == null) {
      appendNull();
      return;
    }
    switch (representation) {
      case LONG -> appendLong((Long) value);
      case DOUBLE -> appendDouble((Double) value);
      case TEXT -> {
        byte[] text = ((String) value).getBytes(UTF_8);
        appendText(text, 0, text.length);
      }
      case OBJECT -> {
        int row = addRow();
        objects[row] = value;
      }
    }
  }

  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
      return;
    }
    switch (source) {
      case LongVector vector -> appendLong(vector.values()[row]);
      case DoubleVector vector -> appendDouble(vector.values()[row]);
      case TextVector vector ->
          appendText(vector.bytes(), vector.starts()[row], vector.ends()[row]);
      case ObjectVector vector -> appendValue(vector.values()[row]);
    }
  }

  public void appendVector(Vector source) {
    int count = source.size();
    if (source instanceof ObjectVector || count < MIN_BULK_ROWS) {
      for (int row = 0; row < count; row++) {
        appendRow(source, row);
      }
      return;
    }
    if (count > capacity - size) {
      resize(Math.max(Math.addExact(size, count), Math.multiplyExact(2, capacity)));
    }
    if (source instanceof TextVector text) {
      copyTexts(text);
    } else if (source instanceof LongVector vector) {
      System.arraycopy(vector.values(), 0, longs, size, count);
    } else {
      System.arraycopy(((DoubleVector) source).values(), 0, doubles, size, count);
    }
    boolean[] sourceNulls = source.nulls();
    for (int row = 0; sourceNulls != null && row < count; row++) {
      if (sourceNulls[row]) {
        nulls = nulls == null ? new boolean[capacity] : nulls;
        nulls[size + row] = true;
        if (representation == Representation.LONG) {
          longs[size + row] = 0;
        }
      }
    }
    size += count;
  }

  private void copyTexts(TextVector text) {
    int[] sourceStarts = text.starts();
    int[] sourceEnds = text.ends();
    boolean[] sourceNulls = text.nulls();
    long required = byteCount;
    for (int row = 0; row < text.size(); row++) {
      required += sourceNulls != null && sourceNulls[row] ? 0 : sourceEnds[row] - sourceStarts[row];
    }
    growText(required);
    for (int row = 0; row < text.size(); row++) {
      int length =
          sourceNulls != null && sourceNulls[row] ? 0 : sourceEnds[row] - sourceStarts[row];
      ByteWords.copyBytes(text.bytes(), sourceStarts[row], bytes, byteCount, length);
      starts[size + row] = byteCount;
      byteCount += length;
      ends[size + row] = byteCount;
    }
  }

  /** Returns the rows appended so far, without copying. Later appends do not change them. */
  public Vector build() {
    return switch (representation) {
      case LONG -> new LongVector(size, longs, nulls);
      case DOUBLE -> new DoubleVector(size, doubles, nulls);
      case TEXT -> new TextVector(size, bytes, starts, ends, nulls);
      case OBJECT -> new ObjectVector(size, objects, nulls);
    };
  }

  private int addRow() {
    if (size == capacity) {
      resize(Math.max(8, Math.multiplyExact(2, capacity)));
    }
    return size++;
  }

  private void resize(int newCapacity) {
    capacity = newCapacity;
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
    switch (representation) {
      case LONG -> longs = Arrays.copyOf(longs, capacity);
      case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
      case OBJECT -> objects = Arrays.copyOf(objects, capacity);
      case TEXT -> {
        starts = Arrays.copyOf(starts, capacity);
        ends = Arrays.copyOf(ends, capacity);
      }
    }
  }
}
