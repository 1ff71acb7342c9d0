/*
 * The counter that two nodes share: package continuity.
 *
 * A voter and a machine exchange heartbeats and other messages, which can be lost, repeated and, apart from
 * the heartbeats, reordered. Either process can restart from its witness page, and either can reboot and lose
 * its epoch. The machine's memory and page are copied to an image once, and later resumed. The properties:
 *
 *   - No node sees a skipped value, or round trips under a later epoch, unless it has resumed from an image.
 *   - If the voter counted three increments between the image and the resume, the image acts on no message
 *     that the voter sends after the resume, until the voter has interrupted the link.
 *   - In that case the voter accepts no append from the image either.
 *
 * The timeout makes the voter count three increments in every period of that length, or interrupt the link.
 * The second and third property thus hold for every image that is older than the timeout.
 */

#ifndef MAX_COUNTER
#define MAX_COUNTER 9
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif
#ifdef MUTANT_ONE_ROUND_TRIP
#define WINDOW 2
#else
#define WINDOW 3
#endif

#define VOTER 0
#define MACHINE 1

/* incrementCount has the voter's increments between the image and the resume, since it last interrupted the link. */
typedef Counter { byte epoch = 1; byte peerEpoch, received, incrementCount };
/* value is 0 in an empty slot. isLate is true for a message that was sent after the resume. */
typedef Message { byte fromEpoch, toEpoch, value; bool isLate };

Counter memory[2], page[2], imageMemory, imagePage;
/* The index is the recipient. A slot keeps its message until the next one replaces it. */
Message heartbeats[2], others[2];

mtype = { NO_IMAGE, TAKEN, RESUMED, DETECTED };
mtype phase = NO_IMAGE;
byte restartCount, rebootCount;

inline copyCounter(target, source) {
	target.epoch = source.epoch;
	target.peerEpoch = source.peerEpoch;
	target.received = source.received;
	target.incrementCount = source.incrementCount
}

inline sendMessage(node, message) {
	message.fromEpoch = memory[node].epoch;
	message.toEpoch = memory[node].peerEpoch;
	message.value = memory[node].received + 1;
	message.isLate = (phase == RESUMED)
}

inline interruptLink(node) {
	memory[node].received = node;
	memory[node].incrementCount = 0
}

inline receiveMessage(node, message, isHeartbeat) {
	/* The condition of hasForgottenEpoch. */
	assert(node == MACHINE && phase == RESUMED || message.value <= 5 ||
		!(message.toEpoch == memory[node].epoch && message.fromEpoch > memory[node].peerEpoch ||
		message.fromEpoch == memory[node].peerEpoch && message.toEpoch > memory[node].epoch));
	if
	:: message.fromEpoch > memory[node].peerEpoch ->
		memory[node].peerEpoch = message.fromEpoch;
		interruptLink(node)
	:: else
	fi;
	if
#ifndef MUTANT_IGNORE_EPOCHS
	:: message.toEpoch != memory[node].epoch || message.fromEpoch != memory[node].peerEpoch
#endif
	:: else ->
		if
#ifndef MUTANT_IGNORE_SKIPPED_VALUE
		:: message.value > memory[node].received + 2 ->
			assert(node == MACHINE && phase == RESUMED);
			phase = DETECTED
#endif
		:: else ->
			/* The voter accepts an outdated message, unless it is an append. */
			assert(!message.isLate || memory[VOTER].incrementCount < WINDOW || node == VOTER && message.value < memory[node].received);
			if
			:: isHeartbeat && message.value > memory[node].received && message.value <= MAX_COUNTER ->
				memory[node].received = message.value;
				if
				:: node == VOTER && phase == TAKEN && memory[VOTER].incrementCount < WINDOW -> memory[VOTER].incrementCount++
				:: else
				fi
			:: else
			fi
		fi
	fi
}

active [2] proctype Node() {
	do
	:: atomic {
		phase != DETECTED ->
		if
		:: true ->
#ifndef MUTANT_SEND_BEFORE_SAVE
			copyCounter(page[_pid], memory[_pid]);
#endif
			sendMessage(_pid, heartbeats[1 - _pid])
		:: copyCounter(page[_pid], memory[_pid])
		:: sendMessage(_pid, others[1 - _pid])
		:: heartbeats[_pid].value != 0 -> receiveMessage(_pid, heartbeats[_pid], true)
#ifdef MUTANT_EVERY_MESSAGE_INCREMENTS
		:: others[_pid].value != 0 -> receiveMessage(_pid, others[_pid], true)
#else
		:: others[_pid].value != 0 -> receiveMessage(_pid, others[_pid], false)
#endif
		:: restartCount < RESTARTS ->
			restartCount++;
			copyCounter(memory[_pid], page[_pid])
		/* A reboot of the image is a rejoin, which needs no counter. Random epochs are modelled as unique, increasing ones. */
		:: rebootCount < REBOOTS && (_pid == VOTER || phase != RESUMED) ->
			rebootCount++;
			memory[_pid].epoch = 1 + rebootCount;
			memory[_pid].peerEpoch = 0;
			interruptLink(_pid);
			copyCounter(page[_pid], memory[_pid])
		:: _pid == MACHINE && phase == NO_IMAGE ->
			phase = TAKEN;
			copyCounter(imageMemory, memory[MACHINE]);
			copyCounter(imagePage, page[MACHINE])
		:: _pid == MACHINE && phase == TAKEN ->
			phase = RESUMED;
			copyCounter(memory[MACHINE], imageMemory);
			copyCounter(page[MACHINE], imagePage)
		fi
	}
	od
}
