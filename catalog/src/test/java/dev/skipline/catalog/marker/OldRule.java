package dev.skipline.catalog.marker;

/** A rule that lost data. The simulation must find each one's violation. */
enum OldRule {
  /** Every Raft log has the same ID, so one from before a restore can match the current one. */
  SHARED_LOG_ID(FaultProfile.ONE_MEMBER_DISK, "lacks the loads"),
  /** A member believes the membership on its disk. */
  TRUSTED_STORED_MEMBERS(FaultProfile.ONE_MEMBER_DISK, "lacks the loads"),
  /** Holders are replaced without the old ones learning of it. */
  UNANNOUNCED_HOLDER_CHANGE(FaultProfile.ALL_MEMBER_DISKS, "lacks the loads"),
  /** A holder without markers counts toward the read quorum. */
  EMPTY_HOLDERS_VOTE(FaultProfile.ALL_MEMBER_DISKS, "lacks the loads"),
  /** A majority founds a log without an absent member, as if that one's disk were empty. */
  FOUNDING_WITHOUT_ALL_MEMBERS(FaultProfile.OLD_DISKS, "lacks the loads"),
  /** Reads, from which a load's other streams and retries report success, see unmarked commits. */
  UNMARKED_READS(FaultProfile.ALL_MEMBER_DISKS, "lacks the loads"),
  /** A restored catalog and the original accept each other's markers. */
  SHARED_INCARNATION(FaultProfile.ALL_MEMBER_DISKS, "lacks the loads"),
  /** An upload goes to whichever node has the address, and a commit does not confirm it. */
  UNNAMED_UPLOADS(FaultProfile.NO_DISK, "is not on its replica"),
  /** A commit counts replicas whose nodes have restarted since the upload. */
  UNCONFIRMED_REPLICAS(FaultProfile.STORAGE_DISKS, "is not on its replica"),
  /** A node executes a tombstone of a live file without confirming the other copies. */
  UNCONDITIONAL_DELETION(FaultProfile.STORAGE_DISKS, "last copy");

  final FaultProfile profile;
  final String violation;

  OldRule(FaultProfile profile, String violation) {
    this.profile = profile;
    this.violation = violation;
  }
}
