/*
 * The cold start: internal/protocol/recovery and protocol.recoveryDriver.
 *
 * NODES voters run an abstract Raft while nodes reboot, a minority of disks at a time is
 * restored or wiped, and the coordinator starts attempts at arbitrary moments: safety does
 * not depend on the trigger. The property: every log that commits an entry, or founds a
 * cluster, contains every entry committed before.
 *
 * With LOSS, the run starts with a wiped majority. An attempt that starts while a majority is lost stands
 * for an accepted loss, which voids the earlier commits. The model assumes that the saved
 * marks or the outage check expose that majority. BACKUP can then return the abandoned history.
 *
 * With STALL, the disk of node 0 can hang in any attempt. That node then stores neither its retirement nor the founding
 * term, and founds nothing. A restart of its process resumes the old Raft ID.
 *
 * diskmark.pml shows that a process restart is either invisible to Raft or a retirement.
 * Raft is reduced to atomic elections and appends among nodes of the same membership.
 * A log is a set of entries, one bit each, with the term of its last entry.
 *
 * Probes and statuses are not queued: each remains deliverable once it is sent. An offer that
 * the coordinator never records, such as one caused by a delayed probe, equals a reboot.
 */

#ifndef NODES
#define NODES 3
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef RESTORES
#define RESTORES 1
#endif

/* The step must exceed the terms that an abandoned history can reach. */
#ifdef MUTANT_LOSS_RAISES_TERM_BY_ONE
#define LOSS_TERM_STEP 0
#else
#define LOSS_TERM_STEP ABANDONED_TERM
#endif
#define ABANDONED_TERM (ELECTIONS + ATTEMPTS + 1)

#define MAJORITY (NODES / 2 + 1)
#define ALL_NODES ((1 << NODES) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))

/* Orders logs by last term, then by last index. It is never 0. */
#define POSITION(n) (disks[n].lastTerm * 8 + SIZE(disks[n].entries) + 1)

/* The Raft IDs of the first membership, and of those that the attempts found. */
#define FIRST_MEMBERSHIP (ATTEMPTS + 1)

typedef Disk {
	byte term;
	byte lastTerm;
	byte entries
};

Disk disks[NODES];
byte membership[NODES] = FIRST_MEMBERSHIP; /* the one that the node speaks in; 0 if it is not current */
bool isLeader[NODES];
byte candidate[NODES];  /* the attempt in which the node's candidate ID is offered; 0 if none */

typedef Attempt {
	byte term;      /* the founding term; 0 until the offers are fixed */
	byte winner;
	byte committed; /* the set of nodes that have committed */
	byte entries    /* the winner's log after the founding */
};

Attempt attempts[ATTEMPTS + 1];
byte attempt = 1; /* the attempt that collects offers */
byte offeredPosition[NODES], offeredTerm[NODES];

Disk backup;
byte backupNode = NODES; /* NODES while there is no backup */
byte faulty;             /* the set of nodes that were restored and are not current again */

byte committedEntries, writeCount, electionCount, restoreCount;
bool hasLostMajority;
/* The membership that the stalled disk of node 0 still names, or 0 if that disk works. */
byte stalledMembership;

/* The set of nodes that take part in a Raft step. It is 0 between steps. */
byte peers;

/* Scratch values. Each is written before it is read within one d_step. */
hidden byte other, highest;
hidden byte isPossible;

inline retireNode(n) {
	membership[n] = 0;
	isLeader[n] = false;
	stalledMembership = (n == 0 -> 0 : stalledMembership);
	candidate[n] = 0
}

inline admitNode(n, nextMembership) {
	membership[n] = nextMembership;
	stalledMembership = (n == 0 -> 0 : stalledMembership);
	candidate[n] = 0;
	faulty = faulty & ~(1 << n)
}

inline commitLog(n) {
	assert((committedEntries & ~disks[n].entries) == 0);
	committedEntries = disks[n].entries
}

inline copyDisk(target, source) {
	target.term = source.term;
	target.lastTerm = source.lastTerm;
	target.entries = source.entries
}

#ifdef MUTANT_SOLE_VOTER
#define IS_QUORUM(n) (SIZE(peers) >= MAJORITY || membership[n] != FIRST_MEMBERSHIP && attempts[membership[n]].winner == n)
#else
#define IS_QUORUM(n) (SIZE(peers) >= MAJORITY)
#endif

/* Sets peers to n and any other nodes of n's membership. */
inline selectPeers(n) {
	peers = 1 << n;
	for (cursor : 0 .. NODES - 1) {
		if
		:: cursor != n && membership[cursor] == membership[n] -> peers = peers | (1 << cursor)
		:: true
		fi
	}
	cursor = 0
}

