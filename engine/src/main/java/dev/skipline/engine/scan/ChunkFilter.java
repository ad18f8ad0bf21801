package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.join.KeyIndex;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.CodeSet;
import dev.skipline.storage.synopsis.Pruner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Filter} over a {@link ChunkReader}'s current chunk. */
final class ChunkFilter {
  /** Removes the rows that do not match from a selection, which is not empty. */
  private interface Node {
    void retainMatches(RowSelection selection);
  }

  private final Filter filter;
  private final ChunkReader reader;
  private final Node root;

  ChunkFilter(Filter filter, ChunkReader reader) {
    this.filter = filter;
    this.reader = reader;
    root = compileNode(filter);
  }

  /** Returns the {@code pages} that the page synopses do not rule out. */
  long prunePages(long pages) {
    return reader.isPruningEnabled()
        ? Pruner.findPossibleMatches(filter, reader::getPageSynopses, 0, pages)
        : pages;
  }

  /**
   * Returns those {@code pages} of which the page synopses show that every row matches. The filter
   * must have no residual.
   */
  long findFullPages(long pages) {
    // The pages in which all rows match combine like those in which any may.
    return Pruner.findPossibleMatches(
        filter,
        (leaf, candidates) ->
            reader
                .getPageSynopses(leaf.column().column())
                .findFullMatches(leaf.domain(), 0, candidates),
        pages);
  }

  void retainMatches(RowSelection selection) {
    if (!selection.isEmpty()) {
      root.retainMatches(selection);
    }
  }

  private Node compileNode(Filter node) {
    return switch (node) {
      case Filter.InDomain leaf -> {
        ColumnReader column = reader.getColumn(leaf.column());
        yield selection -> retainDomain(column, leaf.domain(), selection);
      }
      case Filter.Residual residual -> {
        KeySet set = findColumnKeySet(residual);
        yield set == null ? new PredicateTest(residual.predicate()) : new KeySetTest(set);
      }
      case Filter.And and -> new Conjunction(and.operands());
      case Filter.Or or -> new Disjunction(or.operands());
    };
  }

  private void retainDomain(ColumnReader column, Domain domain, RowSelection selection) {
    Cancellation.checkCurrent();
    long pages = selection.getPages();
    long matchingPages =
        reader.isPruningEnabled()
            ? column.accessPages(0).getPageSynopses().findFullMatches(domain, 0, pages)
            : 0;
    pages &= ~matchingPages;
    if (pages != 0) {
      matchingPages |=
          column.accessPages(pages).retainMatches(domain, pages, selection.getBitmap());
      selection.retainPages(matchingPages);
    }
  }

  private @Nullable KeySet findColumnKeySet(Filter filter) {
    KeySet set =
        filter instanceof Filter.Residual(Expression predicate) && reader.isPruningEnabled()
            ? KeySet.match(predicate)
            : null;
    return set != null && set.findColumn() != null ? set : null;
  }

  /** Probes a key set once per row, or once per code if the column has few codes. */
  private final class KeySetTest implements Node {
    private static final int MIN_ROWS_PER_CODE = 16;

    private final VectorList keys;
    private final ColumnReader column;
    private final @Nullable NumericTextReader numericText;
    private final PredicateTest byCode;
    private final boolean[] flags = new boolean[RowBlock.MAX_ROWS + Long.SIZE];

    KeySetTest(KeySet set) {
      keys = set.keys();
      column = reader.getColumn(requireNonNull(set.findColumn()));
      numericText = NumericTextReader.create(set.value(), reader);
      byCode = new PredicateTest(set.toCall());
    }

