package dev.skipline.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.RandomColumns;
import dev.skipline.storage.encoding.ChunkRows;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.CodeSet;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.KeyRange;
import dev.skipline.storage.encoding.PackedText;
import dev.skipline.storage.encoding.PatternSums;
import dev.skipline.storage.encoding.TextPattern;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Compares every operation of a {@link ColumnChunk} with the vector that it was written from. */
record ColumnChunkChecker(Supplier<ColumnChunk> opener, Vector expected, RandomColumns generator) {
  private static final int TRIAL_COUNT = 6;

  void checkAllOperations() {
    SplittableRandom random = generator.getRandom();
    int rowCount = expected.size();
    ColumnChunk reused = opener.get();
    checkRangeRead(reused, 0, rowCount);
    checkCodes(reused);
    RandomColumns.checkStatistics(reused.getChunkSynopsis(), 0, expected, 0, rowCount);
    int page = random.nextInt(ColumnChunk.countPages(rowCount));
    RandomColumns.checkStatistics(
        reused.getPageSynopses(), page, expected, getPageStart(page), getPageStart(page + 1));
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      // A fresh reader takes the random access paths, and a used one has decoded its dictionary.
      Supplier<ColumnChunk> chunk = trial % 2 == 0 ? opener : () -> reused;
      int from = random.nextInt(rowCount + 1);
      checkRangeRead(
          chunk.get(), from, Math.min(rowCount, from + random.nextInt(2 << (2 * trial + 1))));
      checkGather(chunk.get(), drawRows());
      checkSelection(chunk.get());
      if (expected instanceof TextVector text) {
        checkPackedText(chunk.get(), text);
      }
      checkFilter(chunk.get(), generator.createDomain(expected));
    }
  }

  private void checkRangeRead(ColumnChunk chunk, int from, int to) {
    int[] rows = IntStream.range(from, to).toArray();
    checkRows(chunk.readVector(from, to), rows);
  }

  private void checkGather(ColumnChunk chunk, int[] rows) {
    int count = rows.length;
    checkRows(chunk.readVector(rows, count), rows);
    if (chunk.getCodeCount() > 0) {
      int[] codes = new int[count];
      chunk.readCodes(rows, count, codes);
      checkRows(chunk.decodeCodes(codes, count), rows);
    }
  }

  private void checkSelection(ColumnChunk chunk) {
    long pages = drawPages();
    int[] selectedRows = drawRows();
    long[] bitmap = createBitmap(selectedRows);
    int[] rows =
        Arrays.stream(selectedRows).filter(row -> (pages & getPageBit(row)) != 0).toArray();
    int capacity = rows.length + ColumnChunk.PAGE_ROWS;
    boolean[] nulls = new boolean[rows.length];
    if (expected instanceof LongVector) {
      long[] values = new long[capacity];
      checkRows(new LongVector(chunk.readLongs(pages, bitmap, values, nulls), values, nulls), rows);
      checkEach(rows.length, "zero in a NULL row", i -> !nulls[i] || values[i] == 0);
    } else if (expected instanceof DoubleVector) {
      double[] values = new double[capacity];
      checkRows(
          new DoubleVector(chunk.readDoubles(pages, bitmap, values, nulls), values, nulls), rows);
      checkEach(rows.length, "zero in a NULL row", i -> !nulls[i] || values[i] == 0);
    }
    if (chunk.getCodeCount() > 0) {
      int[] codes = new int[capacity];
      checkRows(
          chunk.decodeCodes(codes, chunk.readCodes(pages, bitmap, CodeMapper.IDENTITY, codes)),
          rows);
    }
    KeyRange range = chunk.findKeyRange();
    if (range != null) {
      checkOffsets(chunk, range, pages, bitmap, rows);
    }
  }

  /** The second mapper shows that each row is mapped exactly once. */
  private void checkOffsets(
      ColumnChunk chunk, KeyRange range, long pages, long[] bitmap, int[] rows) {
    CodeMapper increment = (codes, count) -> IntStream.range(0, count).forEach(i -> codes[i]++);
    int[] results = new int[rows.length + ColumnChunk.PAGE_ROWS];
    CodeMapper mapper = chunk.createOffsetMapper(rows.length).andThen(increment);
    int count = chunk.readCodes(pages, bitmap, mapper, results);
    long[] keys = new long[count];
    double[] doubles = new double[count];
    boolean[] nulls = new boolean[count];
    for (int i = 0; i < count; i++) {
      nulls[i] = results[i] - 1 == range.maxOffset() + 1;
      keys[i] = range.getKey(results[i] - 1);
      doubles[i] = range.format() == null ? 0 : range.format().decodeKey(keys[i]);
    }
    checkRows(
        range.format() == null
            ? new LongVector(count, keys, nulls)
            : new DoubleVector(count, doubles, nulls),
        rows);
  }

  private void checkCodes(ColumnChunk chunk) {
    if (chunk.getCodeCount() == 0) {
      return;
    }
    int rowCount = expected.size();
    int[] rows = IntStream.range(0, rowCount).toArray();
    int[] codes = new int[rowCount];
    chunk.readCodes(rows, rowCount, codes);
    Vector dictionary = chunk.readDictionary();
    checkRows(dictionary.selectRows(codes, rowCount), rows);
    checkEach(
        dictionary.size() - 1,
        "dictionary order",
        code ->
            dictionary.isNull(code + 1)
                || RandomColumns.compareRows(dictionary, code, dictionary, code + 1) <= 0);
    boolean[] matchingCodes = new boolean[chunk.getCodeCount()];
    CodeSet matching = new CodeSet();
    int frequentCode = chunk.findFrequentCode();
    int mode = generator.getRandom().nextInt(frequentCode < 0 ? 1 : 3);
    for (int code = 0; code < matchingCodes.length; code++) {
      matchingCodes[code] =
          mode == 0 ? generator.getRandom().nextBoolean() : (code == frequentCode) == (mode == 1);
      if (matchingCodes[code]) {
        matching.addRange(code, code);
      }
    }
    checkRetention(
        row -> matchingCodes[codes[row]],
        (pages, bitmap) -> chunk.retainCodes(matching, pages, bitmap));
    if (frequentCode >= 0) {
      assertThat(2 * Arrays.stream(codes).filter(code -> code == frequentCode).count())
          .isGreaterThan(rowCount);
    }
    checkEach(
        rowCount,
        "common code",
        row -> {
          int commonCode = chunk.findCommonCode(getPageBit(row));
          return commonCode < 0 || commonCode == codes[row];
        });
  }

  /** The sums of packed text are those of its strings. */
  private void checkPackedText(ColumnChunk chunk, TextVector text) {
    PackedText packed = chunk.findPackedText();
    if (packed == null) {
      return;
    }
    int rowCount = text.size();
    TextPattern.Terms terms = (position, symbol) -> symbol * (31L * position + 1);
    long[] sums = new long[rowCount];
    packed.computeSums(
        new PatternSums(packed.getPattern(), terms),
        ChunkRows.ofList(IntStream.range(0, rowCount).toArray(), rowCount),
        -1,
        sums,
        null);
    long[] expectedSums = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      expectedSums[row] = text.isNull(row) ? -1 : 0;
      for (int position = 0; !text.isNull(row) && position < text.getLength(row); position++) {
        expectedSums[row] +=
            terms.getTerm(position, text.bytes()[text.starts()[row] + position] & 0xFF);
      }
    }
    assertThat(Arrays.mismatch(sums, expectedSums)).as("the first wrong sum").isEqualTo(-1);
  }

  private void checkFilter(ColumnChunk chunk, Domain domain) {
    RandomColumns.checkSynopsis(chunk.getChunkSynopsis(), 0, domain, expected, 0, expected.size());
    for (int page = 0; page < ColumnChunk.countPages(expected.size()); page++) {
      RandomColumns.checkSynopsis(
          chunk.getPageSynopses(),
          page,
          domain,
          expected,
          getPageStart(page),
          getPageStart(page + 1));
    }
    checkRetention(
        row -> RandomColumns.matchesRow(domain, expected, row),
        (pages, bitmap) -> chunk.retainMatches(domain, pages, bitmap));
  }

  private void checkRetention(IntPredicate matches, BiFunction<Long, long[], Long> filter) {
    long pages = drawPages();
    int[] rows = drawRows();
    int[] expectedRows =
        Arrays.stream(rows)
            .filter(row -> (pages & getPageBit(row)) == 0 || matches.test(row))
            .toArray();
    long[] bitmap = createBitmap(rows);
    long actualPages = filter.apply(pages, bitmap);
    assertThat(Arrays.mismatch(bitmap, createBitmap(expectedRows)))
        .as("first wrong bitmap word")
        .isEqualTo(-1);
    assertThat(actualPages)
        .isEqualTo(
            pages
                & Arrays.stream(expectedRows)
                    .mapToLong(ColumnChunkChecker::getPageBit)
                    .distinct()
                    .sum());
  }

  private long drawPages() {
    SplittableRandom random = generator.getRandom();
    return ColumnChunk.getAllPages(expected.size())
        & (random.nextInt(4) == 0 ? random.nextLong() : -1L);
  }

  private long[] createBitmap(int[] rows) {
    long[] bitmap = new long[ColumnChunk.countPages(expected.size()) * ColumnChunk.PAGE_WORDS];
    for (int row : rows) {
      bitmap[row / Long.SIZE] |= 1L << row;
    }
    return bitmap;
  }

  private static long getPageBit(int row) {
    return 1L << (row / ColumnChunk.PAGE_ROWS);
  }

  private int[] drawRows() {
    SplittableRandom random = generator.getRandom();
    int period = new int[] {1, 1, 2, 20, 80, 400}[random.nextInt(6)];
    boolean skipsNulls = random.nextInt(3) == 0;
    return IntStream.range(0, expected.size())
        .filter(row -> random.nextInt(period) == 0 && !(skipsNulls && expected.isNull(row)))
        .toArray();
  }

  private int getPageStart(int page) {
    return Math.min(expected.size(), page * ColumnChunk.PAGE_ROWS);
  }

  private void checkRows(Vector actual, int[] rows) {
    assertThat(actual.size()).isEqualTo(rows.length);
    checkEach(rows.length, "value", i -> RandomColumns.areIdentical(actual, i, expected, rows[i]));
  }

  private static void checkEach(int count, String property, IntPredicate isCorrect) {
    assertThat(IntStream.range(0, count).filter(isCorrect.negate()).findFirst())
        .as("first index with a wrong %s", property)
        .isEmpty();
  }
}
