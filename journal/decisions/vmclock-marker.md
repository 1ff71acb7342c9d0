# The disruption marker of QEMU's VMClock device

QEMU's device (`hw/acpi/vmclock.c` at 12d1a76) has no generation counter, so grantd refused it. Its `post_load` hook increments the disruption marker, after a snapshot and after a migration alike.

| Option | Verdict |
|---|---|
| Trust the marker by default | No. Another hypervisor may leave it unchanged for a clone, and a node with a device gives up its sync leases. |
| Exit on the marker by default, and keep the sync leases | No. Every live migration would become a reboot, and three at once need an operator. |
| **Trust it under `vmclock_marker_signals_snapshots`** | Chosen. The warning about an unusable device names the setting. A device with a counter still uses that. |

The tests use a file with the device's layout. No QEMU was run.
