package dev.skipline.catalog.state;

/**
 * A command as the log holds it.
 *
 * @param requestId equal in all retries of one request, which takes effect once
 * @param timeMillis the leader's wall clock; it dates loads and bounds retention, and orders
 *     nothing
 * @param rulesVersion the version of the rules that apply the command, so that an entry of an
 *     earlier release replays with its original effect. Version 0 has no grace period, row
 *     revisions or superseded digests. Version 1 lets a restore or a partial removal commit with
 *     stale projection parts.
 */
public record CatalogEntry(
    String requestId, long timeMillis, CatalogCommand command, int rulesVersion) {
  private static final int CURRENT_RULES_VERSION = 2;

  public CatalogEntry(String requestId, long timeMillis, CatalogCommand command) {
    this(requestId, timeMillis, command, CURRENT_RULES_VERSION);
  }

  boolean hasRulesVersion(int minimumVersion) {
    return rulesVersion >= minimumVersion;
  }
}
