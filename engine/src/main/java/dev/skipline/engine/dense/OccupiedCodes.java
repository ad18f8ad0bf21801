package dev.skipline.engine.dense;

/** The codes that have rows, with their row counts. */
record OccupiedCodes(int[] codes, long[] rowCounts, int replicaCount) {
  int getCount() {
    return codes.length;
  }

  int getFirstSlot(int index) {
    return codes[index] * replicaCount;
  }

  long sumSlots(long[] states, int index) {
    return sumRange(states, getFirstSlot(index), replicaCount);
  }

  static long sumRange(long[] states, int from, int count) {
    long sum = states[from];
    if (count == 1) {
      return sum;
    }
    for (int replica = 1; replica < count; replica++) {
      sum += states[from + replica];
    }
    return sum;
  }
}
