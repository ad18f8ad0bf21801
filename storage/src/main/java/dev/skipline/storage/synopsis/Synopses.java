package dev.skipline.storage.synopsis;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Summaries of one column over consecutive units: parts, segments, chunks or pages.
 *
 * <p>Units are tested 64 at a time: bit {@code i} of a mask stands for unit {@code first + i}.
 */
public interface Synopses {
  /** The synopses of a column that the units do not store. */
  Synopses ALL_NULL = new UniformSynopses(true);

  /** Missing synopses: every unit may match and none is certain to. */
  Synopses UNKNOWN = new UniformSynopses(false);

  /** Returns the {@code candidates} in which some row may be in {@code domain}. */
  long findPossibleMatches(Domain domain, int first, long candidates);

  /** Returns the {@code candidates} in which every row is known to be in {@code domain}. */
  long findFullMatches(Domain domain, int first, long candidates);

  /** Returns the NULL count of {@code unit}, which has {@code rowCount} rows, or -1 if unknown. */
  long getNullCount(int unit, long rowCount);

  /**
   * Returns the exact minimum (row 0) and maximum (row 1) of {@code unit}; both rows are NULL if it
   * has only NULLs. Returns null if only inexact bounds are known.
   */
  @Nullable Vector getExtremes(int unit);
}
