/** Checksummed files, durable writes and byte buffers. */
package dev.skipline.storage.io;
