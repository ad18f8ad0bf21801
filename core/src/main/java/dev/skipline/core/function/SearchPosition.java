package dev.skipline.core.function;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextRanking;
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
public record SearchPosition(Expression text, VectorList values) implements TextRanking {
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

  @Override
  public int findRank(byte[] bytes, int start, int end) {
    TextVector sorted = (TextVector) values.getVector();
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison =
          Arrays.compareUnsigned(
              sorted.bytes(), sorted.starts()[middle], sorted.ends()[middle], bytes, start, end);
      if (comparison == 0) {
        return 2 * middle + 1;
      }
      if (comparison < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }

  /** Returns the position of each of the first {@code rowCount} {@code strings}. */
  public LongVector findPositions(TextVector strings, int rowCount) {
    long[] positions = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (!strings.isNull(row)) {
        positions[row] = findRank(strings.bytes(), strings.starts()[row], strings.ends()[row]);
      }
    }
    return new LongVector(rowCount, positions, strings.nulls());
  }

  Kernel createKernel() {
    return (arguments, rowCount) -> findPositions((TextVector) arguments[0], rowCount);
  }
}
