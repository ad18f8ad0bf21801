package dev.skipline.storage.encoding;

import java.util.BitSet;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.storage.io.ChecksummedFile;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Finds {@link RequiredBytes} in text that a {@link SymbolTable} has compressed, by the shift-or algorithm
 * with one step per symbol. Bit {@code 63 - i} of the state is clear if the last {@code i + 1}
 * bytes are a prefix of the substring. The clear bit of a whole match moves on through the lower
 * bits, so one test covers several steps.
 */
final class SymbolSearch {
  private static final int STEPS_PER_TEST = 4;

  /** By code: the bits that its bytes set in the state, plus its length in the lowest bits. */
  private final long[] symbolSteps = new long[SymbolTable.CODE_COUNT];

  /** The same by escaped byte. */
  private final long[] byteSteps = new long[SymbolTable.CODE_COUNT];

  private final int length;

  /** The bits to which a match can have moved in {@link #STEPS_PER_TEST} steps. */
  private final long matchBits;

  private final IntArrayList matches = new IntArrayList();
  private byte[] codes = {};

  SymbolSearch(SymbolTable table, RequiredBytes required) {
    length = required.sets().size();
    matchBits = (-1L << (Long.SIZE - STEPS_PER_TEST * Long.BYTES)) >>> (length - 1);
    long[] mismatches = new long[SymbolTable.CODE_COUNT];
    for (int index = 0; index < length; index++) {
      BitSet set = required.sets().get(index);
      for (int value = set.nextSetBit(0); value >= 0; value = set.nextSetBit(value + 1)) {
        mismatches[value] |= Long.MIN_VALUE >>> index;
      }
    }
    for (int value = 0; value < mismatches.length; value++) {
      mismatches[value] ^= -1L << -length;
      byteSteps[value] = mismatches[value] | 1;
    }
    for (int code = 0; code < symbolSteps.length; code++) {
      long bits = 0;
      for (int index = 0; index < table.lengths()[code]; index++) {
        bits =
            bits >>> 1 | mismatches[(int) (table.symbols()[code] >>> (Byte.SIZE * index)) & 0xFF];
      }
      symbolSteps[code] = bits | table.lengths()[code];
    }
  }

  /**
   * Returns the ascending indexes of the codes in which a match ends, in a list that the next call
   * overwrites. A match may span several strings.
   */
  IntList findMatches(ChecksummedFile file, int offset, int codeCount) {
    codes = ByteArrays.grow(codes, codeCount + Long.SIZE, 0);
    file.copyBytes(offset, codeCount, codes, 0);
    matches.clear();
    long state = -1L;
    for (int index = 0; index < codeCount; ) {
      int escape = SymbolTable.findEscape(codes, index, codeCount);
      state = searchSymbols(state, index, escape);
      if (escape < codeCount) {
        state = applyStep(state, byteSteps[codes[escape + 1] & 0xFF], escape);
      }
      index = escape + 2;
    }
    return matches;
  }

  /** Returns the state after {@code codes[from..to)}, which hold no escape. */
  private long searchSymbols(long initialState, int from, int to) {
    long state = initialState;
    int index = from;
    while (index < to) {
      long[] steps = symbolSteps;
      byte[] input = codes;
      int mask = steps.length - 1;
      long requiredBits = matchBits;
      for (; index <= to - STEPS_PER_TEST; index += STEPS_PER_TEST) {
        long first = steps[input[index] & mask];
        long second = steps[input[index + 1] & mask];
        long third = steps[input[index + 2] & mask];
        long fourth = steps[input[index + 3] & mask];
        // The steps are combined first, so that they do not wait for the state.
        long bits = ((first >>> second | second) >>> third | third) >>> fourth | fourth;
        long next = state >>> (first + second + third + fourth) | bits;
        if ((~next & requiredBits) != 0) {
          break;
        }
        state = next;
      }
      for (int end = Math.min(to, index + STEPS_PER_TEST); index < end; index++) {
        state = applyStep(state, steps[input[index] & mask], index);
      }
    }
    return state;
  }

  /** Records a match that ends in the code at {@code index}, and removes it from the state. */
  private long applyStep(long state, long step, int index) {
    long next = state >>> step | step;
    if ((~next & matchBits) != 0) {
      matches.add(index);
    }
    return next | -1L >>> (length - 1);
  }
}
