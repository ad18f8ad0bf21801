/** A load on its broker, from the input stream to the commit. */
package dev.skipline.ingest.coordinator;
