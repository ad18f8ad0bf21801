package dev.skipline.broker.stage;

import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.engine.exchange.GroupMerge;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The running form of a {@link StagePlan}. Only the query's thread uses it. It keeps its outputs
 * until it is closed, so that a lost output of a later stage costs only that task.
 */
interface Stage extends AutoCloseable {
  /** Runs the tasks that have no output, after those of its inputs. */
  void completeOutputs();

  /** Returns the accepted outputs, in the order of their buckets if tasks have distinct buckets. */
  List<StageOutput> listOutputs();

  /** Drops the outputs with {@code resultIds}, so that {@link #completeOutputs} replaces them. */
  void discardOutputs(Set<UUID> resultIds);

  /**
   * Returns a number that grows whenever a bucket may come to hold other rows than before; for
   * round-robin buckets, all of them together. What was computed from earlier outputs must then be
   * discarded.
   */
  int getEpoch();

  /** Whether a loss in this complete stage, or below it, can change {@link #getEpoch}. */
  default boolean mayChangeEpoch() {
    return false;
  }

  /** Whether replacing a lost output of this complete stage can discard its other outputs. */
  default boolean mayRestart() {
    return false;
  }

  /** Returns what turns the outputs into rows, if they are partial aggregates. */
  default @Nullable GroupMerge getMerge() {
    return null;
  }

  /**
   * Whether the rows of a bucket tend to be on one node, since they come from a bucket of an index.
   */
  default boolean followsIndexBuckets() {
    return false;
  }

  @Override
  void close();
}
