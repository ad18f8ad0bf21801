# C30: `set-members` accepted a second name of a member

**Found by** a model, as a tester. `set-members A,B,ALIAS_OF_B` reported a timeout and took effect. The loss of B then stopped the catalog.

**Cause.** Addresses were compared as text, and Ratis answers a request whatever ID it is addressed to, so B acknowledged under both names.

**Fix.** The leader asks each added address for the member's advertised address, and refuses the command if they differ. A member also
refuses every Raft request that names another recipient, so an alias in `--catalog` or in a stored membership forms no quorum.

**Test.** `MemberChangeTest.refusesASecondNameOfAMember`. Only the case `set_members_accepts_host_alias` was seen to fail without the fix; it now passes.

**Cost.** One call per added member. A stored membership with an alias loses that voter until `set-members` corrects it.
