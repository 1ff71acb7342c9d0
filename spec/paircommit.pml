/*
 * Pair commits: internal/protocol/earlycommit.
 *
 * Six voters run Raft on one log index. The property: no two voters commit different entries there.
 *
 * Voter 0 leads term 1 and appends FIRST. Voter 1 gets the pair commit, and voter 2 is its partner. The other
 * acknowledgements that the leader counts are any, so the model covers every assignment of voters to sites.
 * A message is deliverable from its sending on, so each is a bit that is never cleared.
 *
 * One voter may resume from a memory image, and forgets everything under its Raft ID. The leader's image appends SECOND
 * in term 1. A restored voter continues under a new Raft ID that is in no quorum, so any but the partner is merely silent.
 * A leader of term 2 that lacks the entry appends LATER. A rival commits once a quorum has acknowledged it.
 *
 * With JOINT, term 1 commits in a joint membership of all six and any four. Term 2 may use either half alone.
 */

#define FIRST 1
#define SECOND 2
#define LATER 3
#define RECIPIENT 1
#define PARTNER 2
#define BIT(voter) (1 << (voter))
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

byte entry[6];
/* Sets of voters. acknowledged is by entry, and holds only the original Raft IDs. */
byte acknowledged[4], voted, inTerm2, restored, reduced;
/* The set of entries that the partner has acknowledged under its new Raft ID. */
byte restoredPartnerEntries;
bool hasImage, hasSecondVersion;

#ifdef JOINT
#define IS_QUORUM(set) (COUNT(set) >= 4 && COUNT((set) & reduced) >= 3)
#define IS_LATER_QUORUM(set) (COUNT(set) >= 4 || COUNT((set) & reduced) >= 3)
#else
#define IS_QUORUM(set) (COUNT(set) >= 4)
#define IS_LATER_QUORUM(set) IS_QUORUM(set)
#endif

/* Leader.AdvancePairCommit */
#define ASSUMED(e) (acknowledged[e] | BIT(RECIPIENT) | BIT(PARTNER))
#if defined(MUTANT_PARTNER_COUNTS_TWICE)
#define IS_SENT(e) (COUNT(acknowledged[e] | BIT(RECIPIENT)) >= 3)
#elif defined(MUTANT_ONE_HALF)
#define IS_SENT(e) (COUNT(ASSUMED(e)) >= 4)
#else
#define IS_SENT(e) IS_QUORUM(ASSUMED(e))
#endif

/* Follower.ResolvePairCommits */
#if defined(MUTANT_NO_PARTNER)
#define IS_ACKNOWLEDGED(e) true
#elif defined(MUTANT_NO_PARTNER_HASH)
#define IS_ACKNOWLEDGED(e) HAS(acknowledged[FIRST] | acknowledged[SECOND], PARTNER)
#elif defined(MUTANT_PARTNER_OF_ANY_TERM)
#define IS_ACKNOWLEDGED(e) HAS(acknowledged[e] | acknowledged[LATER], PARTNER)
#elif defined(MUTANT_PARTNER_OF_ANY_RAFT_ID)
#define IS_ACKNOWLEDGED(e) (HAS(acknowledged[e], PARTNER) || HAS(restoredPartnerEntries, e))
#else
#define IS_ACKNOWLEDGED(e) HAS(acknowledged[e], PARTNER)
#endif

/* Follower.TakeCommit and Raft.commitEarly */
#ifdef MUTANT_NO_OWN_SYNC
#define IS_SYNCED(e) true
#else
#define IS_SYNCED(e) HAS(acknowledged[e], RECIPIENT)
#endif
#ifdef MUTANT_NO_COMMIT_HASH
#define HAS_PAIR_COMMIT(e) (IS_SENT(FIRST) || IS_SENT(SECOND))
#else
#define HAS_PAIR_COMMIT(e) IS_SENT(e)
#endif

#define IS_APPLIED(e) (IS_QUORUM(acknowledged[e]) || HAS_PAIR_COMMIT(e) && IS_SYNCED(e) && IS_ACKNOWLEDGED(e))

/* Raft.ObserveApplied: a follower that has synced e learns that a voter has applied it. */
#if defined(MUTANT_NO_APPLIED_HASH)
#define IS_ANNOUNCED(e) (IS_APPLIED(FIRST) || IS_APPLIED(SECOND))
#elif defined(MUTANT_SYNCED_FOR_APPLIED)
#define IS_ANNOUNCED(e) (COUNT(acknowledged[e]) >= 2)
#else
#define IS_ANNOUNCED(e) IS_APPLIED(e)
#endif

#define IS_COMMITTED(e) (IS_APPLIED(e) || acknowledged[e] != 0 && IS_ANNOUNCED(e))

inline verifyCommits() {
	assert(IS_COMMITTED(FIRST) + IS_COMMITTED(SECOND) + IS_LATER_QUORUM(acknowledged[LATER]) <= 1)
}

inline syncEntry(e) {
	entry[self] = e;
	if
	:: !HAS(restored, self) -> acknowledged[e] = acknowledged[e] | BIT(self)
	:: else -> restoredPartnerEntries = restoredPartnerEntries | (self == PARTNER) << e
	fi;
	verifyCommits()
}

inline forgetState() {
	entry[self] = 0;
	inTerm2 = inTerm2 & ~BIT(self)
}

proctype voter(byte self) {
end:
	do
	/* A follower refuses a second version of an entry that it has. */
	:: d_step { entry[self] == 0 && !HAS(inTerm2, self) -> syncEntry(FIRST) }
	:: d_step { entry[self] == 0 && !HAS(inTerm2, self) && hasSecondVersion -> syncEntry(SECOND) }
	:: d_step { entry[self] == 0 && !HAS(restored, self) -> voted = voted | BIT(self); inTerm2 = inTerm2 | BIT(self) }
	:: d_step { IS_LATER_QUORUM(voted) -> inTerm2 = inTerm2 | BIT(self); syncEntry(LATER) }
	:: d_step { !hasImage -> hasImage = true; hasSecondVersion = (self == 0); forgetState() }
	:: d_step { self == PARTNER && restored == 0 -> restored = BIT(self); forgetState() }
	od
}

init {
	atomic {
#ifdef JOINT
		/* The voters 3 to 5 are symmetric, and a leader does not remove itself. */
		if
		:: reduced = 63 - BIT(4) - BIT(5)
		:: reduced = 63 - BIT(RECIPIENT) - BIT(5)
		:: reduced = 63 - BIT(PARTNER) - BIT(5)
		:: reduced = 63 - BIT(RECIPIENT) - BIT(PARTNER)
		fi;
#endif
		run voter(0); run voter(1); run voter(2); run voter(3); run voter(4); run voter(5)
	}
}
