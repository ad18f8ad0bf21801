package dev.skipline.storage.encoding;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.Synopses;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports an offset or code outside its bounds as DATA_CORRUPTED, so that the read is retried on
 * another replica. The decoders leave those checks to the JVM.
 */
record GuardedChunk(ColumnChunk chunk) implements ColumnChunk {
  static <T> T runDecoder(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IndexOutOfBoundsException failure) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED, "column chunk has an offset or code out of range", failure);
    }
  }

  @Override
  public int getRowCount() {
    return chunk.getRowCount();
  }

  @Override
  public int getNullCount() {
    return chunk.getNullCount();
  }

  @Override
  public int countBytes(long pages) {
    return chunk.countBytes(pages);
  }

  @Override
  public Synopses getChunkSynopsis() {
    return runDecoder(() -> chunk.getChunkSynopsis());
  }

  @Override
  public Synopses getPageSynopses() {
    return runDecoder(() -> chunk.getPageSynopses());
  }

  @Override
  public long retainMatches(Domain domain, long pages, long[] bitmap) {
    return runDecoder(() -> chunk.retainMatches(domain, pages, bitmap));
  }

  @Override
  public int readLongs(long pages, long[] bitmap, long[] output, boolean @Nullable [] nulls) {
    return runDecoder(() -> chunk.readLongs(pages, bitmap, output, nulls));
  }

  @Override
  public int readDoubles(long pages, long[] bitmap, double[] output, boolean @Nullable [] nulls) {
    return runDecoder(() -> chunk.readDoubles(pages, bitmap, output, nulls));
  }

  @Override
  public Vector readVector(int from, int to) {
    return runDecoder(() -> chunk.readVector(from, to));
  }

  @Override
  public Vector readVector(int[] rows, int count) {
    return runDecoder(() -> chunk.readVector(rows, count));
  }

  @Override
  public long estimateTextBytes(int from, int to) {
    return runDecoder(() -> chunk.estimateTextBytes(from, to));
  }

  @Override
  public int getCodeCount() {
    return chunk.getCodeCount();
  }

  @Override
  public int getDictionaryId() {
    return chunk.getDictionaryId();
  }

  @Override
  public void readCodes(int[] rows, int count, int[] output) {
    runDecoder(() -> {
      chunk.readCodes(rows, count, output);
      return output;
    });
  }

  @Override
  public int readCodes(long pages, long[] bitmap, CodeMapper mapper, int[] output) {
    return runDecoder(() -> chunk.readCodes(pages, bitmap, mapper, output));
  }

  @Override
  public @Nullable KeyRange findKeyRange() {
    return runDecoder(() -> Optional.ofNullable(chunk.findKeyRange())).orElse(null);
  }

  @Override
  public CodeMapper createOffsetMapper(int rowCount) {
    CodeMapper mapper = runDecoder(() -> chunk.createOffsetMapper(rowCount));
    return mapper.equals(CodeMapper.IDENTITY)
        ? mapper
        : (codes, count) ->
            runDecoder(() -> {
              mapper.mapCodes(codes, count);
              return codes;
            });
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return runDecoder(() -> chunk.decodeCodes(codes, count));
  }

  @Override
  public Vector readDictionary() {
    return runDecoder(() -> chunk.readDictionary());
  }

  @Override
  public long retainCodes(CodeSet matching, long pages, long[] bitmap) {
    return runDecoder(() -> chunk.retainCodes(matching, pages, bitmap));
  }

  @Override
  public int findCommonCode(long pages) {
    return runDecoder(() -> chunk.findCommonCode(pages));
  }

  @Override
  public int findFrequentCode() {
    return runDecoder(() -> chunk.findFrequentCode());
  }

  @Override
  public long retainPossibleSuperstrings(RequiredBytes required, long pages, long[] bitmap) {
    return runDecoder(() -> chunk.retainPossibleSuperstrings(required, pages, bitmap));
  }

  @Override
  public CodeRuns readRuns() {
    return runDecoder(chunk::readRuns);
  }

  @Override
  public void shareTranslations(DomainTranslations translations) {
    chunk.shareTranslations(translations);
  }

  @Override
  public int @Nullable [] rankCodes(byte[][] bounds, int nullRank) {
    return runDecoder(() -> Optional.ofNullable(chunk.rankCodes(bounds, nullRank))).orElse(null);
  }

  @Override
  public @Nullable PackedText findPackedText() {
    return chunk.findPackedText();
  }

  @Override
  public String toString() {
    return chunk.toString();
  }
}
