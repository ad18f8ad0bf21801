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
    long possible = matching.contains(codes.nullCode()) ? candidates & nullUnits : 0;
    for (long rest = candidates & ~possible; rest != 0; rest &= rest - 1) {
      int unit = Long.numberOfTrailingZeros(rest);
      if (matching.intersects(getLow(unit), getHigh(unit)) && hasValues(unit)) {
        possible |= 1L << unit;
      }
    }
    return possible;
  }

  long findFullUnits(CodeSet matching, long candidates) {
    long full = matching.contains(codes.nullCode()) ? candidates : candidates & ~nullUnits;
    for (long rest = full; rest != 0; rest &= rest - 1) {
      int unit = Long.numberOfTrailingZeros(rest);
      if (hasValues(unit) && !matching.containsAll(getLow(unit), getHigh(unit))) {
        full ^= 1L << unit;
      }
    }
    return full;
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
