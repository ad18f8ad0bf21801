/**
 * Sessions, transactions, settings, and the life of a statement from its text to its log record.
 */
package dev.skipline.broker.session;
