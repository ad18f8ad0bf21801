package dev.skipline.worker.read;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** Ends a task that cannot pull the output of another. */
public final class SourceLostException extends SqlException {
  private final transient ReadProtocol.SourceLost report;

  SourceLostException(ExchangeProtocol.Source source, boolean isIsolated, SqlException cause) {
    super(
        SqlState.CLUSTER_UNAVAILABLE,
        "intermediate result on node " + source.address() + " is lost: " + cause.getMessage(),
        cause);
    report = new ReadProtocol.SourceLost(source.resultId(), isIsolated);
  }

  public ReadProtocol.SourceLost getReport() {
    return report;
  }
}
