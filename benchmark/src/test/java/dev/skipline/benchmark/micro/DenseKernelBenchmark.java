package dev.skipline.benchmark.micro;

import dev.skipline.engine.vector.DenseKernels;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** The aggregation loops on one cached block, in nanoseconds per row. */
@OperationsPerInvocation(DenseKernelBenchmark.ROW_COUNT)
public class DenseKernelBenchmark extends Microbenchmark {
  static final int ROW_COUNT = 2048;

  /** 0 selects the SIMD form for a single group. */
  @Param({"0", "4", "32", "2048"})
  public int slotCount;

  private final long[] longs = new SplittableRandom(1).longs(ROW_COUNT, 0, 4096).toArray();
  private final double[] doubles = new SplittableRandom(2).doubles(ROW_COUNT).toArray();
  private final long[] states = new long[ROW_COUNT];
  private final double[] sums = new double[ROW_COUNT];
  private final double[] errors = new double[ROW_COUNT];
  private int[] slots;

  @Setup
  public void generateSlots() {
    slots = slotCount == 0 ? null : new SplittableRandom(3).ints(ROW_COUNT, 0, slotCount).toArray();
  }

  @Benchmark
  public void addLongs() {
    DenseKernels.addLongs(slots, longs, ROW_COUNT, 1L << 47, states);
  }

  @Benchmark
  public void addConstant() {
    DenseKernels.addConstant(slots, ROW_COUNT, 1, states);
  }

  @Benchmark
  public void addFields() {
    DenseKernels.addFields(slots, longs, ROW_COUNT, 4, 255, 0, states);
  }

  @Benchmark
  public void addDoubles() {
    DenseKernels.addDoubles(slots, doubles, ROW_COUNT, sums, errors);
  }

  @Benchmark
  public void keepGreatest() {
    DenseKernels.keepGreatest(slots, longs, ROW_COUNT, 0, states);
  }
}
