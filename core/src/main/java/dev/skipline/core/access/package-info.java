/** Schemas, views, owners and grants. */
package dev.skipline.core.access;
