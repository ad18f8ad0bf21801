/** Chooses and builds learned rollups and indexes, on the catalog leader. */
package dev.skipline.ingest.learning;
