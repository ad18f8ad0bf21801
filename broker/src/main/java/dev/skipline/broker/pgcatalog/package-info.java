/** The tables and functions of pg_catalog and information_schema. */
package dev.skipline.broker.pgcatalog;
