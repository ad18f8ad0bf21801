/** The file that holds a part's synopses. */
package dev.skipline.storage.manifest;
