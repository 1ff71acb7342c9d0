# Steps of all clocks

## Problem

Three or more witnesses that step together are outside the fault model, but a leap second or a bad upstream server causes exactly
that. The first design compared the local witness with the last decision interval, and readmitted it once two other voters'
witnesses agreed. It was wrong in both directions, and scripted simulator runs and process tests reproduced each case:

| Fault | Result |
|---|---|
| Four nodes frozen for 3 s; all witnesses stepped by -100 ms or -1 s | No service within the tests' limits (15 s simulated, 90 s on processes). The reference widens by 500 ppm, so 3 s take 100 minutes. |
| All witnesses stepped by +1 h, then two replicas restarted | The floor moved an hour ahead. A restarted replica had no reference and accepted its witness, and two of those confirmed the rest. |

The mistake was to take other *witnesses* for confirmation, when the fault under suspicion is that the witnesses moved together.
Only elapsed time is independent evidence.

## The baseline

Options were compared by reasoning, except where a mutant is named: each of those removes one rule and fails a simulator test.

| Question | Options |
|---|---|
| Which steps pass by themselves? | *Any that persists for a multiple of its size*: a wrong hour then passes overnight. *A fixed limit*: chosen, 5 s ahead and 2 s back. A step back needs 1 s for a leap second, and is kept small because it prolongs grants. The cost is that three witnesses which are wrong by less than the limit are now followed. Mutant: no step tolerance. |
| Measured from what? | *The last estimate*: steps of 1 s add up without limit (mutant: every estimate replaces the baseline). *An interval that estimates only narrow*: chosen. After an admitted step it stays behind until the drift bound has covered the step, so the correction of a wrong step is always admitted. |
| How does a frozen replica catch up? | *Take the latest of all baselines*: one node with two fast timebases then locks out every honest witness. *Take another's only if it admits the local witness*: chosen. One node that was not frozen suffices, for a freeze of any length. Mutant: a frozen replica keeps its baseline. |
| What of the transit time? | *Widen by the round trip*, as for evidence: two replicas at the limit then copy each other and gain a round trip each time. *Narrow by it*: chosen. |
| How does a restart keep it? | *From the last log entry's evidence*: it names the witness's boot and counter, but no entry has evidence during a refusal, so a restart of the witnesses and then of the replicas loses it. *From peers*: covers rolling reboots, but not a restart of all five (mutant: no inherited baseline). *On the local disk, against the witness's counter*: covers that, for one small sync a second (mutant: no saved baseline). The last two are used. |
| What if three rebooted nodes hear each other first? | They would found a baseline from the wrong time. A replica without one waits for every voter's reply, or 200 ms (mutant: no wait for a baseline). The first version counted from the first reply *with evidence*, and 12 of 40 seeds of the two-falseticker test then missed their 300 ms start. |

### Baselines that locked out correct witnesses

A baseline that is wrong on all five replicas refuses correct witnesses until an admin acts. Inheritance spread three kinds of wrong
baseline. Reading the code found the first two, and one of 3,000 seeds the third. Each has a scripted scenario and a mutant.

| Cause | Shown by | Fix |
|---|---|---|
| A saved baseline followed the counter alone | One replica restarts under a fast counter, and four reboot: five times `CLOCK_ROLLED_BACK` | It follows both timebases, so one wrong timebase only widens it. |
| Narrowing by the round trip gave a negative width, which no estimate repaired. Each inheritance added another round trip. | Refusals after 82 simulated seconds of repeated reboots, with no clock fault | A valid estimate between the inverted bounds replaces them. |
| A frozen machine had the only baseline | One memory image resumes while four reboot: five times `CLOCK_DISAGREEMENT` | See below. |

The third looked undecidable, because a step of all witnesses leaves the same picture: one baseline against five witnesses.

| Option | Verdict |
|---|---|
| Leave it to `accept-time` | One image and any number of reboots are within the fault model, which promises recovery without an operator. |
| Drop a baseline that is behind the committed floor | Misses a freeze during the others' outage, and an admitted step also puts the floor ahead. |
| Inherit only from three voters, one of which is honest | Rebooting four then admits a step that they had refused (mutant: a reboot forgets a refused step). |
| The same, but one voter suffices if the disk says that this replica was refusing a step | Chosen. |

The cost is a step that first appears during a simultaneous reboot of three or four machines. It is now treated as after a reboot of
five: the cold start holds for one over two minutes ahead, and the floor refuses one that goes back.

### Limits

What remains undecidable: after a freeze of all five for over 5 s nobody has measured the time, so the cluster asks an admin. After a
reboot of all five nobody objects, so it trusts the witnesses. So do three rebooted nodes that hear neither of the others for 200 ms.

## Accepting a step

A restart used to be the way to accept a step, which is why it also accepted wrong ones. `AcceptTime` is a replicated write rather
than a call to each node, so it is authorized against current roles and audited. It names a time instead of saying "whatever the
witnesses sign", so a mistaken run from a machine with a right clock admits nothing (mutant: an accepted time admits any witness).

Its first run after a data loss failed. Without a clock a write waits long enough to be hedged, and the SDK never replaces the ID of a
hedged write, although the cluster demanded a later one. The command repeats the write once with a new ID, which is safe for this write.

## Lowering the floor

The offline rewrite ([disaster-recovery.md](disaster-recovery.md)) had two gaps, and a test reproduced each.

**Operation IDs.** It closed the IDs that the audit log named. If the wrong time lasts over an hour, outcomes are reclaimed, and under
load so are audit records. A retry of such a grant ran again when true time reached its ID, after the grant had been revoked.

| Option | Verdict |
|---|---|
| Close every ID up to the wrong floor | Refuses all writes for as long as the error was large, which can be years. |
| Keep outcomes after every jump of the floor | Every real outage is such a jump, and nothing says when to stop. |
| Close the range that the wrong time can have covered | Chosen. With one step, it is the time since the last correct one, less the hour whose outcomes exist. |

True time passes through that range once, and writes must continue. They use the millisecond after it, through the
`min_operation_time` that clients already follow. Such an ID is far ahead of true time, which the recovery from a data loss assumes
never happens. So the millisecond depends on the time of the last loss, and each loss closes the previous one.

**Imports.** The keys that make an import idempotent are reclaimed with their grants. Rows that expire by the wrong floor, and by the
latest expiry of any import so far, are refused afterwards unless the admin includes revoked subjects.

## Daemons that report no error bound

In their sources, systemd-timesyncd (`manager_adjust_clock`) and linuxptp (`sysclk_set_sync`) write `maxerror = 0`, and chrony
(`set_sync_status`) writes its measured bound. With a pending offset of 390 ms the witness signed an interval of 2 ms.

| Option | Verdict |
|---|---|
| Add the kernel's pending offset | Done, but not enough: timesyncd omits its server's error and the path's, and `phc2sys` steers the frequency, so the kernel sees no offset. |
| Refuse `maxerror = 0` | The kernel adds 500 µs each second, so the value is 0 for at most a second. |
| Refuse `esterror = 0` | linuxptp does not write that field. |
| Refuse multiples of 500 µs | One of 500 updates by chrony is one, and would silence the witness until the next. |
| Refuse them unless a measured value came before and no reset can have come between | Chosen. |

The tests use synthetic `timex` values. None of these daemons was run, because that needs the right to set the clock.
