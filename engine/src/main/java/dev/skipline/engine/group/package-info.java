/** Hash tables that map grouping keys to group numbers. */
package dev.skipline.engine.group;
