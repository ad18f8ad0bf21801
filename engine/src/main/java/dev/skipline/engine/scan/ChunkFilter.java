package dev.skipline.engine.scan;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.synopsis.Pruner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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
      case Filter.Residual residual -> {
        ChunkExpression predicate = new ChunkExpression(residual.predicate(), reader);
        yield selection -> retainPredicate(predicate, selection);
      }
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

  private static void retainPredicate(ChunkExpression predicate, RowSelection selection) {
    if (predicate.prepareChunk(selection.countRows())
        instanceof CodedValues.Mapped(CodedValues source, LongVector results, _)) {
      boolean[] matchingCodes = new boolean[results.size()];
      int matchCount = 0;
      for (int code = 0; code < matchingCodes.length; code++) {
        matchingCodes[code] = !results.isNull(code) && results.values()[code] != 0;
        matchCount += matchingCodes[code] ? 1 : 0;
      }
      if (matchCount == 0 || matchCount == matchingCodes.length) {
        selection.retainPages(matchCount == 0 ? 0 : -1L);
        return;
      }
      if (source instanceof CodedValues.Stored(ColumnReader column)) {
        long pages = selection.getPages();
        selection.retainPages(
            column.accessPages(pages).retainCodes(matchingCodes, pages, selection.getBitmap()));
        return;
      }
    }
    selection.retainRows(predicate::readTransient);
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
