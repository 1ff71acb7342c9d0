/*
 * A quorum round at a holder that resumes from a memory image: internal/protocol/lease and internal/protocol/check.
 *
 * Index 1 is a committed revoke. One check arrives at the holder. The property is that its
 * answer includes the revoke if that was released when the check arrived.
 *
 * The quorum that releases the revoke and the quorum of a round share a voter that is no image, which
 * synclease.pml shows. The model has only that voter, which it calls the grantor. Any replica can derive the
 * release from the grantor's promise and from reports, including a report that the grantor never receives.
 * The image is taken between any two steps, and resumed at any later one. A message can be delayed
 * across the resume. A nonce is a value that no earlier round has used, whatever the holder remembers.
 */

#ifndef ROUNDS
#define ROUNDS 2
#endif
#define NONCES (ROUNDS + 1)

typedef HolderMemory {
	bit applied, reported, roundBarrier;
	/* A check that arrives counts only rounds above closedRound. drawnRound has a nonce, and sentRound has been sent. */
	byte closedRound, drawnRound, sentRound, provenRound, nonce;
	/* firstRound is 0 until the check arrives. */
	byte firstRound;
	bit arrivalReleased
}
HolderMemory holder, image;
bool hasImage, hasResumed;

inline copyMemory(target, source) {
	target.applied = source.applied; target.reported = source.reported; target.roundBarrier = source.roundBarrier;
	target.closedRound = source.closedRound; target.drawnRound = source.drawnRound; target.sentRound = source.sentRound;
	target.provenRound = source.provenRound; target.nonce = source.nonce;
	target.firstRound = source.firstRound; target.arrivalReleased = source.arrivalReleased
}

/* The messages, by nonce. requestRound is 0 until that request is sent. */
byte nonceCount, requestRound[NONCES];
bool hasReply[NONCES];
bit replyBarrier[NONCES], isReportSent, released;

/* The grantor honors leases of the holder and of its own replica. Each barrier is the higher of the lease's first index and its last report. */
bit grantorApplied, holderBarrier, ownBarrier, isOwnReportSent;
bool honorsHolder = true, honorsSelf = true, hasPromised, promiseNamesHolder, promiseNamesSelf;

#if defined(MUTANT_BARRIER_OF_THE_HOLDER)
#define ROUND_BARRIER (honorsHolder -> holderBarrier : grantorApplied)
#elif defined(MUTANT_BARRIER_IS_OWN_REPORT)
#define ROUND_BARRIER isOwnReportSent
#elif defined(APPLIED_AS_BARRIER)
#define ROUND_BARRIER grantorApplied
#else
#define ROUND_BARRIER (honorsSelf -> ownBarrier : grantorApplied)
#endif

active proctype grantor() {
	do
	:: grantorApplied = 1
	:: d_step { grantorApplied -> isOwnReportSent = 1; ownBarrier = 1 }
	:: d_step { isReportSent -> holderBarrier = 1 }
	:: honorsHolder = false
	:: honorsSelf = false
	:: d_step { !honorsSelf -> honorsSelf = true; ownBarrier = grantorApplied }
	:: d_step { grantorApplied && !hasPromised -> hasPromised = true; promiseNamesHolder = honorsHolder; promiseNamesSelf = honorsSelf }
	:: d_step { hasPromised && (!promiseNamesHolder || isReportSent) && (!promiseNamesSelf || isOwnReportSent) -> released = 1 }
	od
}

#ifdef MUTANT_NO_NONCE
#define IS_AWAITED(id) (requestRound[id] <= holder.sentRound)
#else
#define IS_AWAITED(id) (requestRound[id] == holder.sentRound && id == holder.nonce)
#endif

active [NONCES] proctype exchangeMessages() {
	byte id = _pid - 1;
	d_step { requestRound[id] > 0 -> hasReply[id] = true; replyBarrier[id] = ROUND_BARRIER }
	do
	:: d_step { IS_AWAITED(id) && holder.applied >= replyBarrier[id] && requestRound[id] > holder.provenRound ->
		holder.provenRound = requestRound[id]; holder.roundBarrier = holder.roundBarrier | replyBarrier[id] }
	od
}

#ifdef MUTANT_NONCE_BEFORE_CLOSING
#define MAY_DRAW (holder.drawnRound == holder.sentRound)
#else
#define MAY_DRAW (holder.drawnRound < holder.closedRound)
#endif

#ifdef MUTANT_READ_BELOW_ROUND_BARRIER
#define ANSWER holder.reported
#else
#define ANSWER (holder.reported | holder.roundBarrier)
#endif

active proctype runHolder() {
	do
	:: holder.applied = 1
	:: d_step { holder.applied -> holder.reported = 1; isReportSent = 1 }
	:: d_step { holder.closedRound == holder.sentRound && holder.closedRound < ROUNDS -> holder.closedRound++ }
	:: d_step { MAY_DRAW && nonceCount < NONCES -> holder.drawnRound++; holder.nonce = nonceCount; nonceCount++ }
	:: d_step { holder.sentRound < holder.closedRound && holder.sentRound < holder.drawnRound ->
		holder.sentRound++; requestRound[holder.nonce] = holder.sentRound }
	:: d_step { holder.firstRound == 0 -> holder.firstRound = holder.closedRound + 1; holder.arrivalReleased = released }
	:: d_step { holder.firstRound > 0 && holder.provenRound >= holder.firstRound -> assert(ANSWER >= holder.arrivalReleased) }
#ifdef MUTANT_RESUMABLE_HOLDER_USES_LEASE
	/* This is also the answer of an agent under a sublease of the holder. */
	:: d_step { holder.firstRound > 0 && honorsHolder -> assert(ANSWER >= holder.arrivalReleased) }
#endif
	:: d_step { !hasImage -> hasImage = true; copyMemory(image, holder) }
	:: d_step { hasImage && !hasResumed -> hasResumed = true; copyMemory(holder, image) }
	od
}
