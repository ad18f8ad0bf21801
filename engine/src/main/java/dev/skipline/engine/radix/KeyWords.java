package dev.skipline.engine.radix;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.TextWords;
import dev.skipline.engine.partition.CellColumn;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the TEXT keys of one aggregation by {@link TextWords}, which all its threads share. A
 * key whose dictionary has outgrown the CPU cache stays TEXT from then on. Thread-safe.
 */
public final class KeyWords implements AutoCloseable {
  private static final int MAX_DICTIONARY_VALUES = 1 << 16;
  private static final int MAX_DICTIONARY_BYTES = 2 << 20;

  /** With more TEXT keys, each gets a share of the limits of so many. */
  private static final int MAX_FULL_DICTIONARIES = 4;

  private final List<DataType> keyTypes;
  private final @Nullable TextWords[] words;
  private final List<MemoryReservation> reservations = new ArrayList<>();

  KeyWords(List<DataType> keyTypes, MemoryBudget budget) {
    this.keyTypes = keyTypes;
    words = new TextWords[keyTypes.size()];
    for (int key = 0; key < words.length; key++) {
      if (keyTypes.get(key).getRepresentation() == Representation.TEXT) {
        reservations.add(new MemoryReservation(budget));
        words[key] = new TextWords(reservations.getLast());
      }
    }
  }

  private boolean hasWords(int key) {
    TextWords keyWords = words[key];
    int divisor = Math.ceilDiv(reservations.size(), MAX_FULL_DICTIONARIES);
    return keyWords != null
        && !keyWords.exceedsSize(MAX_DICTIONARY_VALUES / divisor, MAX_DICTIONARY_BYTES / divisor);
  }

  /** Returns the words of {@code values} if the key has any, and otherwise {@code values}. */
  public Vector encodeKey(int key, Vector values) {
    return hasWords(key)
        ? requireNonNull(words[key]).encodeTexts((TextVector) values, true)
        : values;
  }

  /** Returns whether {@code NumericText} words are what {@link #encodeKey} gives for the key. */
  public boolean acceptPackedText(int key) {
    return hasWords(key) && requireNonNull(words[key]).acceptPackedText();
  }

  /** Returns types in which all keys that were encoded so far can be aggregated. */
  List<DataType> listStoredTypes() {
    List<DataType> types = new ArrayList<>(keyTypes);
    for (int key = 0; key < words.length; key++) {
      types.set(key, hasWords(key) ? DataType.BIGINT : types.get(key));
    }
    return types;
  }

  Batch decodeKeys(Batch rows) {
    return Vectors.compactText(ScratchArrays.callAllocating(() -> convertKeys(rows, keyTypes)));
  }

  /** Decodes the words of the keys of {@code rows} that are TEXT in {@code storedTypes}. */
  Batch convertKeys(Batch rows, List<DataType> storedTypes) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int key = 0; key < words.length; key++) {
      if (storedTypes.get(key).getRepresentation() == Representation.TEXT
          && columns.get(key) instanceof LongVector encoded) {
        columns.set(key, requireNonNull(words[key]).decodeWords(encoded));
      }
    }
    return new Batch(rows.rowCount(), columns);
  }

  /**
   * Returns the columns of {@code rows} for a cell, in which no key needs these dictionaries.
   *
   * @param compactsText whether the cell may hold text in the forms of protocol 5
   */
  List<CellColumn> toCellColumns(Batch rows, boolean compactsText) {
    List<CellColumn> columns = new ArrayList<>();
    for (Vector column : rows.columns()) {
      TextWords keyWords = columns.size() < words.length ? words[columns.size()] : null;
      columns.add(
          keyWords != null && column instanceof LongVector encoded
              ? toCellColumn(keyWords, encoded, compactsText)
              : CellColumn.of(column));
    }
    return columns;
  }

  private static CellColumn toCellColumn(
      TextWords keyWords, LongVector encoded, boolean compactsText) {
    if (compactsText && keyWords.arePackedText(encoded)) {
      return CellColumn.ofPackedText(encoded);
    }
    TextVector dictionary = compactsText ? keyWords.findDictionary() : null;
    return dictionary == null
        ? CellColumn.of(keyWords.decodeWords(encoded))
        : CellColumn.ofCodes(dictionary, encoded);
  }

  @Override
  public void close() {
    reservations.forEach(MemoryReservation::close);
  }
}
