/** Key sets and join tables as constants of expressions, and the indexes that probe them. */
package dev.skipline.core.join;