    @Override
    public void retainMatches(RowSelection selection) {
      int codeCount = column.accessPages(0).getCodeCount();
      int rowCount = selection.countRows();
      NumericTextReader words =
          numericText != null && numericText.prepareChunk(rowCount) ? numericText : null;
      if ((words == null && !Vectors.hasSortKeys(column.getType()))
          || (codeCount > 0 && codeCount * MIN_ROWS_PER_CODE <= rowCount)) {
        byCode.retainMatches(selection);
        return;
      }
      KeyIndex index = words == null ? KeyIndex.of(keys) : NumericKeyIndex.of(keys).getWords();
      selection.retainFlaggedRows(
          new BlockSplitter(List.of()),
          block -> {
            Vector values = words == null ? column.readTransient(block) : words.readWords(block);
            index.findMembers(values, flags);
            boolean[] nulls = values.nulls();
            for (int row = 0; nulls != null && row < values.size(); row++) {
              flags[row] &= !nulls[row];
            }
            return flags;
          });
    }
  }

  /** Any expression; one of a single column is evaluated for each dictionary entry if possible. */
  private final class PredicateTest implements Node {
    private final ChunkExpression predicate;
    private final BlockSplitter splitter;
    private final @Nullable EncodedSearch search;

    private @Nullable Object dictionaryKey;

    /** The first code and the end of each range of codes that match. */
    private final IntArrayList matchingBounds = new IntArrayList(0);

    private @Nullable CodeSet matchingCodes;
    private int matchingOffset;
    private int matchingLimit;
    private int matchingCodeCount;

    PredicateTest(Expression expression) {
      predicate = new ChunkExpression(expression, reader);
      splitter = BlockSplitter.forExpressions(List.of(predicate));
      List<ColumnReader> textColumns = predicate.getTextColumns();
      search =
          reader.isPruningEnabled() && textColumns.size() == 1
              ? new EncodedSearch(expression, textColumns.getFirst())
              : null;
    }

    @Override
    public void retainMatches(RowSelection selection) {
      if (search == null) {
        evaluatePredicate(selection);
      } else {
        search.retainMatches(selection, this::evaluatePredicate);
      }
    }

    private void evaluatePredicate(RowSelection selection) {
      int rowCount = selection.countRows();
      long pages = selection.getPages();
      if (predicate.prepareChunk(rowCount)
          instanceof CodedValues.Mapped(CodedValues source, LongVector results, Object key)) {
        ColumnReader column =
            switch (source) {
              case CodedValues.Stored stored -> stored.column();
              case WidenedCodes widened -> widened.getColumn();
              default -> null;
            };
        int offset = source instanceof WidenedCodes widened ? widened.getOffset() : 0;
        if (!key.equals(dictionaryKey)) {
          dictionaryKey = key;
          collectMatchingRanges(results);
        }
        if (matchingCodeCount == 0 || matchingCodeCount == results.size()) {
          selection.retainPages(matchingCodeCount == 0 ? 0 : -1L);
          return;
        }
        if (column != null) {
          selection.retainPages(
              column
                  .accessPages(pages)
                  .retainCodes(
                      getMatchingCodes(offset, column.accessPages(0).getCodeCount()),
                      pages,
                      selection.getBitmap()));
          return;
        }
      }
      selection.retainRows(splitter, predicate::readTransient);
    }

    private void collectMatchingRanges(LongVector results) {
      matchingBounds.clear();
      matchingCodes = null;
      matchingCodeCount = 0;
      boolean wasMatch = false;
      for (int code = 0; code <= results.size(); code++) {
        boolean isMatch =
            code < results.size() && !results.isNull(code) && results.values()[code] != 0;
        if (isMatch != wasMatch) {
          matchingBounds.add(code);
        }
        matchingCodeCount += isMatch ? 1 : 0;
        wasMatch = isMatch;
      }
    }

