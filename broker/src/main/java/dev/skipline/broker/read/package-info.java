/**
 * Reads the parts of an access plan: the contract of the storage nodes, row scans and index
 * lookups.
 */
package dev.skipline.broker.read;
