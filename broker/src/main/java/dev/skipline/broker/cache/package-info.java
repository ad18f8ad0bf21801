/**
 * Caches results, join inputs and partial aggregates, and merges those with the partials of scans.
 */
package dev.skipline.broker.cache;
