package dev.skipline.server.pgwire;

import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements or portals, charged to it and limited in count and total size.
 */
final class NamedObjects<T> {
  private static final long MAX_TOTAL_BYTES = 2L * MessageReader.MAX_MESSAGE_BYTES;

  private final String kind;
  private final int maxCount;
  private final SqlState missingState;
  private final SqlState duplicateState;
  private final ToIntFunction<T> sizeFunction;
  private final ToLongFunction<T> heapFunction;
  private final MemoryReservation memory;
  private final Consumer<T> closer;
  private final Map<String, T> objects = new HashMap<>();
  private long totalBytes;

  private NamedObjects(
      String kind,
      int maxCount,
      SqlState missingState,
      SqlState duplicateState,
      ToIntFunction<T> sizeFunction,
      ToLongFunction<T> heapFunction,
      Consumer<T> closer,
      MemoryBudget budget) {
    this.heapFunction = heapFunction;
    memory = new MemoryReservation(budget);
    this.kind = kind;
    this.maxCount = maxCount;
    this.missingState = missingState;
    this.duplicateState = duplicateState;
    this.sizeFunction = sizeFunction;
    this.closer = closer;
  }

  static NamedObjects<PreparedStatement> forStatements(MemoryBudget budget) {
    return new NamedObjects<>(
        "prepared statement",
        10_000,
        SqlState.INVALID_SQL_STATEMENT_NAME,
        SqlState.DUPLICATE_PREPARED_STATEMENT,
        PreparedStatement::getSize,
        PreparedStatement::estimateBytes,
        _ -> {},
        budget);
  }

  static NamedObjects<Portal> forPortals(MemoryBudget budget) {
    return new NamedObjects<>(
        "portal",
        100,
        SqlState.INVALID_CURSOR_NAME,
        SqlState.DUPLICATE_CURSOR,
        Portal::getSize,
        Portal::getHeapBytes,
        Portal::close,
        budget);
  }

  /** Adds an object. Only the unnamed one, whose name is empty, may be replaced. */
  void put(String name, T object) {
    if (name.isEmpty()) {
      remove(name);
    } else if (objects.containsKey(name)) {
      throw SqlException.of(duplicateState, "%s \"%s\" already exists", kind, name);
    }
    long bytes = getBytes(name, object);
    if (objects.size() >= maxCount || totalBytes + bytes > MAX_TOTAL_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most %d %ss, of %d bytes in total",
          maxCount,
          kind,
          MAX_TOTAL_BYTES);
    }
    memory.addBytes(name.length() + heapFunction.applyAsLong(object));
    objects.put(name, object);
    totalBytes += bytes;
  }

  @Nullable T find(String name) {
    return objects.get(name);
  }

  T get(String name) {
    T object = objects.get(name);
    if (object == null) {
      throw SqlException.of(missingState, "%s \"%s\" does not exist", kind, name);
    }
    return object;
  }

  void remove(String name) {
    T object = objects.remove(name);
    if (object != null) {
      totalBytes -= getBytes(name, object);
      memory.addBytes(-name.length() - heapFunction.applyAsLong(object));
      closer.accept(object);
    }
  }

  void removeNamed() {
    objects.keySet().stream().filter(name -> !name.isEmpty()).toList().forEach(this::remove);
  }

  void removeIf(Predicate<T> predicate) {
    List.copyOf(Maps.filterValues(objects, predicate::test).keySet()).forEach(this::remove);
  }

  void forEach(Consumer<T> action) {
    objects.values().forEach(action);
  }

  void clear() {
    objects.values().forEach(closer);
    objects.clear();
    totalBytes = 0;
    memory.setBytes(0);
  }

  private long getBytes(String name, T object) {
    return (long) name.length() + sizeFunction.applyAsInt(object);
  }
}
