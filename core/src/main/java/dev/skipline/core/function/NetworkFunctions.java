package dev.skipline.core.function;

import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.INET;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.TEXT;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.NetworkAddress;
import dev.skipline.core.type.NetworkText;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;

/** The operators and functions of inet and cidr. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    defineTest(registry, "<<=", (left, right) -> right.contains(left));
    defineTest(registry, ">>=", NetworkAddress::contains);
    defineTest(registry, "<<", (left, right) -> right.contains(left) && !left.contains(right));
    defineTest(registry, ">>", (left, right) -> left.contains(right) && !right.contains(left));
    defineTest(registry, "&&", (left, right) -> left.contains(right) || right.contains(left));
    defineTest(registry, "inet_same_family", (left, right) -> left.isIpv6() == right.isIpv6());
    registry
        .define("host", INET)
        .withResult(TEXT)
        .asRowFunction(row -> NetworkText.formatHost(getAddress(row, 0)));
    registry
        .define("text", INET)
        .withResult(TEXT)
        .asRowFunction(row -> NetworkText.formatValue(getAddress(row, 0), true));
    registry
        .define("abbrev", INET)
        .withResult(arguments -> isCidr(arguments.getFirst().type()) ? null : DataType.TEXT)
        .asRowFunction(row -> NetworkText.formatValue(getAddress(row, 0), false));
    registry
        .define("masklen", INET)
        .withResult(INTEGER)
        .asRowFunction(row -> (long) getAddress(row, 0).prefixLength());
    registry
        .define("family", INET)
        .withResult(INTEGER)
        .asRowFunction(row -> getAddress(row, 0).isIpv6() ? 6L : 4L);
    defineMapping(registry, "network", DataType.CIDR, NetworkAddress::getNetwork);
    defineMapping(registry, "broadcast", DataType.INET, NetworkAddress::getBroadcast);
    defineMapping(registry, "netmask", DataType.INET, NetworkAddress::getNetmask);
    defineMapping(registry, "hostmask", DataType.INET, value -> invertBits(value.getNetmask()));
    defineMapping(registry, "~", DataType.INET, NetworkFunctions::invertBits);
    registry
        .define("set_masklen", INET, INTEGER)
        .withResult(arguments -> arguments.getFirst().type())
        .asRowFunctionFactory(call ->
            row -> {
              NetworkAddress value = setPrefixLength(getAddress(row, 0), row.getInt(1));
              return (isCidr(call.type()) ? value.getNetwork() : value).encodeValue();
            });
    registry
        .define("&", INET, INET)
        .asRowFunction(row -> combineBits(row, (left, right) -> left & right));
    registry
        .define("|", INET, INET)
        .asRowFunction(row -> combineBits(row, (left, right) -> left | right));
    registry
        .define("+", INET, BIGINT)
        .asRowFunction(row -> addOffset(getAddress(row, 0), BigInteger.valueOf(row.getLong(1))));
    registry
        .define("+", BIGINT, INET)
        .withResult(INET)
        .asRowFunction(row -> addOffset(getAddress(row, 1), BigInteger.valueOf(row.getLong(0))));
    registry
        .define("-", INET, BIGINT)
        .asRowFunction(
            row -> addOffset(getAddress(row, 0), BigInteger.valueOf(row.getLong(1)).negate()));
    registry
        .define("-", INET, INET)
        .withResult(BIGINT)
        .asRowFunction(NetworkFunctions::subtractAddresses);
  }

  /** Returns the kernel of a cast from inet or cidr to one of them or to text. */
  static Kernel createCast(DataType target) {
    return Kernels.mapRows(
        target.kind() == INET ? target : DataType.TEXT,
        row ->
            target.kind() != INET
                ? NetworkText.formatValue(getAddress(row, 0), true)
                : isCidr(target)
                    ? getAddress(row, 0).getNetwork().encodeValue()
                    : row.getString(0));
  }

  private static boolean isCidr(DataType type) {
    return type.equals(DataType.CIDR);
  }

  private static NetworkAddress getAddress(RowArguments row, int index) {
    return NetworkAddress.decodeValue(row.getString(index));
  }

  private static void defineTest(
      FunctionRegistry registry, String name, BiPredicate<NetworkAddress, NetworkAddress> test) {
    registry
        .define(name, INET, INET)
        .withResult(BOOLEAN)
        .asRowFunction(row -> test.test(getAddress(row, 0), getAddress(row, 1)) ? 1L : 0L);
  }

  private static void defineMapping(
      FunctionRegistry registry,
      String name,
      DataType result,
      UnaryOperator<NetworkAddress> mapping) {
    registry
        .define(name, INET)
        .withResult(_ -> result)
        .asRowFunction(row -> mapping.apply(getAddress(row, 0)).encodeValue());
  }

  private static NetworkAddress invertBits(NetworkAddress value) {
    return value.withBits(~value.high(), ~value.low());
  }

  private static NetworkAddress setPrefixLength(NetworkAddress value, int length) {
    if (length < -1 || length > value.getBitCount()) {
      throw SqlException.of(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: %d", length);
    }
    return value.withPrefixLength(length == -1 ? value.getBitCount() : length);
  }

  private static void checkSameFamily(NetworkAddress left, NetworkAddress right) {
    if (left.isIpv6() != right.isIpv6()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot combine an IPv4 and an IPv6 address");
    }
  }

  private static String combineBits(RowArguments row, LongBinaryOperator operator) {
    NetworkAddress left = getAddress(row, 0);
    NetworkAddress right = getAddress(row, 1);
    checkSameFamily(left, right);
    return left.withBits(
            operator.applyAsLong(left.high(), right.high()),
            operator.applyAsLong(left.low(), right.low()))
        .withPrefixLength(Math.max(left.prefixLength(), right.prefixLength()))
        .encodeValue();
  }

  private static String addOffset(NetworkAddress value, BigInteger offset) {
    BigInteger sum = new BigInteger(1, value.toBytes()).add(offset);
    if (sum.signum() < 0 || sum.bitLength() > value.getBitCount()) {
      throw createRangeError();
    }
    BigInteger bits = sum.shiftLeft(2 * Long.SIZE - value.getBitCount());
    return value.withBits(bits.shiftRight(Long.SIZE).longValue(), bits.longValue()).encodeValue();
  }

  /** As in PostgreSQL, the difference of IPv6 addresses wraps around at 128 bits. */
  private static long subtractAddresses(RowArguments row) {
    NetworkAddress left = getAddress(row, 0);
    NetworkAddress right = getAddress(row, 1);
    checkSameFamily(left, right);
    if (!left.isIpv6()) {
      return (left.high() >>> Integer.SIZE) - (right.high() >>> Integer.SIZE);
    }
    long low = left.low() - right.low();
    if (left.high() - right.high() - (Long.compareUnsigned(left.low(), right.low()) < 0 ? 1 : 0)
        != low >> 63) {
      throw createRangeError();
    }
    return low;
  }

  private static SqlException createRangeError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range");
  }
}
