/** Parts, their files and the sets of them that form a table. */
package dev.skipline.storage.part;
