package dev.skipline.catalog.marker;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The epoch and position at which an incarnation began. Its ID includes them, so that any node that
 * has joined it, with or without markers, tells a later restore which ranges are used.
 */
record IncarnationStart(long epoch, long position) {
  private static final Pattern ID_PREFIX = Pattern.compile("e(\\d{1,18})-p(\\d{1,18})-");

  /** Returns zeros for a cluster's first incarnation. */
  static IncarnationStart parseId(String incarnationId) {
    Matcher fields = ID_PREFIX.matcher(incarnationId);
    return fields.lookingAt()
        ? new IncarnationStart(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2)))
        : new IncarnationStart(0, 0);
  }

  String formatId(String nonce) {
    return "e" + epoch + "-p" + position + "-" + nonce;
  }
}