inline runElection(n) {
	isPossible = IS_QUORUM(n);
	highest = 0;
	for (other : 0 .. NODES - 1) {
		isPossible = isPossible && (!HAS(peers, other) || POSITION(other) <= POSITION(n));
		highest = (HAS(peers, other) -> MAX(highest, disks[other].term) : highest)
	}
	for (other : 0 .. NODES - 1) {
		if
		:: isPossible && HAS(peers, other) -> disks[other].term = highest + 1; isLeader[other] = other == n
		:: else
		fi
	}
	electionCount = electionCount + isPossible;
	peers = 0
}

/* Leader n appends an entry, and copies its log to those peers that accept its term. */
inline appendEntry(n) {
	disks[n].entries = disks[n].entries | (1 << (ATTEMPTS + writeCount));
	disks[n].lastTerm = disks[n].term;
	writeCount++;
	for (other : 0 .. NODES - 1) {
		if
		:: HAS(peers, other) && disks[other].term <= disks[n].term ->
			copyDisk(disks[other], disks[n]);
			isLeader[other] = other == n
		:: else -> peers = peers & ~(1 << other)
		fi
	}
	isPossible = IS_QUORUM(n);
	if
	:: isPossible -> commitLog(n)
	:: else
	fi;
	peers = 0
}

/* Fetch. The old data stays until the transfer replaces it in one write. */
inline installHistory(n, sourceTerm, sourceLastTerm, sourceEntries) {
	disks[n].term = MAX(disks[n].term, sourceTerm);
	disks[n].lastTerm = sourceLastTerm;
	disks[n].entries = sourceEntries
}

inline restoreDisk(n) {
	restoreCount++;
	faulty = faulty | (1 << n);
#ifndef MUTANT_RESTORE_KEEPS_RAFT_ID
	retireNode(n);
#endif
	isLeader[n] = false
}

/* With LOSS, all other steps follow the loss. */
#ifdef LOSS
#define IS_AFTER_LOSS hasLostMajority
#else
#define IS_AFTER_LOSS true
#endif

#define CAN_RESTORE(n) (IS_AFTER_LOSS && restoreCount < RESTORES && SIZE(faulty | (1 << (n))) < MAJORITY)
#define OWN_ATTEMPT attempts[candidate[_pid]]
#define HAS_COMMITTED (candidate[_pid] != 0 && HAS(OWN_ATTEMPT.committed, _pid))

#define IS_STALLED (_pid == 0 && stalledMembership != 0)

#ifdef MUTANT_IGNORE_STALLED_LOG
#define STALLED_POSITION 1
#else
#define STALLED_POSITION POSITION(0)
#endif

#ifdef MUTANT_NO_COMMIT_PHASE
#define IS_DECIDED true
#else
#define IS_DECIDED (SIZE(OWN_ATTEMPT.committed) >= REQUIRED_OFFERS)
#endif

#ifdef MUTANT_MAJORITY_OF_OFFERS
#define REQUIRED_OFFERS MAJORITY
#else
#define REQUIRED_OFFERS NODES
#endif

