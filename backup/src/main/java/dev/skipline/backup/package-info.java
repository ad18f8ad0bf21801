/**
 * Backups in an object store: their layout, and the jobs that create, verify, expire and restore
 * them.
 */
package dev.skipline.backup;
