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

The device is named in the configuration and not detected. The systemd units hide `/dev`, so detection would silently find nothing.

## Limits

The tests change a counter in a file with the device's layout. No real snapshot was resumed. The node counts as rebooted and not as
known to be old, because a snapshot may also be the machine's latest state. Three such nodes are therefore as undetected as three restored disks.
