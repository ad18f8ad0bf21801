package dev.skipline.core.task;

/**
 * What one request has used on a node so far. No component but the last ever decreases.
 *
 * @param cpuWaitNanos the time for which it waited for a core and held none
 * @param diskNanos see {@link ResourceAccount#getDiskNanos}
 * @param projectedCpuNanos the CPU time that its progress predicts for its end; 0 if unknown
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
    long projectedCpuNanos) {
  public static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
