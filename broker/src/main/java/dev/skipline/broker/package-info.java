/**
 * The broker's view of the cluster as a database: snapshots of the catalog, loads and system
 * tables.
 */
package dev.skipline.broker;
