/** The SQL parser and its syntax tree. */
package dev.skipline.sql;
