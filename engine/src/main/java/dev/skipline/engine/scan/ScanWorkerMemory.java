package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;

/**
 * Charges one thread's buffers and decoded dictionaries. Their owners declare them anew for each
 * chunk, and the reservation is the largest sum so far, so an owner that is dropped needs no
 * cleanup.
 */
final class ScanWorkerMemory implements AutoCloseable {
  private final MemoryReservation reservation;
  private long chunkNumber;
  private long chunkBytes;

  ScanWorkerMemory(MemoryBudget budget) {
    reservation = new MemoryReservation(budget);
  }

  /** The share of one owner. */
  final class Charge {
    private long declaredChunkNumber;
    private long declaredBytes;

    /** Declares that the owner holds up to {@code bytes} during the current chunk. */
    void declareBytes(long bytes) {
      if (declaredChunkNumber != chunkNumber) {
        declaredChunkNumber = chunkNumber;
        declaredBytes = 0;
      }
      if (bytes > declaredBytes) {
        chunkBytes += bytes - declaredBytes;
        declaredBytes = bytes;
        if (chunkBytes > reservation.getUsedBytes()) {
          reservation.setBytes(chunkBytes);
        }
      }
    }
  }

  Charge createCharge() {
    return new Charge();
  }

  long getChunkBytes() {
    return chunkBytes;
  }

  void beginChunk() {
    chunkNumber++;
    chunkBytes = 0;
  }

  @Override
  public void close() {
    reservation.close();
  }
}
