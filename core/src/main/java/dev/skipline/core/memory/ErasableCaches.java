package dev.skipline.core.memory;

import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The caches of this process that may hold values of rows or of queries. An erasure empties them.
 */
public final class ErasableCaches {
  private static final Map<Object, Consumer<Object>> CACHES = new MapMaker().weakKeys().makeMap();

  private ErasableCaches() {}

  /**
   * Registers {@code cache} until it is unreachable.
   *
   * @param clear must not refer to {@code cache} other than through its argument
   */
  @SuppressWarnings("unchecked")
  public static <T> void registerCache(T cache, Consumer<? super T> clear) {
    CACHES.put(cache, registered -> clear.accept((T) registered));
  }

  public static void clearCaches() {
    CACHES.forEach((cache, clear) -> clear.accept(cache));
  }
}
