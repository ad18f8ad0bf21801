package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.TextSearch;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.PackedText;
import dev.skipline.storage.encoding.PatternAutomaton;
import dev.skipline.storage.encoding.TextPattern;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TextSearch} of a column on its encoded strings. An automaton decides packed text
 * exactly. In compressed text, only the rows that have the pattern's {@link RequiredBytes} are
 * decoded. This object follows its reader from chunk to chunk.
 */
final class EncodedSearch {
  /** Fewer strings are decoded faster than the tables of a search are built. */
  private static final int MIN_ROW_COUNT = 512;

  private static final int MIN_AUTOMATON_ROW_COUNT = 2048;
  private static final int SKIPPED_ROWS_PER_CREDIT = 8;

  private final Expression predicate;
  private final ColumnReader column;
  private int rowsUntilAnalysis = MIN_ROW_COUNT;
  private @Nullable TextSearch search;
  private @Nullable RequiredBytes requiredBytes;

  /** The rows that the prefilter has removed less those it has kept. It pauses while negative. */
  private long prefilterCredit;

  private @Nullable TextPattern pattern;
  private int rowsUntilAutomaton;
  private @Nullable PatternAutomaton automaton;

  /** {@code column} is the only column of strings that {@code predicate} reads. */
  EncodedSearch(Expression predicate, ColumnReader column) {
    this.predicate = predicate;
    this.column = column;
  }

  /**
   * Keeps the rows that satisfy the predicate.
   *
   * @param evaluation does the same by evaluating the predicate
   */
  void retainMatches(RowSelection selection, Consumer<RowSelection> evaluation) {
    int rowCount = selection.countRows();
    ColumnChunk chunk = column.accessPages(0);
    // A dictionary is searched once for all chunks that share it.
    TextSearch chunkSearch = chunk.getCodeCount() == 0 ? findSearch(rowCount) : null;
    PackedText text = chunk.findPackedText();
    if (chunkSearch == null
        || !(text == null
            ? searchCompressed(chunkSearch, selection, rowCount, evaluation)
            : searchPacked(chunkSearch, text, selection, rowCount))) {
      evaluation.accept(selection);
    }
  }

  private @Nullable TextSearch findSearch(int rowCount) {
    if (rowsUntilAnalysis > 0) {
      rowsUntilAnalysis -= rowCount;
      TextSearch matched = rowsUntilAnalysis > 0 ? null : TextSearch.match(predicate);
      if (matched != null
          && matched.text() instanceof Expression.ColumnReference
          && column.getType().kind() == TypeKind.TEXT) {
        search = matched;
      }
    }
    return search;
  }

  private boolean searchPacked(
      TextSearch chunkSearch, PackedText text, RowSelection selection, int rowCount) {
    if (!text.getPattern().equals(pattern)) {
      pattern = text.getPattern();
      automaton = null;
      rowsUntilAutomaton = MIN_AUTOMATON_ROW_COUNT;
    }
    if (rowsUntilAutomaton > 0) {
      rowsUntilAutomaton -= rowCount;
      if (rowsUntilAutomaton <= 0) {
        automaton =
            PatternAutomaton.compile(
                text.getPattern(), chunkSearch.regex().createAutomaton(), chunkSearch.expected());
      }
    }
    PatternAutomaton compiled = automaton;
    if (compiled == null) {
      return false;
    }
    Cancellation.checkCurrent();
    column.removeNulls(selection);
    selection.retainPages(
        text.retainMatches(compiled, selection.getPages(), selection.getBitmap()));
    return true;
  }

  private boolean searchCompressed(
      TextSearch chunkSearch,
      RowSelection selection,
      int rowCount,
      Consumer<RowSelection> evaluation) {
    if (requiredBytes == null) {
      requiredBytes = chunkSearch.regex().findRequiredBytes();
    }
    if (requiredBytes.sets().isEmpty() || rowCount < MIN_ROW_COUNT || prefilterCredit < 0) {
      prefilterCredit += rowCount / SKIPPED_ROWS_PER_CREDIT;
      return false;
    }
    RowSelection candidates = selection;
    if (!chunkSearch.expected()) {
      column.removeNulls(selection);
      candidates = selection.getScratch();
      candidates.copyFrom(selection);
    }
    long pages = candidates.getPages();
    candidates.retainPages(
        column
            .accessPages(pages)
            .retainPossibleSuperstrings(requiredBytes, pages, candidates.getBitmap()));
    prefilterCredit += rowCount - 2L * candidates.countRows();
    if (candidates.isEmpty()) {
      return true;
    }
    if (chunkSearch.expected()) {
      evaluation.accept(selection);
    } else {
      RowSelection passed = candidates.getScratch();
      passed.copyFrom(candidates);
      evaluation.accept(passed);
      candidates.removeAll(passed);
      selection.removeAll(candidates);
    }
    return true;
  }
}
