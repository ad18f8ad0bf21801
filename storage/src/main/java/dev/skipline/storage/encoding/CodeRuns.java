package dev.skipline.storage.encoding;

/**
 * The runs of equal codes in a chunk.
 *
 * @param starts the first row of each, ascending from 0
 * @param codes the code of each, which is meaningful only if the chunk has dense codes
 */
public record CodeRuns(int[] starts, int[] codes) {}
