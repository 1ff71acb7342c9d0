# Resuming from a memory image

## Problem

The disk mark detects an old disk because memory is not restored with it. A snapshot of a virtual machine restores both. The replica
then continues under its Raft ID, without the votes, entries and leases that it promised after the snapshot. The plan was that the
witness takes a new boot when the platform signals this.

## What Linux exposes

| Source | What was read | Verdict |
|---|---|---|
| The ACPI VM generation ID | `drivers/virt/vmgenid.c`: the ID stays in the kernel. An ACPI notification reseeds the random number generator and sends a uevent with `NEW_VMGENID=1`. | Unsound. The replica runs again before the event exists, and one vote or acknowledgement is enough to lose a write. |
| The VMClock device | `drivers/ptp/ptp_vmclock.c` maps the hypervisor's page read-only. The patch that adds `vm_generation_counter` to `vmclock-abi.h` says that it changes at every load of a snapshot. Firecracker's documentation says that it has the new value when the CPUs resume. | Chosen. A check is one load from memory, with no window. |
| VMClock's `disruption_marker` | The same patch series: it also changes at a live migration. | Would force a rejoin where nothing was forgotten. |

## A new witness boot is not enough

A running replica hands its mark to a restarted witness; that is what makes a rolling upgrade free of rejoins. It also keeps its Raft
state in memory. So both processes must end, and the fence must be synchronous:

| Where | Why |
|---|---|
| After each reading of the replica's clocks | Every check and read takes one after it has arrived. |
| Before each message to a peer | Votes and acknowledgements need no clock. |
| Before each reply of the witness | A replica that starts after the resume would read the old mark. |
| Before the replica marks a new page | A witness that starts after the resume would keep the old mark. |

An output that passed its check before the snapshot may be sent again by the restored process. It was computed from earlier inputs
only, so it is a delayed or duplicated message, which the protocol tolerates.

The processes exit instead of resetting themselves. A restart of both is the reboot that the fault tests already cover, and it also
discards random state that two copies of the image would share.

At first the device had to be named in the configuration, because the systemd units hid `/dev`. That left the default unsafe. The units
now use `DevicePolicy=closed` with one `DeviceAllow`, and both processes try `/dev/vmclock0`. A bind mount under `PrivateDevices=` was
rejected because systemd once made the private `/dev` read-only too early for it (systemd/systemd 30372).

## Without the device: the first design, by the clocks

