/*
 * Subleases: internal/protocol/sublease.
 *
 * One agent runs one check under the subleases of one parent. All ENTRIES log entries are
 * committed, and each changes the answer. The properties:
 *
 *   - The answer is no older than the index released when the check arrived.
 *   - The answer is released, so no later check can contradict it.
 *
 * The grantors are reduced to what leases.pml proves of a majority: while it honors a lease,
 * nothing is released above the holder's report, and a lease's barrier covers what was released before.
 *
 * Time is discrete. The agent's clock is true time. The parent's clock stands still during any
 * ticks, as on a machine that freezes. A lease is honored for no longer than it is held.
 * After an exit notice it is honored for one more sublease, by a clock that can gain CLOCK_LEAD.
 * A sent message is deliverable from then on, in any order, which includes every change of stream.
 */

#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef SUBLEASES
#define SUBLEASES 2 /* at most 2 */
#endif
#ifndef TICKS
#define TICKS 4
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

#define LEASE_DURATION 3
#define SUBLEASE_DURATION 2
#define CLOCK_LEAD 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Sublease {
	byte index, knownReleased;
	byte endsAt;       /* on the agent's clock; 0 until it is sent */
	byte promisedUntil /* on the parent's clock */
};

byte now, releasedIndex;

/* The grantors' leases of the parent's present incarnation and of its previous one. */
byte honoredUntil, honoredReport, previousHonoredUntil, previousReport;

/* The parent. */
byte parentClock, appliedIndex, restartCount;
byte sentRound, sentAt, grantedRound, barrierIndex;
byte leaseRound, leaseEndsAt, returnedRound;
bool hasAnchor;
byte anchorReceivedAt, anchorRound;
Sublease subleases[2];
byte subleaseCount;

/* The agent. heldNumber and loadedNumber are 1 + a position in subleases, or 0. */
bool isAnchorSent;
byte anchorSentAt, heldNumber;
mtype = { unsent, arrived, loaded, answered };
mtype checkState = unsent;
byte requiredIndex, loadedNumber;

#define IS_PROMISED(position) (parentClock < subleases[position].promisedUntil)
#define LIMIT(position) (IS_PROMISED(position) -> subleases[position].index : ENTRIES)

/* Ledger.GetReportLimit */
#if defined(MUTANT_REPORT_APPLIED)
#define REPORT appliedIndex
#elif defined(MUTANT_LIMIT_BY_NEWEST)
#define REPORT MIN(appliedIndex, LIMIT(MAX(subleaseCount, 1) - 1))
#else
#define REPORT MIN(appliedIndex, MIN(LIMIT(0), LIMIT(1)))
#endif

#ifdef MUTANT_RETURN_EARLY
#define MAY_RETURN true
#else
#define MAY_RETURN (!IS_PROMISED(0) && !IS_PROMISED(1))
#endif

#ifdef MUTANT_OUTLAST_LEASE
#define DURATION SUBLEASE_DURATION
#else
#define DURATION MIN(SUBLEASE_DURATION, leaseEndsAt - parentClock)
#endif

#ifdef MUTANT_ANCHOR_AFTER_ROUND
#define IS_ANCHOR_USABLE hasAnchor
#else
#define IS_ANCHOR_USABLE (hasAnchor && anchorRound < leaseRound)
#endif

#ifdef MUTANT_NO_BARRIER
#define IS_BARRIER_APPLIED true
#else
#define IS_BARRIER_APPLIED (barrierIndex <= appliedIndex)
#endif

/* Grantor.HandleExit and Timebases.GetDeadline */
#if defined(MUTANT_NO_EXIT_GRACE)
#define EXIT_GRACE CLOCK_LEAD
#elif defined(MUTANT_EXIT_GRACE_WITHOUT_MARGIN)
#define EXIT_GRACE SUBLEASE_DURATION
#else
#define EXIT_GRACE (SUBLEASE_DURATION + CLOCK_LEAD)
#endif

active proctype time() provided (checkState != answered) {
end:
	do
	:: d_step { now < TICKS -> now++; parentClock++ }
	:: d_step { now < TICKS -> now++ }
	od
}

