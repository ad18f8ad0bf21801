package dev.skipline.core.memory;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Arrays;

/** One operator's share of a {@link MemoryBudget}, reserved in steps. Not thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private static final long STEP_BYTES = 16 << 10;

  private final MemoryBudget budget;
  private long usedBytes;
  private long reservedBytes;

  public MemoryReservation(MemoryBudget budget) {
    this.budget = budget;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Accounts for {@code bytes} about to be allocated, or freed if negative. */
  public void addBytes(long bytes) {
    setBytes(usedBytes + bytes);
  }

  /** Throws OUT_OF_MEMORY unless a short-lived allocation of {@code bytes} fits. */
  public void checkAvailable(long bytes) {
    addBytes(bytes);
    addBytes(-bytes);
  }

  /** Sets the total in use, or throws OUT_OF_MEMORY. */
  public void setBytes(long bytes) {
    if (bytes > reservedBytes) {
      budget.reserveBytes(bytes + STEP_BYTES - reservedBytes);
      reservedBytes = bytes + STEP_BYTES;
    } else if (reservedBytes - bytes > 4 * STEP_BYTES) {
      budget.releaseBytes(reservedBytes - bytes);
      reservedBytes = bytes;
    }
    usedBytes = bytes;
  }

  /** Returns {@code array}, or a charged copy of it with at least {@code length} elements. */
  public long[] growArray(long[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 8));
  }

  public double[] growArray(double[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 8));
  }

  public int[] growArray(int[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 4));
  }

  public byte[] growArray(byte[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 1));
  }

  public boolean[] growArray(boolean[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 1));
  }

  public <T> T[] growArray(T[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, chargeGrowth(array.length, length, 8));
  }

  private int chargeGrowth(int oldLength, long minLength, int elementBytes) {
    if (minLength > 1 << 30) {
      throw SqlException.of(
          SqlState.OUT_OF_MEMORY, "operator state of %d elements exceeds 2^30", minLength);
    }
    int length = Math.clamp(2L * oldLength, (int) minLength, 1 << 30);
    // Both arrays are live during the copy.
    addBytes((long) length * elementBytes);
    addBytes(-(long) oldLength * elementBytes);
    return length;
  }

  @Override
  public void close() {
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
    usedBytes = 0;
  }
}
