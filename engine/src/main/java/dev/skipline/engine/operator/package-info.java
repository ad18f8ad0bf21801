/** The operators above the table scans, which brokers and storage nodes run alike. */
package dev.skipline.engine.operator;
