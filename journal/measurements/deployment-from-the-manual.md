# A deployment from the manual alone

A model that had read only the README, `docs/` and the commands' help chose a configuration for cloud VMs in three regions, and deployed it.
No person took part. This was one run of commit f00ca69, with six nodes on loopback addresses of a heavily loaded machine, so it measures no latency.
Background processes replaced the systemd units, and `witness_source: simulated` replaced chrony.

## The choice

Six voters, two in different zones of each region, with `--host-clock may-freeze --confirmer-count 1` and no other declaration.
The first table of `docs/deployment.md` was enough to choose it. The manual gave these expectations:

- It serves through the failure of any two nodes or one region, and of a third node a few seconds later.
- After four reboots at once, it refuses until an operator confirms the disks.
- A check can miss a revoke if both VMs of a region freeze together. Two memory images or three equally wrong clocks can also cause a wrong answer.
- A check costs a round trip between zones, or between regions while the region's other VM is down. A write waits for the farthest region.

## The outcome

| Step | Result |
|---|---|
| Start without chrony | No node was ready. `doctor` reported `witness_silent` and named `chronyc tracking`. |
| Start with simulated witnesses | Six nodes used confirmations and tolerated two failures. A granted check allowed. |
| Stop one node | One more failure was tolerated, and the site's other node used quorum rounds. |
| Stop its whole site, and revoke | The revoke returned, and a check answered `REVOKED`. `doctor` reported `membership_reduced` and one more tolerated failure. |
| Stop a third node | A check and a grant succeeded. |
| Start all three | Six nodes served without an operator, and the returned site answered `REVOKED`. |
| Restart both processes of four nodes at once | `doctor` reported `disks_unverified`. After `confirm-disks`, six nodes served, and the revoke held. |

The nodes were stopped with SIGTERM. Freezes, restored disks and wrong clocks were not tried.

## What the manual lacked

`docs/deployment.md` now states each of these:

- What a check costs in the recommended configuration. That had to be collected from three pages.
- That a region's two VMs belong in different zones, and that two confirmers need nine VMs.
- Who must reach each port, and on which interfaces a node listens.
- `--witness-source simulated`, which only `init --help` named.
- That chrony comes before the first start, where the node's directory goes, and what `doctor` prints on success.

The product had two surprises. `certificate issue` ignores `GRANTD_DIRECTORY`, which `docs/cli.md` now says.
`status` showed two running confirmers as `unreachable` in one sample, and the `doctor` that followed showed them in use again.
The probable cause is the machine's load, which was not verified.
