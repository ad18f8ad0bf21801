/**
 * Reads manifests and runs scans on the storage nodes, and checks that the replies cover every
 * planned chunk exactly once.
 */
package dev.skipline.broker.scan;
