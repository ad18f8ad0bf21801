/** Scheduling and accounting of disk reads, and the page cache policy. */
package dev.skipline.storage.disk;
