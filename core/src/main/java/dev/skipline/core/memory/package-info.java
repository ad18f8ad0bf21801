/** The hierarchy of memory budgets: node, workload group and query. */
package dev.skipline.core.memory;
