package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;

/** Charges the steps and temporary tables of a {@link SessionCatalog}. Not thread-safe. */
final class StagingMemory {
  private final MemoryReservation reservation;
  private final List<Long> bytesByStep = new ArrayList<>();
  private long temporaryBytes;

  StagingMemory(MemoryBudget budget) {
    reservation = new MemoryReservation(budget);
  }

  /** Throws, and changes nothing, if the session has no memory for {@code command}. */
  void addStep(CatalogCommand command) {
    long byteCount = estimateBytes(CatalogCommand.class, command);
    reservation.addBytes(byteCount);
    bytesByStep.add(byteCount);
  }

  /** Releases all but the first {@code stepCount} steps. */
  void rollBackSteps(int stepCount) {
    while (bytesByStep.size() > stepCount) {
      reservation.addBytes(-bytesByStep.removeLast());
    }
  }

  /** Releases the steps. It follows the commit, so it never raises the charge and cannot fail. */
  void finishTransaction(TemporaryTables remainingTables) {
    long byteCount = 0;
    for (Table table : remainingTables.tables()) {
      byteCount += estimateBytes(TableSchema.class, table.schema());
      for (PartSet parts : table.partsByProjection().values()) {
        byteCount += parts.streamParts().mapToLong(part -> estimateBytes(Part.class, part)).sum();
      }
    }
    bytesByStep.clear();
    temporaryBytes = Math.min(byteCount, reservation.getUsedBytes());
    reservation.setBytes(temporaryBytes);
  }

  void dropTemporaryTables() {
    reservation.addBytes(-temporaryBytes);
    temporaryBytes = 0;
  }

  private static <T> long estimateBytes(Class<T> type, T value) {
    return RecordCodec.encodeMessage(type, value).decodedBytes();
  }
}
