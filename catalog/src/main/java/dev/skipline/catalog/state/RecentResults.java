package dev.skipline.catalog.state;

import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The results of the latest requests, which answer their retries. */
public record RecentResults(
    PSortedMap<String, CommandResult> byRequestId, PSortedMap<Long, CommandResult> byPosition) {
  static final RecentResults EMPTY = new RecentResults(TreePMap.empty(), TreePMap.empty());
  private static final int CAPACITY = 16_384;

  RecentResults addResult(CommandResult result) {
    var requests = byRequestId.plus(result.requestId(), result);
    var positions = byPosition.plus(result.position(), result);
    if (positions.size() <= CAPACITY) {
      return new RecentResults(requests, positions);
    }
    CommandResult oldest = positions.firstEntry().getValue();
    return new RecentResults(
        requests.minus(oldest.requestId()), positions.minus(oldest.position()));
  }
}
