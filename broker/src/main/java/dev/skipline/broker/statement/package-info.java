/**
 * The life of one statement from its start to its log record: snapshot, memory, timeout and result.
 */
package dev.skipline.broker.statement;
