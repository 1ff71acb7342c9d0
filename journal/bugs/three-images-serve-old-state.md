# Three or more memory images serve their old state (open)

**Found by** a model that tested memory images.

**How it shows.** Three voters resume from images that were taken together, with their old clocks. They allow grants that were revoked since, until their witnesses are corrected or they hear another voter.

**Why no fix exists.** They have the same memory, disks, clocks and messages as three voters whose two peers failed at the instant of the images, and those must serve.
A larger quorum does not help against five images, which equal the run in which nothing happened. Only state outside the machines can tell the runs apart: a VMClock device, or a
client that remembers a later index. A client that has seen nothing later would still get the wrong answer.

[Sync leases](../decisions/sync-leases.md) change nothing here, because the images hold each other's leases. The [partial fix](accepted-time-resumes-images.md) is that `accept-time` no longer makes the old state permanent:
after a step ahead it needs `confirm-disks` first.

**Test.** `TestKnownIssueThreeImagesServeTheirOldState` is expected to fail.
