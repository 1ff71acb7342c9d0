/*
 * A candidate with asynchronous syncs: ProcessReady in internal/protocol/consensus.
 *
 * Raft defers the candidate's own vote until its term is synced, but three other voters elect it without that vote. A crash
 * returns it to the synced term. The four other voters grant every request whose term is not below theirs, because only this
 * candidate has their votes. The property: it leads no term twice, which would give two entries one index and term.
 */

#define TERMS 3

byte term, syncedTerm, requestedTerm, votes;
bool isCandidate, hasLed[TERMS + 1];
byte voterTerm[4];

#define OWN_VOTE 16
#define VOTE_COUNT ((votes & 1) + (votes >> 1 & 1) + (votes >> 2 & 1) + (votes >> 3 & 1) + (votes >> 4))

active [4] proctype Voter() {
	do
	:: d_step {
		requestedTerm != 0 && requestedTerm >= voterTerm[_pid] ->
		voterTerm[_pid] = requestedTerm;
		votes = votes | (isCandidate && requestedTerm == term -> 1 << _pid : 0)
	}
	od
}

active proctype Candidate() {
	do
	:: d_step { term < TERMS -> term++; votes = 0; isCandidate = true }
	:: d_step { syncedTerm < term -> syncedTerm = term; votes = votes | OWN_VOTE }
	:: d_step {
#ifndef MUTANT_REQUEST_BEFORE_SYNC
		syncedTerm == term &&
#endif
		isCandidate -> requestedTerm = term
	}
	:: d_step { isCandidate && VOTE_COUNT >= 3 -> assert(!hasLed[term]); hasLed[term] = true; isCandidate = false }
	:: d_step { term = syncedTerm; votes = 0; isCandidate = false }
	od
}
