package dev.skipline.storage.synopsis;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Synopses that give the same answer for every unit. */
record UniformSynopses(boolean isAllNull) implements Synopses {

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    return !isAllNull || domain.includesNull() ? candidates : 0;
  }

  @Override
  public long findFullMatches(Domain domain, int first, long candidates) {
    return isAllNull && domain.includesNull() ? candidates : 0;
  }

  @Override
  public long getNullCount(int unit, long rowCount) {
    return isAllNull ? rowCount : -1;
  }

  @Override
  public @Nullable Vector getExtremes(int unit) {
    return null;
  }
}
