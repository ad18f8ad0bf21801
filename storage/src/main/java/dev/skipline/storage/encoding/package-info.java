/** The encodings of a column chunk, and the filters that run on them. */
package dev.skipline.storage.encoding;
