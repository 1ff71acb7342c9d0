/*
 * The check process: internal/server/checkprocess.
 *
 * One check runs in the child of a replica. All ENTRIES log entries are committed, and each
 * changes the answer. Entry RIGHTS_ENTRY also changes the caller's rights. The properties:
 *
 *   - The answer is no older than the index released when the check arrived.
 *   - The answer is released, so no later check can contradict it.
 *   - The caller's rights are those at the index of the answer.
 *   - The check reads only the memory of its own index, and none that was reused.
 *   - A check that waits for a round is signaled once the page proves that round.
 *
 * The grantors are reduced to what leases.pml proves of a majority: while it honors a lease, nothing is
 * released above the holder's report. Time is reduced to a lease that runs and then has expired.
 * The replica's own checks show knownReleased at once, and its own report needs no message to complete a release.
 * Each process can stop between any two steps, which includes every pause of either alone.
 * A round is reduced to what quorumround.pml proves: its barrier covers what was released when it was sent.
 * An attempt that the child forwards is a check of leases.pml.
 */

#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef ROUNDS
#define ROUNDS 0
#endif
#define RIGHTS_ENTRY ENTRIES
#define RIGHTS_AT(index) ((index) >= RIGHTS_ENTRY)
#define NO_RIGHTS 2

/* The cluster. */
byte released, reported;
bool isHonored = true, isLeaseRunning = true;

/* The replica. A block holds the grant in one of two indexes, between which a transfer switches. */
byte applied, knownReleased, sentRound, provenRound, roundBarrier;
bool holdsLease = true, isReplicaAlive = true;
bit indexNumber;
byte indexContent[2];
bool isBlockLinked = true, isBlockReused;

/* The shared page, which is stored and loaded atomically, and the index's count of external readers. */
byte pageRead, pageReleased, pageSentRound, pageProvenRound;
bool needsSignal, hasSignal;
bool pageHasLease = true;
bit pageIndexNumber;
byte readerCount;

/* The child. Its rights are the generation for which it has fetched them. */
bool isChildAlive = true, hasResumedFromImage;
bit mappedIndex;
byte rights = NO_RIGHTS;
/* awaitedRound is nonzero while the child is blocked on the signal socket. */
byte awaitedRound;

#define SIGNAL_CHILD d_step { hasSignal = hasSignal || needsSignal; needsSignal = false }

/* The other holders may all have reported the applied index already. */
#define RELEASE_BY_OWN_REPORT if :: d_step { released < applied -> released = applied; knownReleased = applied } :: skip fi

inline shareView() {
#ifdef MUTANT_SIGNAL_BEFORE_SHARING
	SIGNAL_CHILD;
#endif
	d_step {
		pageRead = applied; pageReleased = knownReleased; pageHasLease = holdsLease; pageIndexNumber = indexNumber;
		pageSentRound = sentRound; pageProvenRound = provenRound
	}
#ifndef MUTANT_SIGNAL_BEFORE_SHARING
	SIGNAL_CHILD
#endif
}

active proctype cluster() {
	do
	:: d_step { released < ENTRIES && (!isHonored || reported > released) -> released++ }
	:: d_step { isLeaseRunning -> isLeaseRunning = false; isHonored = false }
#ifdef MUTANT_EXIT_NOTICE_FOLLOWS_REPLICA
	:: d_step { !isReplicaAlive -> isHonored = false }
#else
	:: d_step { !isReplicaAlive && !isChildAlive -> isHonored = false }
#endif
	/* The machine is an image whose lease has long expired, though its clocks do not show that. */
	:: d_step { !hasResumedFromImage -> hasResumedFromImage = true; isHonored = false }
	od
}

