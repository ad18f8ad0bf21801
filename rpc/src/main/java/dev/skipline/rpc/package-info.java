/** Calls between nodes, multiplexed over mutually authenticated TLS. */
package dev.skipline.rpc;
