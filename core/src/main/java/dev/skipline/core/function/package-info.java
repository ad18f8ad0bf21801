/** The built-in scalar functions and operators. */
package dev.skipline.core.function;
