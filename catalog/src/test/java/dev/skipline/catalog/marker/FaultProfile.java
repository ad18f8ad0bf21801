package dev.skipline.catalog.marker;

/** The disk faults of a run: the assumptions of docs/internals/catalog-protocol.md. */
enum FaultProfile {
  NO_DISK,
  /** Any storage disks are emptied or rolled back, at any time. */
  STORAGE_DISKS,
  /** Per round, two storage disks are emptied, and one member's is old or all are lost. */
  ONE_MEMBER_DISK,
  /** Per round, two storage disks are emptied, and any members' disks are old or lost. */
  ALL_MEMBER_DISKS,
  /** Per round and at any time, two storage disks and one of three members' are old or empty. */
  OLD_DISKS;

  /** Such a change is safe only if the members' disks cannot all be rolled back. */
  boolean allowsMinorityHolderChange(int memberCount) {
    return this != ALL_MEMBER_DISKS && (memberCount > 1 || !losesMemberDisks());
  }

  boolean losesMemberDisks() {
    return this == ONE_MEMBER_DISK || this == ALL_MEMBER_DISKS;
  }
}
