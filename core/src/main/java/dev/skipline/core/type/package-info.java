/** SQL types, their text and binary forms, and time zone rules. */
package dev.skipline.core.type;
