/** The immutable file of column chunks, and its membership filters. */
package dev.skipline.storage.segment;
