package dev.skipline.sql;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the FROM item that qualifies a column in the text of a view. */
final class QualifierResolver {
  private static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");

  /** {@code end} is the position after the name of the table. */
  record Qualifier(ViewText.Reference reference, int end) {}

  /** The positions of a SELECT, including its subqueries. */
  private static final class Block {
    final int start;
    final int depth;
    int end = Integer.MAX_VALUE;

    Block(int start, int depth) {
      this.start = start;
      this.depth = depth;
    }
  }

  private final List<Token> tokens;
  private final List<ViewText.Reference> references;
  private final Map<Integer, String> schemaNames;

  /** By the position of a token, the innermost SELECT that contains it. */
  private final Map<Integer, Block> blocks = new HashMap<>();

  /** See {@link ViewText#replaceReferences}. */
  QualifierResolver(
      List<Token> tokens, List<ViewText.Reference> references, Map<Integer, String> schemaNames) {
    this.tokens = tokens;
    this.references = references;
    this.schemaNames = schemaNames;
    Deque<Block> openBlocks = new ArrayDeque<>();
    int depth = 0;
    String previousSymbol = "";
    for (Token token : tokens) {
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
      depth += token.getSymbol().equals("(") ? 1 : symbol.equals(")") ? -1 : 0;
      if (!openBlocks.isEmpty()) {
        blocks.put(token.start(), openBlocks.element());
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
          && block.start < position
          && position < block.end
          && name.equals(Objects.requireNonNullElse(reference.alias(), reference.name().name()))
          && (schemaName == null
              || (reference.alias() == null
                  && schemaName.equals(schemaNames.get(reference.start()))))) {
        innermost = reference;
        innermostStart = block.start;
      }
    }
    return innermost == null || innermost.alias() != null
        ? null
        : new Qualifier(innermost, tokens.get(nameIndex).end());
  }

  private boolean isDot(int index) {
    return index >= 0 && index < tokens.size() && tokens.get(index).getSymbol().equals(".");
  }
}
