/** Chooses the storage nodes of a file. */
package dev.skipline.catalog.placement;
