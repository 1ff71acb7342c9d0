/*
 * The return of trust in a voter that may have resumed from a memory image: recovery.Coverage and recovery.LeaderCoverage.
 *
 * Voter 0 leads term 1, so a log is its length. Any other voter can campaign in term 2. The machine acknowledges and votes,
 * and then resumes from an image that has forgotten both. The leader and the candidates still count those messages.
 * From then on each voter ignores the machine until a lease round covers it. All voters share one round.
 *
 * The properties: term 2 has at most one leader, and that leader has every entry that term 1 commits.
 */

#define MACHINE 4
#define NONE 255
#ifndef ENTRIES
#define ENTRIES 2
#endif

/* A voter that has voted is in term 2. acknowledged and voteCount are what the leader and the candidates know. */
byte length[5], acknowledged[5], voteCount[4];
bool hasVoted[5];
byte commitIndex, leaderCount, leaderLength = NONE;

bool hasResumed;
bool trustsMachine[4] = true;
/* The replies to the round: their number, their longest log, that of the leader, and whether one has term 2. */
bool hasReplied[4], hasLaterTerm;
byte replyCount, longestReply, leaderReply = NONE;

#define HEARS(voter, sender) (sender != MACHINE || trustsMachine[voter])
#define HAS_NEXT(voter) (acknowledged[voter] > commitIndex)
#define APPLIED (length[_pid] < commitIndex -> length[_pid] : commitIndex)

#ifdef MUTANT_NO_LATER_ENTRY
#define HAS_LATER_ENTRY (leaderReply != NONE)
#else
#define HAS_LATER_ENTRY (APPLIED > leaderReply)
#endif

#ifdef MUTANT_EARLIER_ACKNOWLEDGEMENTS
#define HAS_ACKNOWLEDGED(voter) (acknowledged[voter] >= leaderReply)
#else
#define HAS_ACKNOWLEDGED(voter) (acknowledged[voter] > leaderReply)
#endif

inline grantVote(candidate) {
	voteCount[candidate] > 0 && !hasVoted[_pid] && length[_pid] <= length[candidate] && HEARS(candidate, _pid) ->
	hasVoted[_pid] = true;
	voteCount[candidate]++;
	if
	:: voteCount[candidate] == 3 ->
		leaderCount++;
		leaderLength = length[candidate];
#ifndef ONLY_ENTRIES
		assert(leaderCount == 1);
#endif
#ifndef ONLY_VOTES
		assert(leaderLength >= commitIndex)
#endif
	:: else
	fi
}

active [5] proctype Voter() {
	do
	:: d_step { _pid == 0 && !hasVoted[0] && length[0] < ENTRIES -> length[0]++; acknowledged[0]++ }
	:: d_step {
		!hasVoted[_pid] && length[_pid] < length[0] ->
		length[_pid]++;
		acknowledged[_pid] = (HEARS(0, _pid) && length[_pid] > acknowledged[_pid] -> length[_pid] : acknowledged[_pid])
	}
	:: d_step {
		_pid == 0 && !hasVoted[0] && HAS_NEXT(0) + HAS_NEXT(1) + HAS_NEXT(2) + HAS_NEXT(3) + HAS_NEXT(MACHINE) >= 3 ->
		commitIndex++;
#ifndef ONLY_VOTES
		assert(leaderLength >= commitIndex)
#endif
	}
	:: d_step { _pid != 0 && _pid != MACHINE && !hasVoted[_pid] -> hasVoted[_pid] = true; voteCount[_pid] = 1 }
	:: d_step { grantVote(1) }
	:: d_step { grantVote(2) }
	:: d_step { grantVote(3) }
	:: d_step {
		_pid == MACHINE && !hasResumed ->
		hasResumed = true;
		length[MACHINE] = 0;
		hasVoted[MACHINE] = false;
		trustsMachine[0] = false; trustsMachine[1] = false; trustsMachine[2] = false; trustsMachine[3] = false
	}
	:: d_step {
		_pid != MACHINE && hasResumed && !hasReplied[_pid] ->
		hasReplied[_pid] = true;
		replyCount++;
		longestReply = (length[_pid] > longestReply -> length[_pid] : longestReply);
		leaderReply = (_pid == 0 -> length[0] : leaderReply);
		hasLaterTerm = hasLaterTerm || hasVoted[_pid]
	}
	/* CoveredRound.CoversAll */
	:: d_step {
		_pid != MACHINE && replyCount >= 3 &&
#ifndef MUTANT_ANY_TERM
		!hasLaterTerm &&
#endif
#ifndef MUTANT_ANY_LOG
		APPLIED >= longestReply &&
#endif
		(HAS_LATER_ENTRY || replyCount == 4) -> trustsMachine[_pid] = true
	}
	/* LeaderCoverage: the leader's reply alone, and its report of the acknowledgements of the other voters. */
	:: d_step {
		_pid != MACHINE && leaderReply != NONE &&
#ifndef MUTANT_EARLIER_ACKNOWLEDGEMENTS
		APPLIED > leaderReply &&
#endif
		HAS_ACKNOWLEDGED(0) + HAS_ACKNOWLEDGED(1) + HAS_ACKNOWLEDGED(2) + HAS_ACKNOWLEDGED(3) >= 3 -> trustsMachine[_pid] = true
	}
	od
}
