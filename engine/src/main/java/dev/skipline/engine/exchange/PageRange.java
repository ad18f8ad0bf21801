package dev.skipline.engine.exchange;

/**
 * The part of a {@link TaskOutput} that a consumer has yet to read: the buckets from {@code bucket}
 * to before {@code endBucket}, without the first {@code block} blocks of {@code bucket}.
 *
 * @param sliceCount the number of consumers that divide these buckets among them
 * @param slice this consumer reads the blocks whose index has this remainder by {@code sliceCount}
 */
public record PageRange(int bucket, int block, int endBucket, int slice, int sliceCount) {
  public static final PageRange ALL = ofBuckets(0, Partitioning.BUCKET_COUNT);

  public static PageRange ofBuckets(int firstBucket, int endBucket) {
    return new PageRange(firstBucket, 0, endBucket, 0, 1);
  }

  public boolean isEmpty() {
    return bucket >= endBucket;
  }

  /** Returns the range for source number {@code sourceIndex}, which rotates the slices. */
  public PageRange rotateSlice(int sourceIndex) {
    return new PageRange(bucket, block, endBucket, (slice + sourceIndex) % sliceCount, sliceCount);
  }

  PageRange advanceTo(int nextBucket, int nextBlock) {
    return new PageRange(nextBucket, nextBlock, endBucket, slice, sliceCount);
  }
}