active proctype grantors() provided (checkState != answered) {
end:
	do
	:: d_step {
		grantedRound < sentRound ->
		grantedRound = sentRound;
		barrierIndex = releasedIndex;
		honoredUntil = now + LEASE_DURATION
	}
	:: d_step { honoredReport < REPORT -> honoredReport = REPORT }
	:: d_step { now < honoredUntil && grantedRound <= returnedRound && MAY_RETURN -> honoredUntil = 0 }
	:: d_step { previousHonoredUntil > now + EXIT_GRACE - CLOCK_LEAD -> previousHonoredUntil = now + EXIT_GRACE - CLOCK_LEAD }
	:: d_step {
		releasedIndex < ENTRIES && (now >= honoredUntil || honoredReport > releasedIndex) &&
			(now >= previousHonoredUntil || previousReport > releasedIndex) ->
		releasedIndex++
	}
	od
}

/* A new incarnation has no stream, lease or ledger, and has applied less. */
inline restartParent() {
	restartCount++;
#ifndef MUTANT_RESTART_INHERITS_LEASE
	previousHonoredUntil = honoredUntil;
	previousReport = honoredReport;
	honoredUntil = 0;
	honoredReport = 0;
#endif
	appliedIndex = 0;
	sentRound = 0;
	grantedRound = 0;
	leaseRound = 0;
	returnedRound = 0;
	hasAnchor = false;
	isAnchorSent = false;
	subleases[0].promisedUntil = 0;
	subleases[1].promisedUntil = 0
}

active proctype parent() provided (checkState != answered) {
end:
	do
	:: d_step { appliedIndex < ENTRIES -> appliedIndex++ }
	:: d_step { sentRound < ROUNDS -> sentRound++; sentAt = parentClock }
	:: d_step {
		grantedRound == sentRound && grantedRound > MAX(leaseRound, returnedRound) && IS_BARRIER_APPLIED ->
		leaseRound = grantedRound;
		leaseEndsAt = sentAt + LEASE_DURATION
	}
	:: d_step { leaseRound > 0 -> returnedRound = sentRound; leaseRound = 0; leaseEndsAt = 0 }
	/* Subscription.HandleHeartbeat */
	:: d_step { isAnchorSent && !hasAnchor -> hasAnchor = true; anchorReceivedAt = parentClock; anchorRound = sentRound }
	/* Node.OfferSublease and Subscription.BuildUpdate */
	:: d_step {
		subleaseCount < SUBLEASES && leaseRound > 0 && parentClock < leaseEndsAt && IS_ANCHOR_USABLE ->
		subleases[subleaseCount].index = appliedIndex;
		subleases[subleaseCount].knownReleased = MIN(releasedIndex, appliedIndex);
		subleases[subleaseCount].promisedUntil = parentClock + DURATION;
		subleases[subleaseCount].endsAt = anchorSentAt + parentClock - anchorReceivedAt + DURATION;
		subleaseCount++
	}
	:: d_step { restartCount < RESTARTS -> restartParent() }
	od
}

/* Mirror.HandleUpdate */
inline receiveSublease(number) {
	heldNumber = number;
#ifdef MUTANT_COUNT_FROM_RECEIPT
	subleases[number - 1].endsAt = now + SUBLEASE_DURATION
#endif
}

#ifdef MUTANT_SUBLEASE_AFTER_LOOKUP
#define CONFIRMED subleases[heldNumber - 1]
#else
#define CONFIRMED subleases[loadedNumber - 1]
#endif

#ifdef MUTANT_NO_RELEASE_WAIT
#define IS_ANSWER_RELEASED true
#else
#define IS_ANSWER_RELEASED (subleases[loadedNumber - 1].index <= subleases[loadedNumber - 1].knownReleased)
#endif

active proctype agent() {
end:
	do
	:: d_step { !isAnchorSent -> isAnchorSent = true; anchorSentAt = now }
	:: d_step { checkState != answered && subleaseCount >= 1 && heldNumber != 1 -> receiveSublease(1) }
	:: d_step { checkState != answered && subleaseCount >= 2 && heldNumber != 2 -> receiveSublease(2) }
	/* Mirror.DecideQueries, with a pause of any length between its steps */
	:: d_step { checkState == unsent -> checkState = arrived; requiredIndex = releasedIndex }
	:: d_step { checkState == arrived && heldNumber > 0 -> checkState = loaded; loadedNumber = heldNumber }
	:: d_step {
		checkState == loaded && IS_ANSWER_RELEASED && now < CONFIRMED.endsAt ->
		checkState = answered;
		assert(subleases[loadedNumber - 1].index >= requiredIndex);
		assert(subleases[loadedNumber - 1].index <= releasedIndex)
	}
	od
}
