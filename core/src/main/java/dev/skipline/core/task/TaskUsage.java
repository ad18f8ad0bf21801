package dev.skipline.core.task;

/** What one request has used on a node so far. No component ever decreases. */
public record TaskUsage(
    long cpuNanos,
    long chunksRead,
    long rowsRead,
    long bytesRead,
    long diskBytes,
    long diskReads,
    long diskWaitNanos,
    long admissionWaitNanos) {
  public static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0);
}
