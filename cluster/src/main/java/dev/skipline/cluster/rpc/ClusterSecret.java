package dev.skipline.cluster.rpc;

/** The secret that nodes of one cluster share. */
public record ClusterSecret(String value) {
  /** Omits the value, which must stay out of logs. */
  @Override
  public String toString() {
    return "ClusterSecret";
  }
}