The second release used this design. [The link counter](#without-the-device-the-link-counter) replaced it.

Site a misses a revoke. c1 resumes from an earlier image, and can reach only site a. The three elect a leader without the revoke. The
only trace is that time has passed which c1 did not see. A pause of the whole machine leaves the same trace, so it must cost the same.
The work was to keep every other fault from costing it, because a node without its Raft ID needs three others to come back.

| Option | Verdict |
|---|---|
| Drop the mark when the replica was not scheduled for 5 s | Rejected by reasoning: `SIGSTOP` of one replica while a site is down would be an outage until the site returns. |
| Drop it when the local witness jumps | Rejected by reasoning: the witness is behind until NTP steps it, long after the first vote. A step of all witnesses would retire all five. |
| Drop it when any peer is ahead | Built as a mutant. Two nodes with both timebases fast then cost healthy nodes their Raft IDs. |
| Peers remember the highest message of each node | Rejected by reasoning: site a was down and saw none of the forgotten ones. |
| **Ignore a peer that is 5 s away; drop the mark on three sources** | Chosen. Ignoring is always safe and can be undone. A rejoin needs three voters anyway, so waiting for them loses nothing. |

The bounds in a message continue the last decision interval on the timebases, so a witness's step does not move them. Each further
rule has a simulator scenario, and a mutant that the scenario catches:

| Rule | Without it |
|---|---|
| The node that is ahead ignores the one that is behind, too | A resumed leader needs no reply to append. A follower accepted three entries from it under its old term. |
| The bounds are kept in the witness page | After NTP has corrected the clock, a restart of the replica erases the gap. |
| A node whose witness is ahead waits until three other voters show no gap | Two voters that were frozen for as long as the image is old vouch for it. |
| Under `may-freeze`, time for which both processes were stalled does not count as observed | A hypervisor that advances the clocks hides the gap. The witness's heartbeat tells this from a pause of the replica. |
| A witness that is ahead suffices together with a stall, or with one voter whose timebases are ahead | Four or five images were each other's three vouching voters. Four images, three minutes old, allowed a revoked grant with correct witnesses and the fifth voter in reach. They now wait for an operator. |
| A cold start takes the witness's time after a gap, although the tracker rejects it | Three machines that were frozen for a minute waited for an operator: the tracker needs a lease reply to admit the step, and they had no Raft ID. |

Two runs of 100,000 seeds found more cases. Each now has a scenario.

| Rule | Without it |
|---|---|
| A peer is compared with the highest lower bound of any voter that lies within this node's bounds | Seed 16974. A lower bound follows the slower timebase. One host clock lost 2.5 s behind the partition, so an image of 6 s looked 3.5 s old, and that node answered a read without an acknowledged grant. In the scenario it also applied a different log. |
| A peer that is behind only by the upper bound is ignored until a third voter is heard | My first fix had only the rule above, and passed the seed. A scenario in which the image is heard first still gave 14 stale reads of 300. |
| A voter's bound counts up to 4 s past this node's bounds, and the witness counts as an upper bound | Seed 1080089, in the next 100,000. A freeze of 1.3 s stops both timebases, so the node's bounds were narrow and late. It accepted both the image and a correct voter, which ignored each other. The limit is below 5 s so that a fast voter cannot make correct ones look behind. |
| A heartbeat that commits past the end of the log retires the Raft ID | Seed 37326. A heartbeat was delayed by 1.1 s, so its sender looked 4.8 s ahead, and Raft panicked. An image under 5 s old did the same. |

Three machines that were stopped for longer than `max_unconfirmed_outage` still need `confirm-disks`. Counting their disks as proved would
end that wait, but three resumed images would then lose writes silently even when they had noticed the gap.

The threshold of 5 s is a judgement, not a measurement: it is above the freezes that should cost nothing, and below the time in which
a person takes and restores a snapshot. A node with the device does not judge itself, so its pauses stay free.

## Without the device: the link counter

The first design asked the resumed node's own clocks whether it had missed time. With a dead witness or a fast host clock there, an image of
any age formed a majority: on real processes 223 of 240 quorum checks allowed a revoked grant, and three nodes then panicked. A leader's image
under 5 s old forked the log without any partition. The last patch had a fault of its own: a voter whose timebases had gained 4.5 s kept another
one unready for good after a freeze of 1.5 s. Each sweep found one more threshold, so the design had stopped converging.

No rule can be complete ([proof](../../docs/guarantees.md#memory-images)). The aim became a guarantee that the other nodes enforce with their
own clocks. [The protocol](../../docs/contributing/protocol.md#memory-images) lists the rules. These variants are mutants in `test/mutants/images_test.go` or in `spec/continuity.pml`:

| Variant | Result |
|---|---|
| A counter that can advance without the peer, as a sync count does | An isolated image catches up by restarting, and revives the grant. |
| Ignore skipped values | A young image forms a majority with voters that had heard the machine since. |
| Accept other epochs | Rebooted voters answer an image from before their reboot. |
| Time the absence from a majority instead of from each peer | Voters that had lost only their links to the machine accept an image older than the timeout. |
| Time it on the slower timebase | The same, with one frozen host clock. |
| Trust a peer on reconnection | Two images and two uninformed voters serve without the revoke. |
| Let one round trip renew the timeout | Spin finds an image that sees no skipped value. |
| Let every message increment the counter, or send it before saving it | Spin finds a plain restart that looks like an image. Saving before every message would put the page on the write path. |

### Images that are younger than the timeout

The counter alone would have needed a timeout of 5 s to pass the existing scenarios, whose images are 6 s old. Every restart of over 5 s would then
cost a rejoin. So one comparison remains: the peer's run time against the silence that this node measured. It uses differences only, so no error
outlives the next confirmed round, and that ended the unready node. Its details each come from a scenario:

| Detail | Reason |
|---|---|
| Run time across a pause counts only as far as a witness ran | The first design subtracted the witness's recorded stalls, and a dead witness records none. This now applies under `continuous` too, which is a true declaration for a hypervisor that advances the clocks. |
| A message that is behind is dropped, but the peer loses its trust only after two more round trips | A replica that was paused reads old messages first. With a site down, that must not need an operator. |
| The silence follows the faster timebase, unless that shows a pause before every tick | Two slow host clocks hid an image from the slower one. With a fast host clock, the faster one would take every peer for an image. |
| A voter's run time adds up to 4 s to the silence, and the image's earlier replies are then discarded | This closes the known defect of the second release: a voter that was frozen for 2 s, with an uncorrected witness, heard an image of 6 s first. |
| That lead is taken against the raw timebases | My first version took it against the measured silence. Two nodes at 100 times the real rate then added each other's lead, and both rejoined. |

Two rules of the first design stayed, because their scenarios need them. A node whose witness is ahead waits for three voters, since voters that were frozen
for as long as the image is old measure nothing. A node that three voters show to have missed time rejoins. Both now wait for three voters before they retire
a Raft ID. Before, one voter and the witness sufficed, so a stop of 6 s while a site was down ended the service until that site returned. One `confirm-disks` now ends it.

### Two entries with one index and term

A leader's image appends before it hears anything. The counter stops that at followers that heard the original, but not at one that was cut off, nor
within two round trips of the image. Raft then takes two different entries for the same, and applies both histories. The hash in progress messages would stop the whole
cluster for a fault that has lost nothing yet. So an append carries the hash at its preceding index, and a follower compares any entries that it already has.
Sending the hash of the new entries would have been simpler, but the leader sends them before its disk has hashed them.

### Wrong guesses

- With the counter, the mutants of the comparison survived their old scenarios. A message from site b was still in flight at the resume, and exposed the image.
  The new scenarios drain the network first, and so does the one with a frozen voter.
- A confirmation was at first accepted only by a fenced node. Often only one side of a link is fenced, and the operator may reach only the other. Any voter that
  knows of a fenced one now accepts it. It names each voter's latest lease round, so it covers no link that connects later.
- A fenced follower at first waited for three other voters with a quorum. If only the leader had kept its links, there would be a leader, no such majority and no cold start.
  It now also gives up its Raft ID when all five answer.

### Sweeps

The random image fault now takes one or two images with faulty clocks, and a new fault freezes a machine for 6 s. The first sweep had 40,000 seeds, a quarter each
with agents and with groups. None gave a wrong answer, and three ended with five nodes refusing the time. In each, three machines had been frozen in turn while no
majority served, and the other two had lost their baselines. That state looks like a step of all witnesses, and needs `accept-time`. The freeze now counts its machine
as faulty until it serves again, as a restored disk does. The [independent check](../bugs/independent-check.md#the-third-check-changes-since-eba8a79) later removed that limit, and tightened several of these rules.

After that change, 16,000 plain seeds, 8,000 with agents and 7,500 with groups passed. `TestImageSeeds` passed 5,000 seeds before it and 4,000 more after it.

### The price

In the simulator, a node is ready 3.1 to 3.4 s after an absence longer than the timeout, of which 2 s are the wait for an election. After a silence of all five it takes
4.6 to 4.7 s, and after `confirm-disks` 1.0 to 1.3 s (`TestServiceReturnsAfterALongSilence -v`). Each pair of nodes exchanges 20 more small messages a second in each direction.

### Upgrades

A missing record counts as an interruption, so the fourth node of a rolling upgrade would trust no majority. A page with a disk mark and no links can only come from an earlier
release, and its successor inherits that release's trust until the counters run. A peer without a counter is subject to the timeout only. One that loses its counter again
is ignored until the next confirmed round, so an image from before the upgrade is covered without a new cluster format. The page only grew at its end, so an old witness serves a new replica.

## Limits

The simulator cannot copy a replica's memory. It suspends the replica, runs a second one on a copy of the disk and the page, and later
discards that one. For a leader it takes the image from a second run of the same seed. The process tests restore a disk together with the witness's page, or stop a node and forget nothing.

The tests of the device change a counter in a file with its layout. No real snapshot was resumed. Such a node counts as rebooted and not as
known to be old, because a snapshot may also be the machine's latest state. Three such nodes are therefore treated as three restored machines.
Until their witnesses are corrected, three images that hear no other voter cannot be told from a majority in a partition, and five never from a step of all witnesses.

The page holds the links of the four other voters and of a few check replicas. Further check replicas treat a restart of that voter as an interruption.
