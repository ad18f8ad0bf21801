/** The binary form of messages between nodes. It is never stored. */
package dev.skipline.core.codec;
