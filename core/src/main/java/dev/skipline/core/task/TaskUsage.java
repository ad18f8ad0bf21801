package dev.skipline.core.task;

/**
 * What one request has used on a node so far. Only the two predictions ever decrease.
 *
 * @param cpuWaitNanos the time for which it waited for a core and held none
 * @param diskNanos see {@link ResourceAccount#getDiskNanos}
 * @param remainingCpuNanos the further CPU time that its {@link Progress} predicts
 * @param remainingDiskNanos the same for {@code diskNanos}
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
    long diskNanos,
    long remainingCpuNanos,
    long remainingDiskNanos) {
  public static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
