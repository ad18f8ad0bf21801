/** Rewrites of stored parts: compaction, backfill and the removal of loads. */
package dev.skipline.ingest.rewrite;
