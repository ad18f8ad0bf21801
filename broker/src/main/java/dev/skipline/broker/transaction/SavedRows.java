package dev.skipline.broker.transaction;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that INSERT ... VALUES statements have added to one load. A load cannot discard an
 * input, so a rollback to a savepoint closes it, and another load receives the earlier rows.
 */
final class SavedRows implements AutoCloseable {
  private static final long MAX_BYTES = 4 << 20;

  /** Covers the record of a statement, and that of the savepoint after it. */
  private static final int STATEMENT_BYTES = 512;

  /** The rows of the statement with the 1-based {@code position} in its transaction. */
  private record Input(
      long position,
      List<Column> columns,
      List<Batch> batches,
      List<Authorization> authorizations,
      long byteCount) {}

  private final List<Input> inputs = new ArrayList<>();
  private final MemoryReservation memory;
  private long byteCount;

  SavedRows(QueryContext context) {
    memory = new MemoryReservation(context.getSessionMemory());
  }

  long getByteCount() {
    return byteCount;
  }

  int getInputCount() {
    return inputs.size();
  }

  /** Appends {@code rows} to {@code load}, and saves them if that succeeds and they fit. */
  long appendRows(
      TableLoad load, BatchCursor rows, List<Column> columns, long position, QueryContext context) {
    List<Batch> batches = new ArrayList<>();
    long[] inputBytes = {STATEMENT_BYTES};
    BatchCursor savingRows =
        () -> {
          Batch batch = rows.readBatch();
          if (batch != null) {
            inputBytes[0] += batch.estimateBytes();
            if (byteCount + inputBytes[0] <= MAX_BYTES) {
              batches.add(batch);
            }
          }
          return batch;
        };
    long rowCount = load.appendRows(savingRows, columns, context);
    if (byteCount + inputBytes[0] <= MAX_BYTES) {
      memory.setBytes(byteCount + inputBytes[0]);
      byteCount += inputBytes[0];
      inputs.add(
          new Input(position, columns, batches, context.listAuthorizations(), inputBytes[0]));
    }
    return rowCount;
  }

  /** Discards the inputs after {@code position}. */
  void discardLaterInputs(long position) {
    while (!inputs.isEmpty() && inputs.getLast().position > position) {
      byteCount -= inputs.removeLast().byteCount;
    }
    memory.setBytes(byteCount);
  }

  /** Returns whether all inputs fill only {@code columns}. */
  boolean fitsColumns(List<Column> columns) {
    return inputs.stream().map(Input::columns).distinct().allMatch(columns::containsAll);
  }

  /** Appends all inputs to the new {@code load}, each with the authorizations of its statement. */
  void replayInputs(TableLoad load, QueryContext context) {
    for (Input input : inputs) {
      context.runAuthorized(
          input.authorizations,
          () -> load.appendRows(BatchCursor.of(input.batches), input.columns, context));
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
