/*
 * Early commits: internal/protocol/earlycommit.
 *
 * Five voters run Raft on one log index. The property: no two voters commit different entries there.
 *
 * An entry is named by the term that created it. Any later entry only raises its voter's last term.
 * An election is one step. Any entry, acknowledgement or conditional commit of a term
 * is deliverable from its sending on, also after its leader was deposed.
 */

#define VOTERS 5
#ifndef TERMS
#define TERMS 3 /* at most 4 */
#endif

byte lastTerm, committedEntry;
byte term[VOTERS], entry[VOTERS], logTerm[VOTERS], syncedTerm[VOTERS];

/* By term: its leader's entry, and how many voters have acknowledged that in the term. */
byte leaderEntry[TERMS + 1], syncedCount[TERMS + 1];

#define GRANTS_VOTE(voter) (logTerm[voter] <= logTerm[_pid])

#ifdef MUTANT_TWO_MISSING
#define REQUIRED_COUNT 1
#else
#define REQUIRED_COUNT 2
#endif

#ifdef MUTANT_ENTRY_OF_ANY_TERM
#define IS_OWN_ENTRY(t) true
#else
#define IS_OWN_ENTRY(t) (leaderEntry[t] == t)
#endif

/* Leader.AdvanceCommit. The recipient's own acknowledgement does not count twice. */
#define IS_SENT(t) (IS_OWN_ENTRY(t) && syncedCount[t] - (syncedTerm[_pid] == t) >= REQUIRED_COUNT)

/* Follower.GetCommitIndex */
#if defined(MUTANT_NO_OWN_SYNC)
#define IS_SYNCED(t) (term[_pid] <= t && entry[_pid] != 0)
#elif defined(MUTANT_SYNC_OF_ANY_TERM)
#define IS_SYNCED(t) (syncedTerm[_pid] >= t)
#else
#define IS_SYNCED(t) (syncedTerm[_pid] == t)
#endif

inline electSelf(first, second) {
	/* By symmetry, any first election stands for all. */
	(lastTerm > 0 || _pid == 0 && second == 2) &&
	lastTerm < TERMS && GRANTS_VOTE((_pid + first) % VOTERS) && GRANTS_VOTE((_pid + second) % VOTERS) ->
	lastTerm++;
	term[_pid] = lastTerm;
	term[(_pid + first) % VOTERS] = lastTerm;
	term[(_pid + second) % VOTERS] = lastTerm;
	leaderEntry[lastTerm] = (entry[_pid] != 0 -> entry[_pid] : lastTerm)
}

inline syncEntry(t) {
	t <= lastTerm && term[_pid] <= t && syncedTerm[_pid] < t ->
	term[_pid] = t;
	syncedTerm[_pid] = t;
	logTerm[_pid] = (entry[_pid] == leaderEntry[t] -> logTerm[_pid] : leaderEntry[t]);
	entry[_pid] = leaderEntry[t];
	syncedCount[t] = syncedCount[t] + (syncedCount[t] < 3)
}

inline commitEarly(t) {
	t <= lastTerm && IS_SENT(t) && IS_SYNCED(t) ->
	assert(committedEntry == 0 || committedEntry == entry[_pid]);
	committedEntry = entry[_pid]
}

/* Raft.ObserveApplied: another voter has applied an entry of this voter's term. Equal hashes mean equal entries. */
#ifdef MUTANT_NO_APPLIED_HASH
#define IS_ANNOUNCED (committedEntry != 0)
#else
#define IS_ANNOUNCED (committedEntry == entry[_pid])
#endif

inline commitApplied() {
	entry[_pid] == term[_pid] && entry[_pid] != 0 && syncedTerm[_pid] == term[_pid] && IS_ANNOUNCED ->
	assert(committedEntry == entry[_pid])
}

/* Raft's own commit needs no step, because each voter of its majority can commit early. */
active [VOTERS] proctype voter() {
end:
	do
	:: d_step { electSelf(1, 2) }
	:: d_step { electSelf(1, 3) }
	:: d_step { electSelf(1, 4) }
	:: d_step { electSelf(2, 3) }
	:: d_step { electSelf(2, 4) }
	:: d_step { electSelf(3, 4) }
	:: d_step { syncEntry(1) }
	:: d_step { syncEntry(2) }
	:: d_step { syncEntry(3) }
	:: d_step { syncEntry(TERMS) }
	:: d_step { logTerm[_pid] < syncedTerm[_pid] && term[_pid] == syncedTerm[_pid] -> logTerm[_pid] = syncedTerm[_pid] }
	:: d_step { commitEarly(1) }
	:: d_step { commitEarly(2) }
	:: d_step { commitEarly(3) }
	:: d_step { commitEarly(TERMS) }
	:: d_step { commitApplied() }
	od
}
