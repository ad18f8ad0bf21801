package dev.skipline.core.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The arrays of one block's vectors, which the next block reuses while they are in the CPU cache. A
 * kernel <i>takes</i> the arrays of its result and its temporaries, and must not keep them. They
 * may be longer than requested. Outside {@link #callReusing}, each is a new array.
 */
public final class ScratchArrays {
  private static final int MIN_REUSED_LENGTH = 256;
  private static final long MAX_BYTES = 2 << 20;
  private static final ScopedValue<ScratchArrays> CURRENT = ScopedValue.newInstance();
  private static final ScratchArrays UNBOUND = new ScratchArrays(0);

  private final Pool<long[]> longs = new Pool<>(Long.BYTES, long[]::new, array -> array.length);
  private final Pool<double[]> doubles =
      new Pool<>(Double.BYTES, double[]::new, array -> array.length);
  private final Pool<int[]> ints = new Pool<>(Integer.BYTES, int[]::new, array -> array.length);
  private final Pool<byte[]> bytes = new Pool<>(Byte.BYTES, byte[]::new, array -> array.length);
  private final long maxBytes;
  private long retainedBytes;

  public ScratchArrays() {
    this(MAX_BYTES);
  }

  private ScratchArrays(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Runs {@code work}, which overwrites the vectors that the previous call returned. */
  public <T> T callReusing(Supplier<T> work) {
    longs.takenCount = 0;
    doubles.takenCount = 0;
    ints.takenCount = 0;
    bytes.takenCount = 0;
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** Like {@link #callReusing}, for work without a result. */
  public void runReusing(Runnable work) {
    callReusing(() -> {
      work.run();
      return this;
    });
  }

  /** Runs {@code work} with new arrays, so that its result can be kept. */
  public static <T> T callAllocating(Supplier<T> work) {
    return ScopedValue.where(CURRENT, UNBOUND).call(work::get);
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns an array whose first {@code length} elements are 0. */
  public static long[] takeLongs(int length) {
    long[] array = takeUninitializedLongs(length);
    Arrays.fill(array, 0, length, 0);
    return array;
  }

  public static long[] takeUninitializedLongs(int length) {
    return CURRENT.orElse(UNBOUND).longs.takeArray(length);
  }

  /** Returns an array whose first {@code length} elements are 0. */
  public static double[] takeDoubles(int length) {
    double[] array = takeUninitializedDoubles(length);
    Arrays.fill(array, 0, length, 0);
    return array;
  }

  public static double[] takeUninitializedDoubles(int length) {
    return CURRENT.orElse(UNBOUND).doubles.takeArray(length);
  }

  /** Returns an array whose first {@code length} elements are 0. */
  public static int[] takeInts(int length) {
    int[] array = takeUninitializedInts(length);
    Arrays.fill(array, 0, length, 0);
    return array;
  }

  public static int[] takeUninitializedInts(int length) {
    return CURRENT.orElse(UNBOUND).ints.takeArray(length);
  }

  public static byte[] takeUninitializedBytes(int length) {
    return CURRENT.orElse(UNBOUND).bytes.takeArray(length);
  }

  /** Like {@link Vector#selectRows}, into taken arrays. */
  public static Vector selectRows(Vector source, int[] rows, int count) {
    if (source instanceof ObjectVector) {
      return source.selectRows(rows, count);
    }
    boolean[] nulls = NullFlags.selectRows(source.nulls(), rows, count);
    if (source instanceof TextVector text) {
      return new TextVector(
          count,
          text.bytes(),
          selectInts(text.starts(), rows, count),
          selectInts(text.ends(), rows, count),
          nulls);
    }
    return source instanceof LongVector numbers
        ? new LongVector(count, selectLongs(numbers.values(), rows, count), nulls)
        : new DoubleVector(
            count, selectDoubles(((DoubleVector) source).values(), rows, count), nulls);
  }

  private static int[] selectInts(int[] values, int[] rows, int count) {
    int[] selected = takeUninitializedInts(count);
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return selected;
  }

  private static long[] selectLongs(long[] values, int[] rows, int count) {
    long[] selected = takeUninitializedLongs(count);
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return selected;
  }

  private static double[] selectDoubles(double[] values, int[] rows, int count) {
    double[] selected = takeUninitializedDoubles(count);
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return selected;
  }

  /** The arrays of one element type, in the order in which a call takes them. */
  private final class Pool<A> {
    private final int elementBytes;
    private final IntFunction<A> allocator;
    private final ToIntFunction<A> lengths;
    private final List<A> arrays = new ArrayList<>(0);
    int takenCount;

    Pool(int elementBytes, IntFunction<A> allocator, ToIntFunction<A> lengths) {
      this.elementBytes = elementBytes;
      this.allocator = allocator;
      this.lengths = lengths;
    }

    A takeArray(int length) {
      int oldLength = takenCount < arrays.size() ? lengths.applyAsInt(arrays.get(takenCount)) : 0;
      if (oldLength >= Math.max(1, length)) {
        return arrays.get(takenCount++);
      }
      // The next blocks differ a little in size.
      long newLength = length + length / 8L;
      long addedBytes = (newLength - oldLength) * elementBytes;
      if (length < MIN_REUSED_LENGTH || retainedBytes + addedBytes > maxBytes) {
        return allocator.apply(length);
      }
      retainedBytes += addedBytes;
      A array = allocator.apply((int) newLength);
      if (takenCount < arrays.size()) {
        arrays.set(takenCount, array);
      } else {
        arrays.add(array);
      }
      takenCount++;
      return array;
    }
  }
}
