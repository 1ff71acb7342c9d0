/*
 * The disks that a cold start of six voters needs: internal/protocol/recovery/voter_sets.go.
 *
 * Entries 1 and 2 reduce the membership to voters 0-3, and entries 4 and 5 expand it again. Entries 3 and 6 are writes.
 * A first cold start may follow at any point. All voters but one with a stalled disk store its term, and any of them fetch its
 * founding entry, whose membership has all six. A write after that entry is committed if four voters have fetched it.
 * Any machines then reboot, so their disks are unverified. Each of those may have been restored. With IMAGE, only one was,
 * and a verified disk belongs to a memory image. The property:
 *
 *   - If the cold start needs no operator, the longest log has every committed entry.
 *
 * There is one term before the founding entry, so a log is its length. coldstart.pml has the elections and the phases of a cold start.
 */

#define VOTERS 6
#define MEMBERS 4
#define ENTRIES 6
/* The length of a log that has the founding entry. Its term makes it more up to date than any other. */
#define FOUNDED (ENTRIES + 1)

/* The halves of the membership that is applied at an index. */
#define HAS_SIX(index) ((index) < 2 || (index) > 3)
#define HAS_FOUR(index) ((index) > 0 && (index) < 5)

/* A leader proposes a change only once it has applied the previous one, and each append carries its commit index. */
#define MIN_APPLIED(length) ((length) >= 5 -> 4 : ((length) == 4 -> 2 : ((length) >= 2 -> 1 : 0)))

byte logLengths[VOTERS], commitIndex;
byte voter, voterCount, memberCount, length, winningLength, appliedIndex;
byte fetchCount;
bool hasImage, hasRestore, needsSix, needsFour;
bool hasFirstColdStart, hasStalledDisk, hasFoundingTerm, reportsFoundingTerm;

/* Returns the disk of voter to any earlier state. */
inline roll_back_disk() {
	if
	:: skip
	:: select (length : 0 .. logLengths[voter]); hasFoundingTerm = false
	:: length = logLengths[voter]
	fi
}

#ifdef IMAGE
#define MAY_RESTORE !hasRestore
#define MAY_RESUME !hasImage
#else
#define MAY_RESTORE true
#define MAY_RESUME false
#endif

init {
	do
	:: atomic {
		/* By symmetry, the lengths descend among voters 0-3, and among the others. */
		commitIndex < ENTRIES;
		select (voter : 0 .. VOTERS - 1);
		logLengths[voter] = (voter % MEMBERS == 0 -> commitIndex + 1 : logLengths[voter - 1]);
		voter = 0
	}
	:: atomic {
		/* The leader counts by any membership that it can have applied. */
		length = MIN_APPLIED(commitIndex + 1);
		select (appliedIndex : length .. commitIndex);
		for (voter : 0 .. VOTERS - 1) {
			voterCount = voterCount + (logLengths[voter] > commitIndex);
			memberCount = memberCount + (voter < MEMBERS && logLengths[voter] > commitIndex)
		}
		commitIndex = commitIndex + ((!HAS_SIX(appliedIndex) || voterCount >= 4) && (!HAS_FOUR(appliedIndex) || memberCount >= 3));
		voter = 0; voterCount = 0; memberCount = 0; length = 0; appliedIndex = 0
	}
	:: break
	od;

	if
	:: hasFirstColdStart = true
	:: skip
	fi;

	/* voterCount and memberCount now count the verified disks. */
	for (voter : 0 .. VOTERS - 1) {
		atomic {
			length = logLengths[voter];
			if
			:: !hasFirstColdStart
			:: hasFirstColdStart && !hasStalledDisk -> hasStalledDisk = true
			:: hasFirstColdStart -> hasFoundingTerm = true
			:: hasFirstColdStart -> hasFoundingTerm = true; length = FOUNDED; fetchCount++
			fi;
			if
			:: if
			   :: skip
			   :: MAY_RESUME -> hasImage = true; roll_back_disk()
			   fi;
			   voterCount++; memberCount = memberCount + (voter < MEMBERS)
			:: MAY_RESTORE -> hasRestore = true; roll_back_disk()
			:: skip
			fi;
			winningLength = (length > winningLength -> length : winningLength);
			reportsFoundingTerm = reportsFoundingTerm || hasFoundingTerm;
			logLengths[voter] = 0; length = 0; hasFoundingTerm = false
		}
	}

	atomic {
		if
		:: winningLength == FOUNDED -> appliedIndex = FOUNDED
		:: else ->
			length = MIN_APPLIED(winningLength);
			select (appliedIndex : length .. (winningLength < commitIndex -> winningLength : commitIndex))
		fi;
		commitIndex = (fetchCount >= 4 -> FOUNDED : commitIndex);
		needsSix = HAS_SIX(appliedIndex);
		needsFour = HAS_FOUR(appliedIndex);
#ifndef MUTANT_IGNORE_FOUNDING_TERM
		needsSix = needsSix || reportsFoundingTerm && winningLength < FOUNDED;
#endif
#ifdef MUTANT_COUNT_AMONG_ALL_VOTERS
		needsSix = true; needsFour = false;
#endif
#ifdef MUTANT_COUNT_AMONG_FOUR
		needsSix = false; needsFour = true;
#endif
#ifdef MUTANT_ONE_VERIFIED_MEMBER
		memberCount++;
#endif
		assert(needsSix && voterCount < 3 || needsFour && memberCount < 2 || winningLength >= commitIndex)
	}
}
