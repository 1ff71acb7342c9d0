/*
 * The disks that a cold start may rely on: internal/protocol/recovery/unverified_disks.go.
 *
 * A write is acknowledged once three voters have synced it. Any number of machines reboot, or are restored from a snapshot
 * that precedes the write. Such a snapshot includes the saved mark, so nothing contradicts it, and its floor is recent.
 *
 * The property: if a cold start proceeds without an operator, some disk has the acknowledged write.
 */

bool hasWrite[5], hasAcknowledged[5];
bool isProved[5] = true;

#define COUNT(flags) (flags[0] + flags[1] + flags[2] + flags[3] + flags[4])

#if defined(MUTANT_RECENT_FLOOR_VERIFIES)
#define CAN_PROCEED true
#elif defined(MUTANT_TWO_VERIFIED_DISKS)
#define CAN_PROCEED (COUNT(isProved) >= 2)
#else
#define CAN_PROCEED (COUNT(isProved) >= 3)
#endif

active [5] proctype Voter() {
	do
	:: d_step { isProved[_pid] -> hasWrite[_pid] = true; hasAcknowledged[_pid] = true }
	:: isProved[_pid] = false
	:: d_step { isProved[_pid] = false; hasWrite[_pid] = false }
	od
}

active proctype Coordinator() {
	d_step { CAN_PROCEED -> assert(COUNT(hasAcknowledged) < 3 || COUNT(hasWrite) > 0) }
}
