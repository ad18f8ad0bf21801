/** Moves stored files between storage nodes and an object store. */
package dev.skipline.backup.transfer;
