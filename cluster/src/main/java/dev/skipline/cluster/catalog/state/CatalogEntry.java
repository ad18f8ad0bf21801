package dev.skipline.cluster.catalog.state;

/**
 * A command as the log holds it.
 *
 * @param requestId equal in all retries of one request, which takes effect once
 * @param timeMillis the leader's wall clock; it dates loads and bounds retention, and orders
 *     nothing
 */
public record CatalogEntry(String requestId, long timeMillis, CatalogCommand command) {}
