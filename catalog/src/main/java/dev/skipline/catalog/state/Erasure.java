package dev.skipline.catalog.state;

import dev.skipline.core.codec.Tag;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE ... WITH PURGE, whose rows have left their table and are being removed from every disk
 * and cache. It holds no value and no predicate.
 *
 * @param id greater than that of every write that began before its commit
 * @param purgePosition where {@link Phase#PURGING} ended; 0 until then
 * @param cleanLoadVersion the first load version whose files lack the rows; 0 while purging
 * @param endWriteId the writes with lower IDs began before the current phase
 * @param unconfirmedNodeIds the storage nodes that the current phase has yet to check
 * @param isInLoadRecords true if its commit applied {@link LoadRecord#recordErasure}; else null
 */
public record Erasure(
    long id,
    long tableId,
    String tableName,
    long timeMillis,
    Phase phase,
    long purgePosition,
    long cleanLoadVersion,
    long endWriteId,
    List<Integer> unconfirmedNodeIds,
    @Nullable Long completionMillis,
    @Nullable Boolean isInLoadRecords) {
  /** The feature level of erasures and of the records of brokers. */
  public static final int FEATURE_LEVEL = 5;

  /** The phases, in order. */
  public enum Phase {
    /** Live or retained parts still store the rows. */
    @Tag(135)
    PURGING,
    /** Every storage node and broker deletes its files with the rows, and clears its caches. */
    @Tag(136)
    CLEARING,
    /** Every storage node does so again, since a node that was slower may have written to it. */
    @Tag(137)
    VERIFYING,
    @Tag(138)
    COMPLETE
  }

  static Erasure create(long id, long tableId, String tableName, long timeMillis) {
    return create(id, tableId, tableName, timeMillis, false);
  }

  static Erasure create(
      long id, long tableId, String tableName, long timeMillis, boolean isInLoadRecords) {
    return new Erasure(
        id,
        tableId,
        tableName,
        timeMillis,
        Phase.PURGING,
        0,
        0,
        0,
        List.of(),
        null,
        isInLoadRecords ? true : null);
  }

  /** Whether {@code part}, of this erasure's table, must be rewritten for it. */
  private boolean coversPart(Part part) {
    Part.Deletions deletions = part.deletions();
    return phase == Phase.PURGING && deletions != null && deletions.firstWriteId() < id;
  }

  /** Returns the live parts that still store its rows. */
  public List<Part> listPendingParts(CatalogState state) {
    Table table = phase == Phase.PURGING ? state.findTable(tableId) : null;
    return table == null
        ? List.of()
        : PartSets.listParts(table.partsByProjection()).stream().filter(this::coversPart).toList();
  }

  /** Returns the IDs of the later removals that took parts before those were rewritten. */
  public List<Long> listPendingRemovals(CatalogState state) {
    return state.retained().removals().values().stream()
        .filter(removal ->
            phase == Phase.PURGING
                && removal.schema().id() == tableId
                && state.retained().listParts(removal).stream().anyMatch(this::coversPart))
        .map(Removal::id)
        .toList();
  }

  /** Whether no live or retained part stores its rows. */
  public boolean isPurged(CatalogState state) {
    return listPendingParts(state).isEmpty() && listPendingRemovals(state).isEmpty();
  }

  /** Returns the open writes of its table and the backups that may still copy its rows. */
  public List<Long> listPendingWrites(CatalogState state) {
    return state.openWrites().headMap(endWriteId).entrySet().stream()
        .filter(
            write -> write.getValue() == tableId || write.getValue() == CatalogState.NO_TABLE_ID)
        .map(write -> write.getKey())
        .toList();
  }

  /** Returns the unconfirmed storage nodes that are still members of the cluster. */
  public List<Integer> listPendingNodes(CatalogState state) {
    return phase == Phase.PURGING
        ? List.copyOf(state.nodes().keySet())
        : unconfirmedNodeIds.stream().filter(state.nodes()::containsKey).toList();
  }

  /** Returns the brokers that have not cleared their caches and logs since the purge. */
  public List<ErasureLog.BrokerRecord> listPendingBrokers(CatalogState state) {
    return state.erasures().brokers().stream()
        .filter(broker ->
            phase == Phase.PURGING
                || (phase == Phase.CLEARING && broker.clearedPosition() < purgePosition))
        .toList();
  }
}
