/** Plans and scan requests, as data that can be sent between nodes. */
package dev.skipline.engine.plan;
