/*
 * Sync leases: package synclease, and membership.Quorum.GetEndorsedValue.
 *
 * Four voters share two with every other quorum, so one memory image can hide nothing from them. The model therefore
 * has only the remaining case: two triples that share one voter, the machine. Voters 0 and 1 form triple 0 with
 * it, and voters 2 and 3 form triple 1. The machine resumes once from an image, and then has forgotten everything.
 * It endorses every read. After the resume it can claim at any time that all the leases that it granted have expired.
 *
 * A lease can expire or be returned at any time, and its grantor sees that later. A decision counts messages of any
 * age, each with the endorsement that it had when it was sent. One definition selects the property:
 *
 *   ENTRY       If triple 0 has committed or released an entry, a later round of triple 1 has a reply that covers it.
 *   VOTE        The triples do not both elect a leader in one term, although the image has forgotten its vote.
 *   READ_LEASE  Triple 0 releases no entry during a read lease of triple 1 that the image has forgotten.
 */

#define MACHINE 4
#define NOBODY 5
#define TRIPLE(voter) ((voter) / 2)
#define RIVAL(voter) (1 - (voter) / 2)
#define BIT(voter) (1 << (voter))
#define MEMBERS(triple) (3 << 2 * (triple) | BIT(MACHINE))
#define HAS_ALL(set, triple) (((set) & MEMBERS(triple)) == MEMBERS(triple))

/* A voter's state for its own triple. */
#define GRANTING 0
#define EXPIRED 1
#define PINNED 2
#define RELEASABLE 3
byte phase[4];
/* The voter has the machine's statement that the machine's leases against the voter's triple have expired. */
bool hasStatement[4];
/* The voter has held the machine's lease against the rival triple without interruption since a restoration. */
bool isUninterrupted[4] = true;
bool hasResumed;

/* The voters that remember having acknowledged the entry, voted, or granted the read lease. */
byte hasPromised;
/* The endorsed messages that each triple's decision has counted. */
byte counted[2];

#ifdef MUTANT_NO_READ_ENDORSEMENT
#define ENDORSES_READ(voter) true
#else
#define ENDORSES_READ(voter) (voter == MACHINE || isUninterrupted[voter] || phase[voter] >= PINNED)
#endif
#ifdef VOTE
#define IS_READING(voter) false
#else
#define IS_READING(voter) (TRIPLE(voter) == 1)
#endif
#define IS_COUNTED(voter) (counted[TRIPLE(voter)] & BIT(voter))
#ifdef MUTANT_LEASE_NOT_HONORED
#define HAS_MACHINE_EXPIRED(triple) true
#else
#define HAS_MACHINE_EXPIRED(triple) (hasResumed || !isUninterrupted[2 - 2 * (triple)] && !isUninterrupted[3 - 2 * (triple)])
#endif
#define HAS_PIN_ID(voter) (phase[voter] >= EXPIRED || IS_COUNTED(voter))
#define MACHINE_ENDORSES_WRITE(triple) (HAS_MACHINE_EXPIRED(triple) && HAS_PIN_ID(2 * triple) && HAS_PIN_ID(2 * triple + 1))
#if defined(MUTANT_NO_WRITE_ENDORSEMENT)
#define ENDORSES_WRITE(voter, triple) ENDORSES_READ(voter)
#elif !defined(READ_LEASE) || defined(MUTANT_NO_READ_LEASE_WAIT)
#define ENDORSES_WRITE(voter, triple) (voter == MACHINE -> MACHINE_ENDORSES_WRITE(triple) : phase[voter] >= PINNED)
#else
#define ENDORSES_WRITE(voter, triple) (voter == MACHINE -> MACHINE_ENDORSES_WRITE(triple) : phase[voter] == RELEASABLE)
#endif

/* The voters that pinned their triple after the round of the read lease was sent. Their wait outlasts that lease. */
byte awaitsReadLease;

/* The voter holds leases of the machine and of grantor, which therefore have not expired, and reaches the barrier of grantor. */
inline restoreLease(voter, grantor) {
#ifdef MUTANT_SECOND_LEASE_NOT_HONORED
	phase[grantor] <= EXPIRED &&
#elif !defined(MUTANT_ONE_LEASE_RESTORES)
	phase[grantor] == GRANTING &&
#endif
#ifndef MUTANT_NO_BARRIER
	/* Otherwise the voter applies the entry, or one of the term. No later message of it can then violate a property. */
	(IS_COUNTED(voter) || !(hasPromised & BIT(grantor))) &&
#endif
	!isUninterrupted[voter] ->
	isUninterrupted[voter] = true
}

