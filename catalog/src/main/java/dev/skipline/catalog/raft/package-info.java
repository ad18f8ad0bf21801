/** Runs the catalog's state machine on Apache Ratis, over the cluster's RPC. */
package dev.skipline.catalog.raft;
