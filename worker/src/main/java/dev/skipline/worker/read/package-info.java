/** Serves scans, merges, manifests and the shared cache to brokers. */
package dev.skipline.worker.read;