active proctype replica() {
	do
	:: applied < ENTRIES ->
		d_step { applied++; indexContent[indexNumber] = applied }
#ifdef MUTANT_REPORT_BEFORE_SHARING
		reported = applied;
		shareView()
#elif defined(MUTANT_OWN_REPORT_BEFORE_SHARING)
		RELEASE_BY_OWN_REPORT;
		shareView();
		reported = applied
#else
		shareView();
		RELEASE_BY_OWN_REPORT;
		reported = applied
#endif
	:: d_step { knownReleased < released && knownReleased < applied -> knownReleased++ }
		shareView()
	:: holdsLease ->
		holdsLease = false;
#ifdef MUTANT_RETURN_BEFORE_SHARING
		isHonored = false;
		shareView()
#else
		shareView();
		isHonored = false
#endif
	:: d_step { indexNumber == 0 -> indexNumber = 1; indexContent[1] = applied }
		shareView()
	:: d_step { sentRound == provenRound && sentRound < ROUNDS -> sentRound++ }
#ifdef MUTANT_ROUND_BEFORE_SHARING
		roundBarrier = released;
		shareView()
#else
		shareView();
		roundBarrier = released
#endif
	:: d_step { provenRound < sentRound && applied >= roundBarrier -> provenRound = sentRound; roundBarrier = 0 }
		shareView()
	:: assert(awaitedRound == 0 || pageProvenRound < awaitedRound || hasSignal)
	/* The reuse of memory does not depend on the kind of proof. */
	:: d_step { ROUNDS == 0 && isBlockLinked -> isBlockLinked = false }
	:: d_step { !isBlockLinked && !isBlockReused && readerCount == 0 -> isBlockReused = true }
#ifdef MUTANT_FORGET_STALLED_READER
	:: d_step { readerCount > 0 -> readerCount = 0 }
#else
	:: d_step { readerCount > 0 && !isChildAlive -> readerCount = 0 }
#endif
	:: break
	od;
	isReplicaAlive = false
}

active proctype child() {
	byte arrivalReleased, viewRead, viewReleased, viewSentRound, answer;
	bool viewHasLease, isLeaseMeasured, hasRound, holdsBlock;
	bit viewIndexNumber;

	do
	:: d_step { mappedIndex != indexNumber -> mappedIndex = indexNumber }
	/* The replica grants rights only while no unreleased entry changes them. */
	:: d_step { rights != RIGHTS_AT(pageRead) && RIGHTS_AT(pageRead) == RIGHTS_AT(pageReleased) -> rights = RIGHTS_AT(pageRead) }
	:: break
	od;

#define LOAD_VIEW d_step { viewRead = pageRead; viewReleased = pageReleased; viewHasLease = pageHasLease; \
	viewIndexNumber = pageIndexNumber; viewSentRound = pageSentRound }
	skip;
#ifdef MUTANT_VIEW_BEFORE_SOCKET
	LOAD_VIEW;
#endif
#ifdef MUTANT_CLOCKS_BEFORE_SOCKET
	isLeaseMeasured = isLeaseRunning;
#endif
	arrivalReleased = released;
#ifndef MUTANT_VIEW_BEFORE_SOCKET
	LOAD_VIEW;
#endif
#ifndef MUTANT_CLOCKS_BEFORE_SOCKET
	isLeaseMeasured = isLeaseRunning;
#endif
#ifdef MUTANT_COUNT_EARLIER_ROUND
#define FIRST_ROUND (viewSentRound > 0 -> viewSentRound : 1)
#else
#define FIRST_ROUND (viewSentRound + 1)
#endif
	do
	:: viewHasLease && isLeaseMeasured || hasRound -> break
	:: ROUNDS == 0 -> goto exit
	:: else ->
#ifdef MUTANT_FLAG_AFTER_LOAD
		hasRound = pageProvenRound >= FIRST_ROUND;
		needsSignal = true;
#else
		needsSignal = true;
		hasRound = pageProvenRound >= FIRST_ROUND;
#endif
		if
		:: hasRound ->
#ifndef MUTANT_VIEW_FROM_BEFORE_WAIT
			LOAD_VIEW;
#endif
			skip
		:: else ->
			awaitedRound = FIRST_ROUND;
			d_step { hasSignal -> hasSignal = false; awaitedRound = 0 }
		fi
	od;
	if
	:: rights == NO_RIGHTS -> goto exit
#ifndef MUTANT_NO_GENERATION_FENCE
	:: hasResumedFromImage -> goto exit
#endif
#ifndef MUTANT_ANY_INDEX
	:: mappedIndex != viewIndexNumber -> goto exit
#endif
#ifndef MUTANT_ANY_RIGHTS
	:: rights != RIGHTS_AT(viewRead) -> goto exit
#endif
	:: else
	fi;

	readerCount = 1;
	holdsBlock = isBlockLinked;
	if
	:: goto exit /* It is killed inside the index. */
	:: skip
	fi;
	d_step {
		assert(!(holdsBlock && isBlockReused));
		answer = (indexContent[mappedIndex] < viewRead -> indexContent[mappedIndex] : viewRead)
	}
	readerCount = 0;
	assert(answer > viewReleased || answer >= arrivalReleased && answer <= released && rights == RIGHTS_AT(answer));
exit:
	isChildAlive = false
}
