package dev.skipline.core.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * A mutable NUMERIC whose unscaled value is a two's complement integer of at most {@link #MAX_BITS}
 * bits and a sign. Results and their scales are those of {@link BigDecimal}. An operation that
 * returns false has exceeded a limit of this class and left its operands unspecified; the caller
 * then uses {@link BigDecimal}.
 */
public final class Decimal128 {
  public static final int MAX_SCALE = 100;
  private static final int MAX_BITS = 125;
  private static final int MAX_EXPONENT = 37;

  private static final long[] POWER_HIGHS = new long[MAX_EXPONENT + 1];
  private static final long[] POWER_LOWS = new long[MAX_EXPONENT + 1];

  static {
    for (int exponent = 0; exponent < POWER_LOWS.length; exponent++) {
      BigInteger power = BigInteger.TEN.pow(exponent);
      POWER_HIGHS[exponent] = power.shiftRight(Long.SIZE).longValue();
      POWER_LOWS[exponent] = power.longValue();
    }
  }

  private long high;
  private long low;
  private int scale;

  public long getHigh() {
    return high;
  }

  public long getLow() {
    return low;
  }

  public int getScale() {
    return scale;
  }

  public void setValue(long newHigh, long newLow, int newScale) {
    high = newHigh;
    low = newLow;
    scale = newScale;
  }

  public boolean setValue(BigDecimal value) {
    BigInteger unscaled = value.unscaledValue();
    setValue(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), value.scale());
    return unscaled.bitLength() <= MAX_BITS && scale >= 0 && scale <= MAX_SCALE;
  }

  public static BigDecimal toBigDecimal(long high, long low, int scale) {
    return high == low >> 63
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(
            new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array()), scale);
  }

  public boolean fitsLong() {
    return high == low >> 63;
  }

  public int getSign() {
    return (high | low) == 0 ? 0 : (int) (high >> 63) | 1;
  }

  /** Adds {@code other}, whose scale may grow. */
  public boolean add(Decimal128 other) {
    if (scale != other.scale && !(scale < other.scale ? pad(other.scale) : other.pad(scale))) {
      return false;
    }
    addUnscaled(other.high, other.low);
    return (high ^ (high >> 63)) >>> (MAX_BITS - Long.SIZE) == 0;
  }

  /** Subtracts {@code other}, which is overwritten. */
  public boolean subtract(Decimal128 other) {
    other.applySign(-1);
    return add(other);
  }

  public boolean multiply(Decimal128 other) {
    scale += other.scale;
    return multiplyUnscaled(other.high, other.low) && scale <= MAX_SCALE;
  }

  /** Negates the value if {@code sign} is -1; 0 leaves it unchanged. */
  public void applySign(long sign) {
    high ^= sign;
    low ^= sign;
    addUnscaled(0, -sign);
  }

  /** Appends zeros up to {@code newScale}, which is at least the current scale. */
  public boolean pad(int newScale) {
    int exponent = newScale - scale;
    scale = newScale;
    return exponent <= MAX_EXPONENT
        && multiplyUnscaled(POWER_HIGHS[exponent], POWER_LOWS[exponent]);
  }

  public void addUnscaled(long otherHigh, long otherLow) {
    long sum = low + otherLow;
    high += otherHigh + (((low & otherLow) | ((low | otherLow) & ~sum)) >>> 63);
    low = sum;
  }

  private boolean multiplyUnscaled(long otherHigh, long otherLow) {
    boolean fits = countBits(high, low) + countBits(otherHigh, otherLow) < MAX_BITS;
    high = Math.unsignedMultiplyHigh(low, otherLow) + high * otherLow + low * otherHigh;
    low *= otherLow;
    return fits;
  }

  /** Returns the bits of a value without its sign; the magnitude is at most 2 to that power. */
  private static int countBits(long high, long low) {
    long sign = high >> 63;
    int highZeros = Long.numberOfLeadingZeros(high ^ sign);
    return 2 * Long.SIZE - highZeros - (highZeros >> 6) * Long.numberOfLeadingZeros(low ^ sign);
  }
}
