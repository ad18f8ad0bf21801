package dev.skipline.broker.read;

import dev.skipline.core.vector.BatchCursor;

/** Groups that stay on the storage nodes for a later stage, so that no cache may read them. */
public interface RemoteGroups extends BatchCursor {}
