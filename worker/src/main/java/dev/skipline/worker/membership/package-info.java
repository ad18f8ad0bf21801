/** A storage node's side of membership: identity, heartbeats, inventory and deletion. */
package dev.skipline.worker.membership;
