/** Commit markers on storage nodes, which reveal a catalog that has lost acknowledged commits. */
package dev.skipline.catalog.marker;
