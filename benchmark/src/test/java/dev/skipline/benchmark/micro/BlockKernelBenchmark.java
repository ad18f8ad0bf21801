package dev.skipline.benchmark.micro;

import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.BitmapKernels;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;

/** The SIMD loops that prepare one cached block for aggregation, in nanoseconds per row. */
@OperationsPerInvocation(BlockKernelBenchmark.ROW_COUNT)
public class BlockKernelBenchmark extends Microbenchmark {
  static final int ROW_COUNT = 2048;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] bitmap = random.longs(ROW_COUNT / Long.SIZE).toArray();
  private final int[] codes = random.ints(ROW_COUNT + Long.SIZE, 0, 8).toArray();
  private final long[] longs = random.longs(ROW_COUNT, 0, 4096).toArray();
  private final double[] doubles = random.doubles(ROW_COUNT).toArray();
  private final boolean[] nulls = new boolean[ROW_COUNT];

  @Setup
  public void generateNulls() {
    random.ints(ROW_COUNT / 10, 0, ROW_COUNT).forEach(row -> nulls[row] = true);
  }

  @Benchmark
  public int countBits() {
    return BitmapKernels.countBits(bitmap, 0, bitmap.length);
  }

  @Benchmark
  public int listSetBits() {
    int count = 0;
    for (int word = 0; word < bitmap.length; word++) {
      count = BitmapKernels.appendSetBits(bitmap[word], word * Long.SIZE, codes, count);
    }
    return count;
  }

  @Benchmark
  public int countEqual() {
    return DenseKernels.countEqual(codes, ROW_COUNT, 3);
  }

  @Benchmark
  public int countFlags() {
    return DenseKernels.countFlags(nulls, ROW_COUNT);
  }

  @Benchmark
  public void spreadOverReplicas() {
    DenseKernels.spreadOverReplicas(codes, ROW_COUNT, 8, codes);
  }

  @Benchmark
  public boolean checkLongRange() {
    return DenseKernels.fitInBits(longs, ROW_COUNT, 22);
  }

  @Benchmark
  public boolean checkDoubleRange() {
    return DenseKernels.areWithin(doubles, ROW_COUNT, 1);
  }

  @Benchmark
  public void replaceNulls() {
    DenseKernels.replaceNulls(longs, nulls, ROW_COUNT, 0, longs);
  }

  @Benchmark
  public void convertToSortKeys() {
    DenseKernels.convertToSortKeys(doubles, ROW_COUNT, false, longs);
  }
}