active [4] proctype SyncLeases() {
	do
	:: d_step { isUninterrupted[_pid] -> isUninterrupted[_pid] = false }
	:: d_step { restoreLease(_pid, 2 * RIVAL(_pid)) }
	:: d_step { restoreLease(_pid, 2 * RIVAL(_pid) + 1) }
	:: d_step { phase[_pid] == GRANTING -> phase[_pid] = EXPIRED }
	:: d_step {
#ifndef MUTANT_EARLIER_STATEMENT
		phase[_pid] == EXPIRED &&
#endif
		HAS_MACHINE_EXPIRED(TRIPLE(_pid)) && phase[_pid] < PINNED -> hasStatement[_pid] = true
	}
	:: d_step {
#ifndef MUTANT_PIN_AFTER_INTERRUPTION
		isUninterrupted[_pid] &&
#endif
		phase[_pid] == EXPIRED && hasStatement[_pid] ->
#ifdef READ_LEASE
		awaitsReadLease = awaitsReadLease | (counted[1] != 0 -> BIT(_pid) : 0);
#endif
		hasStatement[_pid] = false;
		phase[_pid] = PINNED
	}
	:: d_step { phase[_pid] == PINNED && !(awaitsReadLease & BIT(_pid)) -> phase[_pid] = RELEASABLE }
	:: d_step {
		phase[_pid] != GRANTING ->
#ifndef MUTANT_NO_PIN_ID
		/* The next expiry changes the pin ID, so the machine's message matches no later one of this voter. */
		counted[TRIPLE(_pid)] = counted[TRIPLE(_pid)] & (IS_COUNTED(_pid) || IS_READING(_pid) -> 255 : ~BIT(MACHINE));
#endif
		hasStatement[_pid] = false;
		phase[_pid] = GRANTING
	}
	od
}

active proctype Image() {
	d_step { hasResumed = true; hasPromised = hasPromised & ~BIT(MACHINE) }
}

inline sendMessage(voter, triple) {
#if defined(ENTRY)
	if
	:: triple == 0 && ENDORSES_WRITE(voter, triple) ->
		hasPromised = hasPromised | BIT(voter);
		counted[0] = counted[0] | BIT(voter)
	/* Only the replies that do not cover the entry are counted. */
	:: triple == 1 && HAS_ALL(counted[0], 0) && ENDORSES_READ(voter) && !(hasPromised & BIT(voter)) ->
		counted[1] = counted[1] | BIT(voter)
	:: else
	fi;
#elif defined(VOTE)
	if
	:: ENDORSES_WRITE(voter, triple) && !(hasPromised & BIT(voter)) ->
		hasPromised = hasPromised | BIT(voter);
		counted[triple] = counted[triple] | BIT(voter)
	:: else
	fi;
#elif defined(READ_LEASE)
	if
	/* The machine clears no entry during a lease that it remembers, and a later lease has a barrier. */
	:: triple == 0 && ENDORSES_WRITE(voter, triple) && !(hasPromised & BIT(voter)) ->
		hasPromised = hasPromised | BIT(voter);
		counted[0] = counted[0] | BIT(voter)
	:: triple == 1 && ENDORSES_READ(voter) && !(hasPromised & BIT(voter)) ->
		hasPromised = hasPromised | (voter == MACHINE -> BIT(voter) : 0);
		counted[1] = counted[1] | BIT(voter)
	:: else
	fi;
#endif
	assert(!HAS_ALL(counted[0], 0) || !HAS_ALL(counted[1], 1))
}

/* The two voters of a triple are symmetric, so their order is fixed. */
active proctype Decisions() {
	do
	:: d_step { sendMessage(0, 0) }
	:: d_step { IS_COUNTED(0) -> sendMessage(1, 0) }
	:: d_step { sendMessage(MACHINE, 0) }
	:: d_step { sendMessage(2, 1) }
	:: d_step { IS_COUNTED(2) -> sendMessage(3, 1) }
	:: d_step { sendMessage(MACHINE, 1) }
	od
}
