/*
 * Confirmation: machine 0 answers one check after CONFIRMERS other machines of its site have replied.
 *
 * Entry 1 revokes a grant that is valid only at time 1. The voters are one grantor, which releases the entry once
 * each machine whose lease it honors has reported it. leases.pml and resize.pml model the voters themselves.
 *
 * CONFIRMERS whole zones are faulty. With SHARED_ZONE, machines 1 and 2 have one zone. A faulty machine stands
 * for any freeze or memory image: no write waits for it, it always claims a lease, and it states any index and any time.
 * A faulty machine 0 can also have sent requests that it has forgotten.
 *
 * Properties: the answer is released, and no older than what was released at the check's arrival.
 * Its interval contains a true time between the arrival and the answer.
 */
#ifndef CONFIRMERS
#define CONFIRMERS 1
#endif
#define MACHINES (CONFIRMERS + 2)
#define LAST_TIME 2

#ifdef SHARED_ZONE
#define GET_ZONE(m) (m == 2 -> 1 : m)
#else
#define GET_ZONE(m) m
#endif
#define IS_FAULTY(m) isZoneFaulty[GET_ZONE(m)]

bit isZoneFaulty[MACHINES];
byte trueTime;

/* The grantor. */
bit releasedIndex, isHonored[MACHINES], reportedIndex[MACHINES];
/* The machines that are not faulty. */
bit hasLease[MACHINES], readIndex[MACHINES];

/* The check. A zone is counted once one of its machines has contributed an index and a time. */
bit hasArrived, releasedAtArrival, answerIndex, hasOwnPart, isCounted[MACHINES];
byte arrivalTime, replyCount, earliest = LAST_TIME, latest;

#if defined(MUTANT_JOIN_SENT_ROUND)
#define MATCHES_NONCE true
#elif defined(MUTANT_NONCE_FROM_MEMORY)
#define MATCHES_NONCE (hasArrived || IS_FAULTY(0))
#else
#define MATCHES_NONCE hasArrived
#endif

#ifdef MUTANT_IGNORE_ZONES
#define GET_COUNTED_SLOT(m) m
#else
#define GET_COUNTED_SLOT(m) GET_ZONE(m)
#endif

#ifdef MUTANT_ONE_REPLY_FEWER
#define REQUIRED_REPLIES (CONFIRMERS - 1)
#else
#define REQUIRED_REPLIES CONFIRMERS
#endif

#if defined(MUTANT_CONFIRMER_WITHOUT_LEASE)
#define MAY_CONTRIBUTE(m) (IS_FAULTY(m) || hasLease[m] || m > 0)
#elif defined(MUTANT_ASKER_WITHOUT_LEASE)
#define MAY_CONTRIBUTE(m) (IS_FAULTY(m) || hasLease[m] || m == 0)
#else
#define MAY_CONTRIBUTE(m) (IS_FAULTY(m) || hasLease[m])
#endif
#define IS_ASKED(m) (m == 0 -> hasArrived && !hasOwnPart : MATCHES_NONCE && !isCounted[GET_COUNTED_SLOT(m)] && replyCount < REQUIRED_REPLIES)

inline addContribution(m, index, time) {
#ifdef MUTANT_IGNORE_CONFIRMED_INDEX
	answerIndex = answerIndex | (m == 0 && index);
#else
	answerIndex = answerIndex | index;
#endif
#ifdef MUTANT_OWN_LOWER_BOUND
	earliest = (m == 0 -> time : earliest);
#else
	earliest = (time < earliest -> time : earliest);
#endif
#ifdef MUTANT_OWN_UPPER_BOUND
	latest = (m == 0 -> time : latest);
#else
	latest = (time > latest -> time : latest);
#endif
	hasOwnPart = hasOwnPart | (m == 0);
	replyCount = replyCount + (m > 0);
	isCounted[GET_COUNTED_SLOT(m)] = 1
}

proctype runSoundMachine(byte m) {
end:	do
	:: d_step {	/* A lease round. The lease counts once its barrier is applied. */
		!hasLease[m] -> isHonored[m] = 1; hasLease[m] = 1; readIndex[m] = readIndex[m] | releasedIndex }
	:: d_step { !readIndex[m] -> readIndex[m] = 1 }
	:: d_step { readIndex[m] && !reportedIndex[m] -> reportedIndex[m] = 1 }
	:: d_step { hasLease[m] -> hasLease[m] = 0 }
	:: d_step { !hasLease[m] && isHonored[m] -> isHonored[m] = 0 }
	:: d_step { IS_ASKED(m) && MAY_CONTRIBUTE(m) ->
#ifdef MUTANT_REPLY_WITH_KNOWN_RELEASE
		/* A confirmer can learn of a release arbitrarily late. */
		addContribution(m, (m == 0 && readIndex[m]), trueTime)
#else
		addContribution(m, readIndex[m], trueTime)
#endif
		}
	od
}

proctype runFaultyMachine(byte m) {
	bit statedIndex;
	byte statedTime;
end:	atomic { IS_ASKED(m) ->
		if :: statedIndex = 0 :: statedIndex = 1 fi;
		select(statedTime : 0 .. LAST_TIME);
		addContribution(m, statedIndex, statedTime);
		statedIndex = 0; statedTime = 0
	}
}

init {
	byte m, faultyCount;
	atomic {
		for (m : 0 .. MACHINES - 1) {
			if
			:: faultyCount < CONFIRMERS -> isZoneFaulty[m] = 1; faultyCount++
			:: CONFIRMERS - faultyCount < MACHINES - m
			fi
		}
		for (m : 0 .. MACHINES - 1) {
			if
			:: IS_FAULTY(m) -> run runFaultyMachine(m)
			:: else -> run runSoundMachine(m)
			fi
		}
	}
end:	do
	:: d_step { trueTime < LAST_TIME -> trueTime++ }
	:: d_step { !releasedIndex ->
		releasedIndex = 1;
		for (m : 0 .. MACHINES - 1) {
			releasedIndex = releasedIndex && (!isHonored[m] || reportedIndex[m])
		}
		skip }
	:: d_step { !hasArrived -> hasArrived = 1; releasedAtArrival = releasedIndex; arrivalTime = trueTime }
#ifdef MUTANT_NO_RELEASE_WAIT
	:: d_step { hasOwnPart && replyCount == REQUIRED_REPLIES ->
#else
	:: d_step { hasOwnPart && replyCount == REQUIRED_REPLIES && answerIndex <= releasedIndex ->
#endif
		assert(releasedAtArrival <= answerIndex && answerIndex <= releasedIndex);
		assert(earliest <= trueTime && latest >= arrivalTime) }
	od
}
