package dev.skipline.core.function;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.VectorList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The internal call {@code search_position(text, values)}. It is {@code 2i + 1} if the text equals
 * element {@code i}, {@code 2i} in the gap before that element, and NULL for NULL.
 *
 * @param values strings that ascend strictly and are not NULL
 */
public record SearchPosition(Expression text, VectorList values) {
  public static final String FUNCTION = "search_position";

  /** The protocol version from which every node has the function. */
  public static final int FEATURE_LEVEL = 5;

  public static @Nullable SearchPosition match(Expression expression) {
    return expression instanceof Call(String function, List<Expression> arguments, _)
            && function.equals(FUNCTION)
            && arguments.get(1) instanceof Constant(VectorList values, _)
        ? new SearchPosition(arguments.getFirst(), values)
        : null;
  }

  public Call toCall() {
    return new Call(
        FUNCTION,
        List.of(text, new Constant(values, DataType.ofArray(DataType.TEXT))),
        DataType.INTEGER);
  }

  /** Returns the number of results other than NULL. */
  public int countPositions() {
    return 2 * values.size() + 1;
  }

  /** Returns strings of which a position is the number that are at most the text. */
  public byte[][] listBounds() {
    TextVector strings = (TextVector) values.getVector();
    byte[][] bounds = new byte[2 * strings.size()][];
    for (int row = 0; row < strings.size(); row++) {
      bounds[2 * row] =
          Arrays.copyOfRange(strings.bytes(), strings.starts()[row], strings.ends()[row]);
      bounds[2 * row + 1] = TextDomain.getSuccessor(bounds[2 * row]);
    }
    return bounds;
  }

  Kernel createKernel() {
    TextDomain domain = new TextDomain(listBounds(), false);
    return (arguments, rowCount) -> {
      TextVector strings = (TextVector) arguments[0];
      long[] positions = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        if (!strings.isNull(row)) {
          positions[row] =
              domain.countBoundsUpTo(strings.bytes(), strings.starts()[row], strings.ends()[row]);
        }
      }
      return new LongVector(rowCount, positions, strings.nulls());
    };
  }
}
