package dev.skipline.core.filter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.NetworkAddress;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The domains of predicates on wide decimals and network addresses, whose values are strings. */
final class EncodedPreimages {
  private EncodedPreimages() {}

  /** Returns the operand of a cast of a WIDE_DECIMAL to NUMERIC; null for any other expression. */
  static @Nullable Expression findWideDecimal(Expression value) {
    return value instanceof Call cast
            && cast.function().equals("cast")
            && cast.type().equals(DataType.NUMERIC)
            && cast.arguments().getFirst().type().kind() == TypeKind.WIDE_DECIMAL
        ? cast.arguments().getFirst()
        : null;
  }

  /**
   * Returns the values of the WIDE_DECIMAL {@code type} that equal any of the NUMERIC {@code
   * items}.
   */
  static Domain findEqualDecimals(DataType type, List<Expression> items) {
    List<String> values = new ArrayList<>();
    for (Expression item : items) {
      BigDecimal number = (BigDecimal) requireNonNull(((Constant) item).value());
      BigDecimal rounded = number.setScale(type.scale(), RoundingMode.DOWN);
      if (rounded.compareTo(number) == 0) {
        values.add(WideDecimals.encodeUnscaled(rounded.unscaledValue()));
      }
    }
    return Domain.ofValues(type, values);
  }

  /** Returns a value of {@code type} below which are the same values as below {@code bound}. */
  static String convertUpperBound(DataType type, BigDecimal bound, boolean inclusive) {
    return WideDecimals.encodeUnscaled(
        bound
            .setScale(type.scale(), inclusive ? RoundingMode.FLOOR : RoundingMode.CEILING)
            .unscaledValue());
  }

  /**
   * Returns the values that have the relation {@code operator} to a constant network.
   *
   * @param isLeftOperand whether the values are on the left of the operator
   */
  static Domain findRelatedNetworks(String operator, boolean isLeftOperand, String constant) {
    NetworkAddress network = NetworkAddress.decodeValue(constant);
    boolean isOverlap = operator.equals("&&");
    boolean isContained = operator.startsWith("<") == isLeftOperand;
    List<TextDomain> ranges = new ArrayList<>();
    if (isOverlap || isContained) {
      String last = network.getBroadcast().withPrefixLength(network.getBitCount()).encodeValue();
      ranges.add(
          TextDomain.ofRange(
              network.encodeNetwork().getBytes(UTF_8),
              TextDomain.getSuccessor(last.getBytes(UTF_8))));
    }
    for (int length = 0;
        (isOverlap || !isContained) && length <= network.prefixLength();
        length++) {
      ranges.add(findSameNetwork(network.withPrefixLength(length)));
    }
    Domain related = Domain.reduceDomains(ranges, Domain::union);
    return isOverlap || operator.endsWith("=")
        ? related
        : related.intersect(findSameNetwork(network).complement());
  }

  private static TextDomain findSameNetwork(NetworkAddress network) {
    return TextDomain.ofPrefix(network.encodeNetwork().getBytes(UTF_8));
  }
}
