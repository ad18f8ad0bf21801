/**
 * A session's transactional state: settings, savepoints, cursors, and its uncommitted load or
 * definition.
 */
package dev.skipline.broker.transaction;
