package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.plan.WindowCall.BoundKind;
import dev.skipline.engine.plan.WindowCall.FrameUnit;
import dev.skipline.sql.WindowDefinition.Frame;
import dev.skipline.sql.WindowDefinition.FrameBound;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses window definitions. */
final class WindowParser {
  private static final Map<String, FrameUnit> FRAME_UNITS =
      Map.of("rows", FrameUnit.ROWS, "range", FrameUnit.RANGE, "groups", FrameUnit.GROUPS);

  private WindowParser() {}

  static WindowDefinition parseWindow(TokenStream tokens, ExpressionParser expressions) {
    if (!tokens.accept("(")) {
      return new WindowDefinition(tokens.readIdentifier(), List.of(), List.of(), null);
    }
    boolean hasBase =
        tokens.isAtIdentifier()
            && !tokens.isAt("partition")
            && !FRAME_UNITS.containsKey(tokens.peekSymbol(0));
    String baseName = hasBase ? tokens.readIdentifier() : null;
    List<Node> partition =
        tokens.accept("partition", "by")
            ? tokens.readList(expressions::parseExpression)
            : List.of();
    List<OrderItem> order = expressions.parseOrderBy();
    Frame frame = parseFrame(tokens, expressions);
    tokens.rejectKeywords("exclude");
    tokens.expect(")");
    return new WindowDefinition(baseName, partition, order, frame);
  }

  private static @Nullable Frame parseFrame(TokenStream tokens, ExpressionParser expressions) {
    FrameUnit unit = FRAME_UNITS.get(tokens.peekSymbol(0));
    if (unit == null) {
      return null;
    }
    tokens.readToken();
    boolean hasEnd = tokens.accept("between");
    FrameBound start = parseBound(tokens, expressions);
    FrameBound end = Frame.DEFAULT.end();
    if (hasEnd) {
      tokens.expect("and");
      end = parseBound(tokens, expressions);
    }
    if (start.kind().compareTo(end.kind()) > 0
        || start.kind() == BoundKind.UNBOUNDED_FOLLOWING
        || end.kind() == BoundKind.UNBOUNDED_PRECEDING) {
      throw SqlException.of(
          SqlState.WINDOWING_ERROR,
          "a frame cannot start at %s and end at %s",
          start.kind(),
          end.kind());
    }
    return new Frame(unit, start, end);
  }

  private static FrameBound parseBound(TokenStream tokens, ExpressionParser expressions) {
    if (tokens.accept("unbounded", "preceding")) {
      return new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null);
    }
    if (tokens.accept("unbounded", "following")) {
      return new FrameBound(BoundKind.UNBOUNDED_FOLLOWING, null);
    }
    if (tokens.accept("current", "row")) {
      return new FrameBound(BoundKind.CURRENT_ROW, null);
    }
    Node offset = expressions.parseOperand();
    if (tokens.accept("preceding")) {
      return new FrameBound(BoundKind.PRECEDING, offset);
    }
    tokens.expect("following");
    return new FrameBound(BoundKind.FOLLOWING, offset);
  }
}
