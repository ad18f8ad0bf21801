package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.function.LikePattern;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.encoding.CodeSet;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.synopsis.Pruner;
import java.util.ArrayList;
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

  /** Returns the pages of {@code chunk} that the membership filters do not rule out. */
  static long probeMembershipFilters(Filter filter, Segment segment, int chunk) {
    return Pruner.findPossibleMatches(
        filter,
        id -> segment.getMembershipFilter(chunk, id),
        0,
        ColumnChunk.getAllPages(segment.getRowCount(chunk)));
  }

  /** Returns the {@code pages} that the page synopses do not rule out. */
  long prunePages(long pages) {
    return reader.isPruningEnabled()
        ? Pruner.findPossibleMatches(filter, reader::getPageSynopses, 0, pages)
        : pages;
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
      case Filter.Residual residual -> new PredicateTest(residual.predicate());
      case Filter.And and -> new Conjunction(and.operands());
      case Filter.Or or -> new Disjunction(or.operands().stream().map(this::compileNode).toList());
    };
  }

  private void retainDomain(ColumnReader column, Domain domain, RowSelection selection) {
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

  /** Any expression; one of a single column is evaluated for each dictionary entry if possible. */
  private final class PredicateTest implements Node {
    /** Fewer strings are decoded faster than the tables of a substring search are built. */
    private static final int MIN_SEARCHED_ROWS = 512;

    private final ChunkExpression predicate;
    private @Nullable ColumnReader searchedColumn;
    private byte[] requiredSubstring = {};
    private @Nullable Object dictionaryKey;
    private CodeSet matchingCodes = new CodeSet();
    private int matchingCodeCount;

    PredicateTest(Expression expression) {
      predicate = new ChunkExpression(expression, reader);
      if (reader.isPruningEnabled()
          && expression instanceof Expression.Call call
          && call.function().equals("like")
          && call.arguments().getFirst() instanceof Expression.ColumnReference column
          && call.arguments().get(1) instanceof Expression.Constant(String pattern, _)) {
        requiredSubstring = new LikePattern(pattern, false).getLongestLiteral();
        searchedColumn = requiredSubstring.length == 0 ? null : reader.getColumn(column);
      }
    }

    @Override
    public void retainMatches(RowSelection selection) {
      int rowCount = selection.countRows();
      long pages = selection.getPages();
      if (predicate.prepareChunk(rowCount)
          instanceof CodedValues.Mapped(CodedValues source, LongVector results, Object key)) {
        if (!key.equals(dictionaryKey)) {
          dictionaryKey = key;
          collectMatchingCodes(results);
        }
        if (matchingCodeCount == 0 || matchingCodeCount == results.size()) {
          selection.retainPages(matchingCodeCount == 0 ? 0 : -1L);
          return;
        }
        if (source instanceof CodedValues.Stored(ColumnReader column)) {
          selection.retainPages(
              column.accessPages(pages).retainCodes(matchingCodes, pages, selection.getBitmap()));
          return;
        }
      } else if (searchedColumn != null && rowCount >= MIN_SEARCHED_ROWS) {
        selection.retainPages(
            searchedColumn
                .accessPages(pages)
                .retainPossibleSuperstrings(requiredSubstring, pages, selection.getBitmap()));
      }
      selection.retainRows(predicate::readTransient);
    }

    private void collectMatchingCodes(LongVector results) {
      matchingCodes = new CodeSet();
      matchingCodeCount = 0;
      for (int code = 0; code < results.size(); code++) {
        if (!results.isNull(code) && results.values()[code] != 0) {
          matchingCodes.addRange(code, code);
          matchingCodeCount++;
        }
      }
    }
  }

  /** A domain test with the share of rows that it has passed so far. */
  private static final class DomainTest {
    private final Node node;
    private final int cost;
    private long inputRows = 2;
    private long outputRows = 1;

    DomainTest(Node node, Domain domain) {
      this.node = node;
      cost = domain instanceof LongDomain ranges && ranges.bounds().length <= 2 ? 1 : 2;
    }

    double getCostPerRemovedRow() {
      return (double) cost * inputRows / (inputRows - outputRows);
    }
  }

  /**
   * Tests domains first, ordered by observed cost per removed row. The other operands can fail, so
   * they keep their order, in which one may guard the next.
   */
  private final class Conjunction implements Node {
    private static final Comparator<DomainTest> BY_COST =
        Comparator.comparingDouble(DomainTest::getCostPerRemovedRow);

    private final List<DomainTest> domainTests = new ArrayList<>();
    private final List<Node> otherOperands = new ArrayList<>();

    Conjunction(List<Filter> operands) {
      for (Filter operand : operands) {
        if (operand instanceof Filter.InDomain leaf) {
          domainTests.add(new DomainTest(compileNode(leaf), leaf.domain()));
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
  private static final class Disjunction implements Node {
    private final List<Node> operands;

    Disjunction(List<Node> operands) {
      this.operands = operands;
    }

    @Override
    public void retainMatches(RowSelection selection) {
      RowSelection unmatched = selection.getScratch();
      RowSelection matched = unmatched.getScratch();
      unmatched.copyFrom(selection);
      for (int i = 0; i < operands.size() && !unmatched.isEmpty(); i++) {
        matched.copyFrom(unmatched);
        operands.get(i).retainMatches(matched);
        unmatched.removeAll(matched);
      }
      selection.removeAll(unmatched);
    }
  }
}
