package dev.skipline.core.join;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.Kernel;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code lookup}, which gives a number for each key of a join table, and 0 for an absent
 * or NULL key. A column of a join table is {@code subscript(values, lookup(...))}.
 */
public sealed interface KeyLookup {
  String FUNCTION = "lookup";

  Expression key();

  Call toCall();

  /** Writes the result for each of {@code keyValues}. */
  void findCodes(Vector keyValues, int[] results);

  static @Nullable KeyLookup match(Expression expression) {
    if (!(expression instanceof Call(String function, List<Expression> arguments, _))
        || !function.equals(FUNCTION)
        || !(arguments.get(1) instanceof Constant(VectorList list, _))) {
      return null;
    }
    if (arguments.size() == 4
        && arguments.get(2) instanceof Constant(Long first, _)
        && arguments.get(3) instanceof Constant(Long width, _)) {
      return new Direct(arguments.getFirst(), list, first, width.intValue());
    }
    return new Indexed(
        arguments.getFirst(),
        list,
        arguments.size() == 2 ? null : (VectorList) ((Constant) arguments.get(2)).value());
  }

  default Kernel createKernel() {
    return (arguments, rowCount) -> {
      int[] narrow = new int[rowCount];
      findCodes(arguments[0], narrow);
      long[] results = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        results[row] = narrow[row];
      }
      return LongVector.of(results);
    };
  }

  /**
   * The call {@code lookup(key, words, first, width)}: the code of a LONG key in a {@link
   * CodeArray}.
   */
  record Direct(Expression key, VectorList words, long first, int width) implements KeyLookup {
    @Override
    public Call toCall() {
      return new Call(
          FUNCTION,
          List.of(
              key,
              new Constant(words, DataType.ofArray(DataType.BIGINT)),
              new Constant(first, DataType.BIGINT),
              new Constant((long) width, DataType.INTEGER)),
          DataType.INTEGER);
    }

    @Override
    public void findCodes(Vector keyValues, int[] results) {
      CodeArray.of(words)
          .findCodes(((LongVector) keyValues).values(), keyValues.size(), first, width, results);
      boolean[] nulls = keyValues.nulls();
      for (int row = 0; nulls != null && row < keyValues.size(); row++) {
        results[row] = nulls[row] ? 0 : results[row];
      }
    }
  }

  /**
   * The call {@code lookup(key, keys[, codes])}: the element of {@code codes} at the position of
   * the key, or without {@code codes} that 1-based position.
   *
   * @param keys they ascend strictly and are not NULL
   * @param codes one per key, from 0 to {@link JoinPolicy#MAX_DICTIONARY_SIZE}
   */
  record Indexed(Expression key, VectorList keys, @Nullable VectorList codes) implements KeyLookup {
    /**
     * The codes by position, in as few bytes as they need, so that more of them stay in the cache.
     */
    private static final class CodeTable implements VectorList.Index {
      private final byte[] bytes;
      private final char[] chars;

      CodeTable(Vector codes) {
        long[] values = ((LongVector) codes).values();
        long union = 0;
        for (int index = 0; index < codes.size(); index++) {
          union |= values[index];
        }
        boolean isNarrow = union <= 0xFF;
        bytes = new byte[isNarrow ? codes.size() + 1 : 0];
        chars = new char[isNarrow ? 0 : codes.size() + 1];
        for (int index = 1; index < bytes.length; index++) {
          bytes[index] = (byte) values[index - 1];
        }
        for (int index = 1; index < chars.length; index++) {
          chars[index] = (char) values[index - 1];
        }
      }

      void replacePositions(int[] positions, int count) {
        for (int row = 0; bytes.length > 0 && row < count; row++) {
          positions[row] = bytes[positions[row]] & 0xFF;
        }
        for (int row = 0; chars.length > 0 && row < count; row++) {
          positions[row] = chars[positions[row]];
        }
      }

      @Override
      public long estimateBytes() {
        return bytes.length + 2L * chars.length;
      }
    }

    @Override
    public Call toCall() {
      List<Expression> arguments =
          new ArrayList<>(List.of(key, new Constant(keys, DataType.ofArray(key.type()))));
      if (codes != null) {
        arguments.add(new Constant(codes, DataType.ofArray(DataType.INTEGER)));
      }
      return new Call(FUNCTION, arguments, DataType.INTEGER);
    }

    @Override
    public void findCodes(Vector keyValues, int[] results) {
      KeyIndex.of(keys).findPositions(keyValues, results);
      replacePositions(results, keyValues.size());
    }

    /** Replaces each position among the keys, or 0, by the result for that key. */
    public void replacePositions(int[] positions, int count) {
      if (codes != null) {
        codes.getIndex(CodeTable.class, CodeTable::new).replacePositions(positions, count);
      }
    }
  }
}
