/** Typed expression trees, their typing rules and their vectorized evaluation. */
package dev.skipline.core.expression;
