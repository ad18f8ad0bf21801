package dev.skipline.catalog.state;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The epoch and position at which an incarnation began. Its ID includes them, so that any node that
 * has joined it, with or without markers, tells a later restore which ranges are used.
 *
 * @param importedId the greatest ID to which the restore of another cluster's backup may have moved
 *     the counters, in this incarnation or an earlier one, from a lower range; otherwise 0
 */
public record IncarnationStart(long epoch, long position, long importedId) {
  private static final Pattern ID_PREFIX =
      Pattern.compile("e(\\d{1,18})-p(\\d{1,18})-(?:i(\\d{1,18})-)?");

  /** Returns zeros for a cluster's first incarnation. */
  public static IncarnationStart parseId(String incarnationId) {
    Matcher fields = ID_PREFIX.matcher(incarnationId);
    return fields.lookingAt()
        ? new IncarnationStart(
            Long.parseLong(fields.group(1)),
            Long.parseLong(fields.group(2)),
            fields.group(3) == null ? 0 : Long.parseLong(fields.group(3)))
        : new IncarnationStart(0, 0, 0);
  }

  public String formatId(String nonce) {
    return "e" + epoch + "-p" + position + (importedId == 0 ? "" : "-i" + importedId) + "-" + nonce;
  }
}
