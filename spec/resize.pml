/*
 * Leases, quorum rounds and confirmations while six voters are reduced to four and expanded again:
 * internal/protocol/membership, consensus.Leader.AdvanceMembership, and the quorums that internal/protocol/lease counts.
 *
 * Entry 1 enters a joint membership of voters 0-5 and voters 0-3, entry 2 leaves it, and entry 3 follows. With
 * EXPANSION the four come first. Every entry counts as a write, and every replica judges by the membership that it
 * has applied. A quorum of six and a quorum of four can share one voter. The property:
 *
 *   - A check reads at or above everything that was released when it arrived, although one voter has resumed
 *     from a memory image, another was restored, and the replica that decides has forgotten what it reported.
 *
 * The abstractions are those of voterswap.pml. A barrier is only its grantor's cleared index, which is lower than the
 * code's. The holder is the replica whose replies prove the check. It is an image only with QUORUM_ROUND. With
 * CONFIRMATION it is the one sound confirmer, and the replica that asks it has applied any index.
 */

#define VOTERS 6
#define MEMBERS 4
#define ENTRIES 3
#ifndef IMAGE
#define IMAGE 0 /* By symmetry, 0 and 5 stand for all voters. */
#endif
#define RESTORED 2
#ifdef MUTANT_REMOVE_ONE_VOTER
#undef MEMBERS
#define MEMBERS 5
#endif

#ifdef MUTANT_NO_JOINT_MEMBERSHIP
#define HAS_OLD_HALF(index) ((index) < 1)
#else
#define HAS_OLD_HALF(index) ((index) < 2)
#endif
#ifdef EXPANSION
#define NEEDS_SIX(index) ((index) > 0)
#define NEEDS_FOUR(index) HAS_OLD_HALF(index)
#else
#define NEEDS_SIX(index) HAS_OLD_HALF(index)
#define NEEDS_FOUR(index) ((index) > 0)
#endif
#define IS_QUORUM(index) ((!NEEDS_SIX(index) || voterCount >= 4) && (!NEEDS_FOUR(index) || memberCount >= 3))

byte commitIndex, releasedIndex;
/* What each voter has ever announced as cleared. */
byte clearedIndexes[VOTERS];
/* The Raft ID of a restored voter is retired, but what it has sent still counts. */
bool isRestored;

/* The holder, and the replies that it counts. */
byte appliedIndex;
bool isCounted[VOTERS];

#if defined(QUORUM_ROUND) || defined(CONFIRMATION)
bool hasArrived;
byte requiredIndex;
#else
#define hasArrived true
#define requiredIndex releasedIndex
#endif

#ifdef QUORUM_ROUND
#define MAY_REPLY hasArrived
#define GRANTS_LEASE false
#else
#define MAY_REPLY true
#define GRANTS_LEASE true
#endif

/* Scratch values. Each is written before it is read within one d_step. */
hidden byte voter, voterCount, memberCount, observerIndex, level;

/* Release.AdvanceReleased, at a replica that has applied any committed index. */
inline advanceReleased() {
	for (observerIndex : 1 .. commitIndex) {
		for (level : 1 .. observerIndex) {
			voterCount = 0;
			memberCount = 0;
			for (voter : 0 .. VOTERS - 1) {
				voterCount = voterCount + (clearedIndexes[voter] >= level);
				memberCount = memberCount + (voter < MEMBERS && clearedIndexes[voter] >= level)
			}
			releasedIndex = (IS_QUORUM(observerIndex) && level > releasedIndex -> level : releasedIndex)
		}
	}
	skip /* Spin does not let a loop end a d_step. */
}

inline countReplies() {
	voterCount = 0;
	memberCount = 0;
	for (voter : 0 .. VOTERS - 1) {
		voterCount = voterCount + isCounted[voter];
		memberCount = memberCount + (voter < MEMBERS && isCounted[voter])
	}
}

/* The image may forget what it has cleared and honored at every step, which includes every single resume. */
#ifdef MUTANT_RESTORE_KEEPS_RAFT_ID
#define IS_RETIRED false
#define MAY_FORGET (_pid == IMAGE || _pid == RESTORED && isRestored)
#else
#define IS_RETIRED (_pid == RESTORED && isRestored)
#define MAY_FORGET (_pid == IMAGE)
#endif
#define IS_HONORING (GRANTS_LEASE && isCounted[_pid] && !MAY_FORGET)

/* All six grant leases throughout: a standby and a voter that is being promoted do so too. */
active [VOTERS] proctype grantor() provided (!IS_RETIRED) {
end:
	do
	:: d_step { MAY_REPLY && !isCounted[_pid] && (MAY_FORGET || clearedIndexes[_pid] <= appliedIndex) -> isCounted[_pid] = true }
	:: d_step { GRANTS_LEASE && isCounted[_pid] -> isCounted[_pid] = false }
	:: d_step { clearedIndexes[_pid] < (IS_HONORING -> appliedIndex : commitIndex) -> clearedIndexes[_pid]++; advanceReleased() }
	:: d_step { _pid == RESTORED -> isRestored = true }
	od
}

/* The leader proposes to leave only once the entering entry is released. */
#ifdef MUTANT_LEAVE_BEFORE_RELEASE
#define MAY_COMMIT true
#else
#define MAY_COMMIT (commitIndex != 1 || releasedIndex == 1)
#endif

active proctype leader() {
end:
	do
	:: d_step { commitIndex < ENTRIES && MAY_COMMIT -> commitIndex++; advanceReleased() }
	od
}

active proctype holder() {
#ifdef CONFIRMATION
	byte confirmedIndex = ENTRIES;
#endif
end:
	do
	:: d_step { appliedIndex < commitIndex -> appliedIndex++ }
#if defined(QUORUM_ROUND) || defined(CONFIRMATION)
	:: d_step { !hasArrived -> hasArrived = true; requiredIndex = releasedIndex }
#endif
#if defined(QUORUM_ROUND) || defined(MUTANT_CONFIRMER_IS_AN_IMAGE)
	:: d_step { !hasArrived -> appliedIndex = 0 }
#endif
#ifdef MUTANT_CONFIRM_BEFORE_ARRIVAL
	:: d_step { countReplies(); confirmedIndex = (IS_QUORUM(appliedIndex) -> appliedIndex : confirmedIndex) }
	:: assert(confirmedIndex >= requiredIndex)
#endif
	/* Holder.GetLease or Holder.GetProvenRound, with the quorum of appliedIndex */
	:: d_step { hasArrived && appliedIndex < requiredIndex -> countReplies(); assert(!IS_QUORUM(appliedIndex)) }
	od
}
