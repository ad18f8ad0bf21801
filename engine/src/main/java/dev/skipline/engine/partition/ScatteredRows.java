package dev.skipline.engine.partition;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.ColumnBounds;
import dev.skipline.engine.group.WordLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows that are scattered over the partitions of {@link PackedRows} as they arrive, packed by their
 * bounds into a fixed number of words. They never leave the process. One thread adds rows; when it
 * has ended, several may read and release different partitions.
 */
public final class ScatteredRows implements AutoCloseable {
  private static final int MAX_BLOCK_ROWS = 2048;

  /** Wide rows are processed in smaller blocks, of about this many values. */
  private static final int BLOCK_VALUES = 1 << 15;

  /** The rows that share a layout. A row that exceeds it starts a new generation. */
  private record Generation(
      List<ColumnForm> forms, int fieldCount, int textCount, WordLayout layout, RowPages pages) {
    int getBlockRows() {
      int pageRows = Math.ceilDiv(RowPages.MAX_PAGE_WORDS, layout.getWordCount());
      return Math.clamp(BLOCK_VALUES / fieldCount, pageRows, MAX_BLOCK_ROWS);
    }
  }

  private final List<DataType> types;
  private final MemoryReservation memory;
  private final List<Generation> generations = new ArrayList<>();
  private final Buffers packingBuffers = new Buffers();
  private ColumnBounds bounds = new ColumnBounds(0);

  /** The arrays of one thread for a block of rows. */
  public static final class Buffers {
    private long[][] words = {};
    private long[][] fields = {};
    private final ScratchArrays scratchArrays = new ScratchArrays();

    private long[][] getWords(Generation generation) {
      words = growArrays(words, generation.layout.getWordCount(), generation.getBlockRows());
      return words;
    }

    private long[][] getFields(Generation generation) {
      fields = growArrays(fields, generation.fieldCount, generation.getBlockRows());
      return fields;
    }

    private static long[][] growArrays(long[][] arrays, int count, int length) {
      return arrays.length >= count && arrays[0].length >= length
          ? arrays
          : new long[count][length];
    }
  }

  /** A column is read in the representation in which it was added, whatever its type. */
  public ScatteredRows(List<DataType> types, MemoryBudget budget) {
    this.types = types;
    memory = new MemoryReservation(budget);
  }

  /** Adds each row of {@code batch}, which is not retained, to the partition of its hash. */
  public void addRows(Batch batch, long[] hashes) {
    packingBuffers.scratchArrays.runReusing(() -> scatterRows(batch, hashes));
  }

  private void scatterRows(Batch batch, long[] hashes) {
    List<ColumnForm> forms = chooseForms(batch);
    List<LongVector> fieldList = new ArrayList<>();
    List<TextVector> texts = new ArrayList<>();
    for (int column = 0; column < forms.size(); column++) {
      forms.get(column).splitColumn(batch.getColumn(column), fieldList, texts);
    }
    LongVector[] fields = fieldList.toArray(LongVector[]::new);
    if (generations.isEmpty() || !generations.getLast().forms.equals(forms)) {
      bounds = new ColumnBounds(fields.length);
      addGeneration(forms, fields, texts.size());
    }
    for (int from = 0; from < batch.rowCount(); ) {
      Generation generation = generations.getLast();
      int count = Math.min(generation.getBlockRows(), batch.rowCount() - from);
      long[][] words = packingBuffers.getWords(generation);
      if (generation.layout.packRows(fields, from, count, words)) {
        generation.pages.addRows(words, hashes, from, count);
        for (int column = 0; column < texts.size(); column++) {
          generation.pages.addTexts(column, texts.get(column), hashes, from, count);
        }
        from += count;
      } else {
        addGeneration(forms, fields, texts.size());
      }
    }
  }

  /** A column whose decimals were once boxed stays in that form, which takes any. */
  private List<ColumnForm> chooseForms(Batch batch) {
    List<ColumnForm> forms = new ArrayList<>(types.size());
    for (Vector column : batch.columns()) {
      boolean wasBoxed =
          !generations.isEmpty()
              && generations.getLast().forms.get(forms.size()) == ColumnForm.OBJECT;
      forms.add(wasBoxed ? ColumnForm.OBJECT : ColumnForm.of(column));
    }
    return forms;
  }

  private void addGeneration(List<ColumnForm> forms, LongVector[] fields, int textCount) {
    bounds.addRows(fields);
    // The margins grow, so that many columns with long tails cause few generations.
    WordLayout layout = new WordLayout(bounds, 0, 1 + generations.size() / 2);
    RowPages pages = new RowPages(layout.getWordCount(), textCount, memory);
    generations.add(new Generation(forms, fields.length, textCount, layout, pages));
  }

  public long getByteCount() {
    return memory.getUsedBytes();
  }

  public long countRows(int partition) {
    long rowCount = 0;
    for (Generation generation : generations) {
      rowCount += generation.pages.countRows(partition);
    }
    return rowCount;
  }

  /**
   * Passes the rows of a partition to {@code consumer}, which may retain only the bytes of strings.
   */
  public void readPartition(int partition, Buffers buffers, Consumer<Batch> consumer) {
    for (Generation generation : generations) {
      if (generation.pages.countRows(partition) > 0) {
        new PartitionReader(generation, partition).readRows(buffers, consumer);
      }
    }
  }

  private final class PartitionReader {
    private final Generation generation;
    private final int partition;
    private final int[] textOffsets;
    private int textColumn;

    PartitionReader(Generation generation, int partition) {
      this.generation = generation;
      this.partition = partition;
      textOffsets = new int[generation.textCount];
    }

    void readRows(Buffers buffers, Consumer<Batch> consumer) {
      long[][] words = buffers.getWords(generation);
      long[][] targets = buffers.getFields(generation);
      RowPages.Cursor cursor = generation.pages.new Cursor(partition);
      LongVector[] fields = new LongVector[generation.fieldCount];
      for (int count = cursor.readRows(words, generation.getBlockRows());
          count > 0;
          count = cursor.readRows(words, generation.getBlockRows())) {
        for (int field = 0; field < fields.length; field++) {
          fields[field] = generation.layout.unpackColumn(field, words, count, targets[field]);
        }
        buffers.scratchArrays.runReusing(() -> consumer.accept(joinColumns(fields)));
      }
    }

    private Batch joinColumns(LongVector[] fields) {
      Iterator<LongVector> unread = Arrays.asList(fields).iterator();
      List<Vector> columns = new ArrayList<>(types.size());
      textColumn = 0;
      for (ColumnForm form : generation.forms) {
        columns.add(form.joinColumn(types.get(columns.size()), unread, this::readTexts));
      }
      return new Batch(fields[0].size(), columns);
    }

    private TextVector readTexts(LongVector lengths) {
      int[] starts = ScratchArrays.takeUninitializedInts(lengths.size());
      int[] ends = ScratchArrays.takeUninitializedInts(lengths.size());
      int offset = textOffsets[textColumn];
      for (int row = 0; row < lengths.size(); row++) {
        starts[row] = offset;
        offset += (int) lengths.values()[row];
        ends[row] = offset;
      }
      textOffsets[textColumn] = offset;
      byte[] bytes = generation.pages.getTextBytes(textColumn++, partition);
      return new TextVector(lengths.size(), bytes, starts, ends, lengths.nulls());
    }
  }

  /** Removes the rows of {@code partition}. */
  public synchronized void releasePartition(int partition) {
    generations.forEach(generation -> generation.pages.releasePartition(partition));
  }

  @Override
  public synchronized void close() {
    generations.clear();
    memory.close();
  }
}
