package dev.skipline.broker.admission;

/**
 * The needs of one scan or of the stages of an exchange. The times are low estimates, since work
 * that exceeds them is demoted as it runs.
 *
 * @param cpuNanos its CPU time on each node that it uses
 * @param diskNanos the time of its reads on each of their disks, if those are saturated
 * @param requestBytes its join tables and key lists, summed over the nodes
 * @param stateBytes its known intermediate results, summed over the nodes
 */
public record WorkCost(long cpuNanos, long diskNanos, long requestBytes, long stateBytes) {
  public static WorkCost ofState(long stateBytes) {
    return new WorkCost(0, 0, 0, stateBytes);
  }
}
