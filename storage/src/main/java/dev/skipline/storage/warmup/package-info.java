/** Makes a restarted node fast before it reports ready; see journal/cold-start.md. */
package dev.skipline.storage.warmup;
