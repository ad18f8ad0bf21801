/** Scans chunks on a storage node: scheduling, filtering, decoding and result building. */
package dev.skipline.engine.scan;
