package dev.skipline.sql;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the FROM item that qualifies a column in the text of a view. */
final class QualifierResolver {
  private static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");

  private static final Set<String> CLAUSES_AFTER_FROM =
      Set.of("where", "group", "having", "window", "order", "limit", "offset");
  private static final Set<String> QUERY_KEYWORDS = Set.of("select", "with", "values");

  /** {@code end} is the position after the name of the table. */
  record Qualifier(ViewText.Reference reference, int end) {}

  /** The positions of a SELECT, including its subqueries. */
  private static final class Block {
    final int start;
    final int depth;
    int end = Integer.MAX_VALUE;
    boolean isInFrom;

    /** The aliases of its subqueries, functions and parenthesized joins in FROM. */
    final Set<String> aliases = new HashSet<>();

    /**
     * The positions of its subqueries in FROM that are not LATERAL, which see none of its items.
     */
    final BitSet hiddenPositions = new BitSet();

    Block(int start, int depth) {
      this.start = start;
      this.depth = depth;
    }

    boolean isVisibleAt(int position) {
      return start < position && position < end && !hiddenPositions.get(position);
    }
  }

  private final List<Token> tokens;
  private final List<ViewText.Reference> references;
  private final Map<Integer, String> schemaNames;

  /** By the position of a token, the innermost SELECT that contains it. */
  private final Map<Integer, Block> blocks = new HashMap<>();

  private final Set<Block> aliasedBlocks = new HashSet<>();

  /** See {@link ViewText#replaceReferences}. */
  QualifierResolver(
      List<Token> tokens, List<ViewText.Reference> references, Map<Integer, String> schemaNames) {
    this.tokens = tokens;
    this.references = references;
    this.schemaNames = schemaNames;
    Deque<Block> openBlocks = new ArrayDeque<>();
    int depth = 0;
    String previousSymbol = "";
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      // After a dot or AS, a keyword is the name of a column.
      String symbol =
          previousSymbol.equals(".") || previousSymbol.equals("as") ? "" : token.getSymbol();
      previousSymbol = token.getSymbol();
      if (symbol.equals("select")) {
        openBlocks.push(new Block(token.start(), depth));
      } else if ((symbol.equals(")") || SET_OPERATORS.contains(symbol))
          && !openBlocks.isEmpty()
          && openBlocks.element().depth == depth) {
        openBlocks.pop().end = token.start();
      }
      if (!openBlocks.isEmpty()) {
        readFromToken(index, symbol, openBlocks.element(), depth);
      }
      depth += token.getSymbol().equals("(") ? 1 : symbol.equals(")") ? -1 : 0;
      if (!openBlocks.isEmpty()) {
        blocks.put(token.start(), openBlocks.element());
      }
    }
  }

  /**
   * Notes what the token {@code index}, inside {@code depth} parentheses, adds to the FROM of
   * {@code block}.
   */
  private void readFromToken(int index, String symbol, Block block, int depth) {
    String previous = getSymbol(index - 1);
    if (depth == block.depth && symbol.equals("from") && !previous.equals("distinct")) {
      block.isInFrom = true;
    } else if (depth == block.depth && CLAUSES_AFTER_FROM.contains(symbol)) {
      block.isInFrom = false;
    } else if (block.isInFrom) {
      Token token = tokens.get(index);
      if (ViewText.isIdentifier(token) && Set.of(")", "as", "ordinality").contains(previous)) {
        block.aliases.add(token.text());
        aliasedBlocks.add(block);
      } else if (symbol.equals("(")
          && QUERY_KEYWORDS.contains(getSymbol(index + 1))
          && (previous.equals("join")
              || (depth == block.depth && Set.of("from", ",").contains(previous)))) {
        int last = index;
        for (int openCount = 1; openCount > 0; ) {
          String next = getSymbol(++last);
          openCount += next.equals("(") ? 1 : next.equals(")") ? -1 : 0;
        }
        block.hiddenPositions.set(token.start(), tokens.get(last).start());
      }
    }
  }

  /**
   * Returns the qualifier that begins at the token {@code index}, or null unless it denotes a
   * reference without an alias.
   */
  @Nullable Qualifier findQualifier(int index) {
    if (!ViewText.isIdentifier(tokens.get(index)) || isDot(index - 1) || !isDot(index + 1)) {
      return null;
    }
    int nameIndex = index;
    while (isDot(nameIndex + 3)) {
      nameIndex += 2;
    }
    String name = tokens.get(nameIndex).text();
    String schemaName = nameIndex == index ? null : tokens.get(nameIndex - 2).text();
    int position = tokens.get(index).start();
    ViewText.Reference innermost = null;
    int innermostStart = -1;
    for (ViewText.Reference reference : references) {
      Block block = blocks.get(reference.start());
      if (block != null
          && !reference.isTableCommand()
          && block.start > innermostStart
          && block.isVisibleAt(position)
          && name.equals(Objects.requireNonNullElse(reference.alias(), reference.name().name()))
          && (schemaName == null
              || (reference.alias() == null
                  && schemaName.equals(schemaNames.get(reference.start()))))) {
        innermost = reference;
        innermostStart = block.start;
      }
    }
    for (Block block : aliasedBlocks) {
      if (schemaName == null
          && block.start > innermostStart
          && block.isVisibleAt(position)
          && block.aliases.contains(name)) {
        return null;
      }
    }
    return (innermost == null || innermost.alias() != null)
        ? null
        : new Qualifier(innermost, tokens.get(nameIndex).end());
  }

  private boolean isDot(int index) {
    return getSymbol(index).equals(".");
  }

  private String getSymbol(int index) {
    return (index >= 0 && index < tokens.size()) ? tokens.get(index).getSymbol() : "";
  }
}
