/** Roles, owners and grants, and the checks that brokers and the catalog share. */
@NullMarked
package dev.skipline.core.access;

import org.jspecify.annotations.NullMarked;
