package dev.skipline.broker.scan;

import dev.skipline.core.codec.MessagePrefix;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.join.SharedArrays;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.ScanTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Maps the equal filters of one scan to one object, which a request then holds once. The predicates
 * that many nodes need and the scan's output expressions are encoded once for all nodes. Large
 * arrays are replaced by their digests.
 */
final class SharedFilters {
  /** Every request carries the prefix, so a predicate of few tasks is encoded for each instead. */
  private static final int MAX_UNUSED_COPIES = 4;

  private static final class Entry {
    final Filter filter;
    final int id;
    int useCount;

    Entry(Filter filter, int id) {
      this.filter = filter;
      this.id = id;
    }
  }

  /** Compares AND and OR without hashing the key lists below them. */
  private record ConnectiveKey(boolean isAnd, IntList operandIds) {}

  private final IdentityHashMap<Filter, Entry> leavesByIdentity = new IdentityHashMap<>(8);

  /** Keyed by a leaf or by a {@link ConnectiveKey}. */
  private final Map<Object, Entry> entries = new HashMap<>();

  private final MessagePrefix prefix;
  private final SharedArrays arrays = SharedArrays.createNamer();
  private final ScanOutput namedOutput;

  /** {@code maxNodeCount} is the most nodes that the tasks can go to. */
  SharedFilters(List<ScanTask> tasks, ScanOutput output, int maxNodeCount) {
    tasks.forEach(task -> findEntry(task.filter()));
    namedOutput = output.mapExpressions(arrays::rewriteExpression);
    List<Filter> commonLeaves = new ArrayList<>();
    entries.forEach((key, entry) -> {
      if (key instanceof Filter && entry.useCount > Math.max(1, maxNodeCount / MAX_UNUSED_COPIES)) {
        commonLeaves.add(entry.filter);
      }
    });
    // The scan charges the finished prefix.
    prefix =
        TaskMemory.callScoped(
            () -> MessagePrefix.encode(commonLeaves, namedOutput.streamExpressions().toList()));
  }

  MessagePrefix getPrefix() {
    return prefix;
  }

  ScanOutput getNamedOutput() {
    return namedOutput;
  }

  /** Returns by digest the arrays that the output and the interned filters name. */
  Map<String, VectorList> getArrays() {
    return arrays.getArrays();
  }

  Filter internFilter(Filter filter) {
    return findEntry(filter).filter;
  }

  private Entry findEntry(Filter filter) {
    return switch (filter) {
      case Filter.And and -> findConnective(true, and.operands());
      case Filter.Or or -> findConnective(false, or.operands());
      case Filter.InDomain _, Filter.Residual _ -> {
        Entry entry =
            leavesByIdentity.computeIfAbsent(
                filter,
                _ ->
                    entries.computeIfAbsent(
                        filter, _ -> new Entry(arrays.rewriteFilter(filter), entries.size())));
        entry.useCount++;
        yield entry;
      }
    };
  }

  private Entry findConnective(boolean isAnd, List<Filter> operands) {
    List<Filter> interned = new ArrayList<>(operands.size());
    IntList ids = new IntArrayList(operands.size());
    for (Filter operand : operands) {
      Entry entry = findEntry(operand);
      interned.add(entry.filter);
      ids.add(entry.id);
    }
    return entries.computeIfAbsent(
        new ConnectiveKey(isAnd, ids),
        _ -> new Entry(isAnd ? new Filter.And(interned) : new Filter.Or(interned), entries.size()));
  }
}
