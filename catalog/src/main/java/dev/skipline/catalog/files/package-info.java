/** The calls that write, copy and check the files of a storage node, and their client. */
package dev.skipline.catalog.files;
