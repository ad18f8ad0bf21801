package dev.skipline.engine.dense;

/** Slots that count their rows, NULLs included. */
interface RowCounter {
  long countRows(int firstSlot, int slotCount);
}
