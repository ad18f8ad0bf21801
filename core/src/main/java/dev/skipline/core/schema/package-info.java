/** Tables, columns, projections and users. */
package dev.skipline.core.schema;
