package dev.skipline.core.task;

/**
 * What one request has used on a node so far. No component ever decreases.
 *
 * @param cpuWaitNanos the time for which it waited for a core and held none
 * @param diskNanos see {@link ResourceAccount#getDiskNanos}
 */
public record TaskUsage(
    long cpuNanos,
    long chunksRead,
    long rowsRead,
    long bytesRead,
    long diskBytes,
    long diskReads,
    long diskWaitNanos,
    long admissionWaitNanos,
    long cpuWaitNanos,
    long diskNanos) {
  public static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
