package dev.skipline.storage.encoding;

import dev.skipline.core.filter.Domain;
import java.util.IdentityHashMap;
import java.util.function.Supplier;

/**
 * The searches of domains in the last text dictionary of one column in one segment, which the
 * chunks that share it would otherwise repeat. It belongs to one thread.
 */
public final class DomainTranslations {
  private static final int MAX_DOMAIN_COUNT = 4;

  private final IdentityHashMap<Domain, DictionarySearch> searches = new IdentityHashMap<>(2);
  private int dictionaryId = ColumnChunk.NO_SHARED_DICTIONARY;

  DictionarySearch findSearch(
      int newDictionaryId, Domain domain, Supplier<DictionarySearch> search) {
    if (newDictionaryId != dictionaryId
        || newDictionaryId == ColumnChunk.NO_SHARED_DICTIONARY
        || searches.size() > MAX_DOMAIN_COUNT) {
      searches.clear();
      dictionaryId = newDictionaryId;
    }
    return searches.computeIfAbsent(domain, _ -> search.get());
  }
}
