package dev.skipline.engine.scan;

import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** The codes of several inputs as the digits of one mixed-radix code, most significant first. */
final class CombinedCodes implements CodedValues {
  private final List<CodedValues> inputs;
  private final int codeCount;
  private final Object dictionaryKey;
  private int[] digits = {};

  /** {@code codeCount} is the product of the code counts of {@code inputs}. */
  CombinedCodes(List<CodedValues> inputs, int codeCount, Object dictionaryKey) {
    this.inputs = inputs;
    this.codeCount = codeCount;
    this.dictionaryKey = dictionaryKey;
  }

  @Override
  public Object getDictionaryKey() {
    return dictionaryKey;
  }

  @Override
  public int getCodeCount() {
    return codeCount;
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    digits = IntArrays.grow(digits, block.getCapacity(), 0);
    inputs.getFirst().readCodes(block, codes);
    for (CodedValues input : inputs.subList(1, inputs.size())) {
      if (input.getCodeCount() > 1) {
        input.readCodes(block, digits);
        appendDigits(codes, input.getCodeCount(), digits, block.getCount());
      }
    }
  }

  static void appendDigits(int[] numbers, int radix, int[] digits, int count) {
    for (int i = 0; i < count; i++) {
      numbers[i] = numbers[i] * radix + digits[i];
    }
  }

  /** Returns the value of the input at {@code index} for each combined code. */
  Vector readInputDictionary(int index) {
    int runLength = 1;
    for (CodedValues input : inputs.subList(index + 1, inputs.size())) {
      runLength *= input.getCodeCount();
    }
    int radix = inputs.get(index).getCodeCount();
    int[] inputCodes = new int[codeCount];
    int period = Math.min(codeCount, runLength * radix);
    for (int code = 0; code < period; code += runLength) {
      Arrays.fill(inputCodes, code, code + runLength, code / runLength);
    }
    for (int count = period; count < codeCount; count *= 2) {
      System.arraycopy(inputCodes, 0, inputCodes, count, Math.min(count, codeCount - count));
    }
    return inputs.get(index).readDictionary().selectRows(inputCodes, codeCount);
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    throw new UnsupportedOperationException("a combined code has one value per input");
  }
}
