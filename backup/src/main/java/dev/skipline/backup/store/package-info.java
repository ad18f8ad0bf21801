/** Directories and S3-compatible buckets behind one interface. */
package dev.skipline.backup.store;
