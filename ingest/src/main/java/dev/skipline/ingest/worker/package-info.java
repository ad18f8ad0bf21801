/** A write's shuffle, and the sorting, encoding and upload of its rows on storage nodes. */
package dev.skipline.ingest.worker;
