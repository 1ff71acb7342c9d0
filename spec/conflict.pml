/*
 * Logs that contradict each other in a cold start: internal/protocol/recovery/conflict.go.
 *
 * A leader and its memory image have appended two entries with one index and term. One is committed, and released once three
 * voters have cleared it. A restart can lose the knowledge that it is committed. Up to two voters forget everything, and may or
 * may not be known as old. Either entry can be the one in the longer logs.
 *
 * The property: a cold start that does not wait for an operator keeps the entry if it was released.
 * coldstart.pml has the rest of the protocol, so the cold start is one step here.
 */

#define COMMITTED 1
#define OTHER 2

byte entry[5], longerEntry;
bool isApplied[5], hasCleared[5], mayHaveCleared[5], isOld[5];
byte clearedCount, faultyCount;

hidden byte own, other, isObsolete[5], isBlocked, winner;

#define HAS(voter) (entry[voter] == COMMITTED)
#define HAS_TAIL_CONFLICT (entry[own] + entry[other] == COMMITTED + OTHER && !isApplied[own] && !isApplied[other])
/* compareTails */
#define RANK(voter) (4 * !isOld[voter] + (mayHaveCleared[voter] -> 2 : entry[voter] == longerEntry))

active [5] proctype Voter() {
	do
	:: d_step { entry[_pid] == 0 -> entry[_pid] = COMMITTED }
	:: d_step { entry[_pid] == 0 -> entry[_pid] = OTHER }
	/* By symmetry, the voters clear in the order of their indexes. */
	:: d_step {
		HAS(_pid) && _pid <= clearedCount && _pid < 3 ->
		isApplied[_pid] = true;
		mayHaveCleared[_pid] = false;
		clearedCount = clearedCount + !hasCleared[_pid];
		hasCleared[_pid] = true
	}
	:: d_step {
		entry[_pid] != 0 ->
#ifndef MUTANT_RESTART_KEEPS_TAIL_UNCLEARED
		mayHaveCleared[_pid] = true;
#endif
		isApplied[_pid] = false
	}
	:: atomic {
		faultyCount < 2 ->
		faultyCount++;
		entry[_pid] = 0;
		isApplied[_pid] = false;
		mayHaveCleared[_pid] = false;
		if
		:: isOld[_pid] = true
		:: isOld[_pid] = false
		fi
	}
	od
}

inline startCold() {
	isBlocked = false;
	winner = 0;
	for (own : 0 .. 4) {
		isObsolete[own] = false;
		for (other : 0 .. 4) {
#ifndef MUTANT_IGNORE_APPLIED_ENTRY
			isObsolete[own] = isObsolete[own] || isApplied[other] && !HAS(own);
#endif
			isObsolete[own] = isObsolete[own] || HAS_TAIL_CONFLICT && RANK(own) < RANK(other)
		}
#ifndef MUTANT_UNDECIDED_CONFLICT_PROCEEDS
		for (other : 0 .. 4) {
			isBlocked = isBlocked || HAS_TAIL_CONFLICT && !isObsolete[own] && RANK(own) == RANK(other)
		}
#endif
		winner = (!isObsolete[own] && (winner == 0 || entry[own] == longerEntry) -> entry[own] : winner)
	}
	assert(isBlocked || winner == COMMITTED);
	longerEntry = 0
}

active proctype Coordinator() {
	do
	:: d_step { clearedCount == 3 -> longerEntry = COMMITTED; startCold() }
	:: d_step { clearedCount == 3 -> longerEntry = OTHER; startCold() }
	od
}
