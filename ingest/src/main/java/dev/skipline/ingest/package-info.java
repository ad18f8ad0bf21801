/** What the packages of loads, rewrites and learning share. */
package dev.skipline.ingest;
