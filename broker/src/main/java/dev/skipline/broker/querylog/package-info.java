/** The query log on disk: its records, rotation and archive. */
package dev.skipline.broker.querylog;