    /** Returns the stored codes below {@code codeCount} that match once {@code offset} is added. */
    private CodeSet getMatchingCodes(int offset, int codeCount) {
      if (matchingCodes == null || offset != matchingOffset || codeCount > matchingLimit) {
        matchingCodes = new CodeSet();
        matchingOffset = offset;
        matchingLimit = codeCount;
        int index =
            Arrays.binarySearch(matchingBounds.elements(), 0, matchingBounds.size(), offset);
        for (index = (index >= 0 ? index : ~index) & ~1;
            index < matchingBounds.size() && matchingBounds.getInt(index) - offset < codeCount;
            index += 2) {
          matchingCodes.addRange(
              Math.max(0, matchingBounds.getInt(index) - offset),
              matchingBounds.getInt(index + 1) - offset - 1);
        }
      }
      return matchingCodes;
    }
  }

  /** A domain test with the share of rows that it has passed so far. */
  private static final class DomainTest {
    private final Node node;
    private final int cost;
    private long inputRows = 2;
    private long outputRows = 1;

    DomainTest(Node node, int cost) {
      this.node = node;
      this.cost = cost;
    }

    double getCostPerRemovedRow() {
      return (double) cost * inputRows / (inputRows - outputRows);
    }
  }

  /**
   * Tests domains and key sets first, ordered by observed cost per removed row. The other operands
   * can fail, so they keep their order, in which one may guard the next.
   */
  private final class Conjunction implements Node {
    private static final int KEY_SET_COST = 6;
    private static final Comparator<DomainTest> BY_COST =
        Comparator.comparingDouble(DomainTest::getCostPerRemovedRow);

    private final List<DomainTest> domainTests = new ArrayList<>();
    private final List<Node> otherOperands = new ArrayList<>();

    Conjunction(List<Filter> operands) {
      for (Filter operand : operands) {
        if (operand instanceof Filter.InDomain leaf) {
          boolean isRange =
              leaf.domain() instanceof LongDomain ranges && ranges.getRangeCount() <= 1;
          domainTests.add(new DomainTest(compileNode(leaf), isRange ? 1 : 2));
        } else if (findColumnKeySet(operand) != null) {
          domainTests.add(new DomainTest(compileNode(operand), KEY_SET_COST));
        } else {
          otherOperands.add(compileNode(operand));
        }
      }
    }

    @Override
    public void retainMatches(RowSelection selection) {
      domainTests.sort(BY_COST);
      int rowCount = domainTests.isEmpty() ? 0 : selection.countRows();
      for (int i = 0; i < domainTests.size() && rowCount > 0; i++) {
        DomainTest test = domainTests.get(i);
        test.inputRows += rowCount;
        test.node.retainMatches(selection);
        rowCount = selection.countRows();
        test.outputRows += rowCount;
      }
      for (int i = 0; i < otherOperands.size() && !selection.isEmpty(); i++) {
        otherOperands.get(i).retainMatches(selection);
      }
    }
  }

  /** Evaluates each operand only on the rows that no earlier operand has matched. */
  private final class Disjunction implements Node {
    private final List<Filter> filters;
    private final List<Node> operands;

    Disjunction(List<Filter> filters) {
      this.filters = filters;
      operands = filters.stream().map(ChunkFilter.this::compileNode).toList();
    }

    /** The pages that one operand cannot rule out would otherwise be read for all operands. */
    private long findPossiblePages(Filter operand, long pages) {
      if (!reader.isPruningEnabled()) {
        return pages;
      }
      long members =
          Pruner.findPossibleMatches(
              operand,
              id -> reader.getSegment().getMembershipFilter(reader.getChunk(), id),
              0,
              pages);
      return Pruner.findPossibleMatches(operand, reader::getPageSynopses, 0, members);
    }

    @Override
    public void retainMatches(RowSelection selection) {
      RowSelection unmatched = selection.getScratch();
      RowSelection matched = unmatched.getScratch();
      unmatched.copyFrom(selection);
      for (int i = 0; i < operands.size() && !unmatched.isEmpty(); i++) {
        matched.copyPages(unmatched, findPossiblePages(filters.get(i), unmatched.getPages()));
        if (!matched.isEmpty()) {
          operands.get(i).retainMatches(matched);
        }
        unmatched.removeAll(matched);
      }
      selection.removeAll(unmatched);
    }
  }
}
