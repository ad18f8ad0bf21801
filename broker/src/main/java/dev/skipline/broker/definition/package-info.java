/**
 * DDL: resolves the statements that define tables, projections, users and workload groups into
 * catalog changes.
 */
package dev.skipline.broker.definition;
