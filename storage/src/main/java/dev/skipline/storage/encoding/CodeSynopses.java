package dev.skipline.storage.encoding;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.Synopses;
import org.jspecify.annotations.Nullable;

/** The synopses of a chunk, or of its pages, as bounds of codes. */
final class CodeSynopses implements Synopses {
  private final CodedChunk chunk;
  private final RowCodes codes;
  private final long nullUnits;

  /** The bounds of each unit, or null if all units have the chunk's bounds. */
  private final long @Nullable [] bounds;

  // The outcome for the latest code set, because a scan asks about each predicate several times.
  private @Nullable CodeSet classifiedCodes;
  private long classifiedUnits;
  private long possibleUnits;
  private long fullUnits;

  private CodeSynopses(CodedChunk chunk, long nullUnits, long @Nullable [] bounds) {
    this.chunk = chunk;
    this.codes = chunk.codes;
    this.nullUnits = nullUnits;
    this.bounds = bounds;
  }

  static CodeSynopses ofChunk(CodedChunk chunk) {
    return new CodeSynopses(chunk, chunk.getNullCount() > 0 ? 1 : 0, null);
  }

  static CodeSynopses ofPages(CodedChunk chunk) {
    LongSequence stored = chunk.codes.pageBounds();
    long[] bounds = null;
    if (stored != null) {
      bounds = new long[2 * ColumnChunk.countPages(chunk.getRowCount())];
      stored.readLongs(0, bounds.length, bounds, 0);
    }
    return new CodeSynopses(chunk, chunk.codes.nullPages(), bounds);
  }

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    return findPossibleUnits(chunk.translateDomain(domain).possible(), candidates << first)
        >>> first;
  }

  @Override
  public long findFullMatches(Domain domain, int first, long candidates) {
    return findFullUnits(chunk.translateDomain(domain).getCertainCodes(), candidates << first)
        >>> first;
  }

  long findPossibleUnits(CodeSet matching, long candidates) {
    classifyUnits(matching, candidates);
    return candidates & possibleUnits;
  }

  long findFullUnits(CodeSet matching, long candidates) {
    classifyUnits(matching, candidates);
    return candidates & fullUnits;
  }

  private void classifyUnits(CodeSet matching, long candidates) {
    if (!matching.equals(classifiedCodes)) {
      classifiedCodes = matching;
      classifiedUnits = 0;
      possibleUnits = 0;
      fullUnits = 0;
    }
    long units = candidates & ~classifiedUnits;
    classifiedUnits |= units;
    long someValuesMatch = 0;
    long allValuesMatch = 0;
    for (long rest = units; rest != 0; rest &= rest - 1) {
      int unit = Long.numberOfTrailingZeros(rest);
      long equalUnits = bounds == null ? units : 1L << unit;
      if (!hasValues(unit)) {
        allValuesMatch |= equalUnits;
      } else if (matching.intersects(getLow(unit), getHigh(unit))) {
        someValuesMatch |= equalUnits;
        allValuesMatch |= matching.containsAll(getLow(unit), getHigh(unit)) ? equalUnits : 0;
      }
      if (bounds == null) {
        break;
      }
    }
    boolean matchesNull = matching.contains(codes.nullCode());
    possibleUnits |= matchesNull ? someValuesMatch | (units & nullUnits) : someValuesMatch;
    fullUnits |= matchesNull ? allValuesMatch : allValuesMatch & ~nullUnits;
  }

  @Override
  public long getNullCount(int unit, long rowCount) {
    if ((nullUnits & (1L << unit)) == 0) {
      return 0;
    }
    if (rowCount == codes.rowCount()) {
      return codes.nullCount();
    }
    return hasValues(unit) ? -1 : rowCount;
  }

  @Override
  public @Nullable Vector getExtremes(int unit) {
    return chunk.decodeBounds(getLow(unit), hasValues(unit) ? getHigh(unit) : codes.nullCode());
  }

  /** Returns the code, not NULL's, of every row in {@code units}, or -1. */
  long findCommonCode(long units) {
    long code = getLow(Long.numberOfTrailingZeros(units));
    for (long rest = units; rest != 0; rest &= rest - 1) {
      int unit = Long.numberOfTrailingZeros(rest);
      if (getLow(unit) != code || getHigh(unit) != code) {
        return -1;
      }
    }
    return (units & nullUnits) == 0 ? code : -1;
  }

  private boolean hasValues(int unit) {
    return !codes.isNull(getLow(unit));
  }

  private long getLow(int unit) {
    return bounds == null ? codes.minCode() : bounds[2 * unit];
  }

  private long getHigh(int unit) {
    return bounds == null ? codes.maxCode() : bounds[2 * unit + 1];
  }
}
