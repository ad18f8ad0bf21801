/**
 * One broker's view of the storage nodes: their health and load, the choice of a replica, and the
 * estimated cost of scans.
 */
package dev.skipline.broker.routing;