active [NODES] proctype node() {
	byte cursor;
end:
	do
	:: atomic { IS_AFTER_LOSS && membership[_pid] != 0 && electionCount < ELECTIONS -> selectPeers(_pid); d_step { runElection(_pid) } }
	:: atomic {
		isLeader[_pid] && writeCount < WRITES ->
		selectPeers(_pid);
		d_step { appendEntry(_pid); cursor = (isPossible -> 0 : NODES) }
		/* A committed entry may be the one that admits another node's new Raft ID. */
		do
		:: cursor < NODES -> cursor++
		:: cursor < NODES && membership[cursor] == 0 ->
			installHistory(cursor, disks[_pid].term, disks[_pid].lastTerm, disks[_pid].entries);
			admitNode(cursor, membership[_pid]);
			break
		:: cursor == NODES -> break
		od;
		cursor = 0
	}

	/* followCoordinator: offer, commit, found. */
	:: d_step {
		IS_AFTER_LOSS && attempt <= ATTEMPTS && candidate[_pid] != attempt ->
		retireNode(_pid);
		candidate[_pid] = attempt;
		offeredPosition[_pid] = POSITION(_pid);
		offeredTerm[_pid] = disks[_pid].term
	}
#ifdef STALL
	:: d_step {
		_pid == 0 && attempt <= ATTEMPTS && membership[0] != 0 ->
		highest = membership[0];
		retireNode(0);
		stalledMembership = highest;
		candidate[0] = attempt;
		offeredPosition[0] = STALLED_POSITION;
		offeredTerm[0] = disks[0].term
	}
	:: d_step { IS_STALLED -> membership[0] = stalledMembership; stalledMembership = 0; candidate[0] = 0 }
#endif
	:: d_step {
		candidate[_pid] != 0 && OWN_ATTEMPT.term != 0 && !HAS_COMMITTED ->
		OWN_ATTEMPT.committed = OWN_ATTEMPT.committed | (1 << _pid);
		disks[_pid].term = (IS_STALLED -> disks[_pid].term : OWN_ATTEMPT.term);
#ifdef MUTANT_DISCARD_BEFORE_TRANSFER
		disks[_pid].entries = (OWN_ATTEMPT.winner == _pid -> disks[_pid].entries : 0);
		disks[_pid].lastTerm = (OWN_ATTEMPT.winner == _pid -> disks[_pid].lastTerm : 0)
#endif
	}
	:: d_step {
		HAS_COMMITTED && IS_DECIDED && OWN_ATTEMPT.winner == _pid && !IS_STALLED ->
		installHistory(_pid, OWN_ATTEMPT.term, OWN_ATTEMPT.term, disks[_pid].entries | (1 << (candidate[_pid] - 1)));
		/* The founding is not a commit: a restore of this disk alone may still undo it. */
		assert((committedEntries & ~disks[_pid].entries) == 0);
		OWN_ATTEMPT.entries = disks[_pid].entries;
		admitNode(_pid, candidate[_pid])
	}
	/* fetchIfAdmitted. The shortest possible transfer ends with the founding entry. */
	:: d_step {
		candidate[_pid] != 0 && OWN_ATTEMPT.entries != 0 ->
		installHistory(_pid, OWN_ATTEMPT.term, OWN_ATTEMPT.term, OWN_ATTEMPT.entries);
		admitNode(_pid, candidate[_pid])
	}

	/* Faults: a reboot, a backup, a restore and a wipe. */
	:: d_step { membership[_pid] != 0 || candidate[_pid] != 0 -> retireNode(_pid) }
#ifdef BACKUP
	:: d_step { IS_AFTER_LOSS && restoreCount < RESTORES && backupNode == NODES -> backupNode = _pid; copyDisk(backup, disks[_pid]) }
	:: d_step { CAN_RESTORE(_pid) && backupNode == _pid -> restoreDisk(_pid); copyDisk(disks[_pid], backup) }
#endif
	:: d_step {
		CAN_RESTORE(_pid) ->
		restoreDisk(_pid);
		disks[_pid].term = 0;
		disks[_pid].lastTerm = 0;
		disks[_pid].entries = 0
	}
	od
}

#define HAS_OFFER(n) ((n) < NODES && offeredPosition[(n) % NODES] != 0)
#define OFFER_COUNT (HAS_OFFER(0) + HAS_OFFER(1) + HAS_OFFER(2) + HAS_OFFER(3) + HAS_OFFER(4))

/* collectOffers, selectWinner and getFoundingTerm. The next attempt may start at once. */
active proctype coordinator() {
end:
	do
	:: d_step {
		attempt <= ATTEMPTS && OFFER_COUNT >= REQUIRED_OFFERS ->
		highest = 0;
		for (other : 0 .. NODES - 1) {
			attempts[attempt].term = MAX(attempts[attempt].term, offeredTerm[other] + 1);
			/* The offer of a stalled disk wins no tie. */
			isPossible = offeredPosition[other] == highest && attempts[attempt].winner == 0 && stalledMembership != 0;
			attempts[attempt].winner = (offeredPosition[other] > highest || isPossible -> other : attempts[attempt].winner);
			highest = MAX(highest, offeredPosition[other]);
			offeredPosition[other] = 0;
			offeredTerm[other] = 0
		}
		if
#ifndef MUTANT_NO_HOLD
		:: SIZE(faulty) >= MAJORITY -> attempts[attempt].term = attempts[attempt].term + LOSS_TERM_STEP; committedEntries = 0
#endif
		:: else
		fi;
		attempt++
	}
#ifdef LOSS
	/* A majority commits an entry in a high term. One of its disks is copied, and all are wiped. */
	:: d_step {
		!hasLostMajority ->
		for (other : NODES - MAJORITY .. NODES - 1) {
			retireNode(other);
			faulty = faulty | (1 << other)
		}
		committedEntries = 1 << (ATTEMPTS + WRITES);
		backupNode = NODES - 1;
		backup.term = ABANDONED_TERM;
		backup.lastTerm = ABANDONED_TERM;
		backup.entries = committedEntries;
		hasLostMajority = true
	}
#endif
	od
}
