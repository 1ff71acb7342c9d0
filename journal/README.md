# Design journal

Each entry is the history of one decision: the problem, the options with their measurements, the wrong guesses and the choice.
The [glossary](../docs/glossary.md) defines the terms. An entry's figures, names and limits are from the time of writing. The current figures are in [docs/performance.md](../docs/performance.md).

[targets.md](targets.md) has the state of the current targets. `decisions/` and `measurements/` are indexed below. `bugs/` has [its own index](bugs/README.md). Older entries call versions 0.1.0, 0.2.0 and 0.3.0 the first, second and third release.

| Area | Entry | Question |
|---|---|---|
| Consistency | [read-path](decisions/read-path.md) | How can a check be local and still linearizable? |
|  | [racing-checks](decisions/racing-checks.md) | How short can the wait of a check that races a write be? |
|  | [lease-stall](decisions/lease-stall.md) | How long must writes and racing checks wait for a failed holder? |
|  | [lease-backoff](decisions/lease-backoff.md) | When does a node that has stalled writes get leases again? |
|  | [revoke-latency](decisions/revoke-latency.md) | Which part of a revoke's latency can be avoided? |
|  | [pair-commit](decisions/pair-commit.md) | Can six voters write as fast as five? |
|  | [round-trip-timings](decisions/round-trip-timings.md) | How do the timings follow the distances, and the thresholds the number of voters? |
|  | [early-commit](decisions/early-commit.md) | Can a follower commit without a round trip to the leader? |
|  | [lease-exchange](decisions/lease-exchange.md) | What may the lease protocol depend on? |
|  | [quorum-rounds](decisions/quorum-rounds.md) | How can two cores afford a quorum round for every check? |
|  | [confirmation](decisions/confirmation.md) | How can a machine that may freeze answer within its site? |
|  | [confirmation-cost](decisions/confirmation-cost.md) | What does a confirmation cost, and what lowers that? |
|  | [protocol-cpu](measurements/protocol-cpu.md) | What do the log and the leases cost a replica that answers no check? |
|  | [halving-cpu](measurements/halving-cpu.md) | Where does the CPU time of a check go, and why did ten attempts not halve it? |
|  | [write-path](decisions/write-path.md) | What does a write cost, and what limits the rate of writes? |
|  | [bulk-pacing](decisions/bulk-pacing.md) | How fast may writes enter the log before a lease is lost or a revoke is late? |
|  | [lagging-replica](decisions/lagging-replica.md) | When should a slow replica refuse checks? |
|  | [partial-partitions](decisions/partial-partitions.md) | Which voter must lead when only some links are broken? |
|  | [failover](decisions/failover.md) | What made a short stall at peak load last, and elections slow? |
|  | [operation-ids](decisions/operation-ids.md) | How can outcomes be forgotten without running a write twice? |
|  | [replaceable-operation-ids](decisions/replaceable-operation-ids.md) | How is the retry of a lost revoke kept from running again? |
| Time and recovery | [time-model](decisions/time-model.md) | How is the time bounded when two of five witnesses are wrong? |
|  | [clock-steps](decisions/clock-steps.md) | Which steps of all clocks are followed, and how is a wrong one refused and undone? |
|  | [unslewed-counter](decisions/unslewed-counter.md) | How do leases stay independent of chrony's corrections? |
|  | [credentials-without-a-clock](decisions/credentials-without-a-clock.md) | When does a credential expire during a clock outage? |
|  | [recovery](decisions/recovery.md) | How does a replica know that its disk was restored? |
|  | [restored-disks](decisions/restored-disks.md) | What stops a restored majority, or an abandoned history, from serving? |
|  | [memory-images](decisions/memory-images.md) | How does a node notice that it was resumed from a snapshot? |
|  | [sync-leases](decisions/sync-leases.md) | What keeps an undetected memory image from undoing a write? |
|  | [vmclock-marker](decisions/vmclock-marker.md) | Can QEMU's VMClock device reveal a memory image? |
|  | [two-versions-of-an-entry](decisions/two-versions-of-an-entry.md) | When can a cold start choose between two versions of an entry? |
|  | [history-comparison](decisions/history-comparison.md) | Which history wins a cold start after data losses without a clock? |
|  | [cold-start-with-a-hung-disk](decisions/cold-start-with-a-hung-disk.md) | How does a cold start finish while one disk hangs? |
|  | [disaster-recovery](decisions/disaster-recovery.md) | How is a backup restored, or the floor lowered, without reviving access? |
|  | [log-archive](decisions/log-archive.md) | How does a restore reach the lost cluster's exact state? |
|  | [object-storage](decisions/object-storage.md) | How do backups, the log and the audit archive reach S3-compatible storage? |
|  | [site-replacement](decisions/site-replacement.md) | How do new machines join without a quorum, with the right settings and list of nodes? |
|  | [six-voters](decisions/six-voters.md) | How do six voters survive a site and a further voter, and how do five become six? |
|  | [trust-record](decisions/trust-record.md) | How does every node learn the newest nodes, keys and authorities? |
| Checks | [check-index](decisions/check-index.md) | How does one writer share millions of grants with lock-free readers? |
|  | [bounded-checks](decisions/bounded-checks.md) | What keeps one caller's grants from making a check slow? |
|  | [group-checks](decisions/group-checks.md) | How does a check find a path through nested groups, and what does it cost? |
|  | [smaller-side](decisions/smaller-side.md) | What bounds a check or an index write among many groups, shapes or ended records? |
|  | [group-check-cost](measurements/group-check-cost.md) | Why does an ordinary check through groups cost more, and what made it cheaper? |
|  | [shared-index](decisions/shared-index.md) | How does another process read the index, without a copy or a lock? |
|  | [check-latency](measurements/check-latency.md) | Where does the latency of a check go? |
|  | [cpu-per-check](measurements/cpu-per-check.md) | Where does a replica's CPU go, and what stalls unary calls and a write storm? |
|  | [event-loops](decisions/event-loops.md) | What drives a connection, and what is the least that a check can cost? |
|  | [check-process](decisions/check-process.md) | Do checks need a process of their own? |
|  | [check-plane-review](bugs/check-plane-review.md) | What did an independent review of the event loops, the check process and the group search find? |
|  | [isolation-review](bugs/isolation-review.md) | Which floods of cheap requests let one caller stop the others? |
| Clients and transports | [sdk-failover](decisions/sdk-failover.md) | How does the SDK batch checks and leave a silent replica? |
|  | [other-languages](decisions/other-languages.md) | What must an SDK do that the agent cannot, and what does it cost? |
|  | [other-systems](decisions/other-systems.md) | Which code runs on macOS and Windows, and what does the test server replace? |
|  | [sdk-overload](decisions/sdk-overload.md) | How does the SDK avoid prolonging an overload? |
|  | [failover-at-peak](decisions/failover-at-peak.md) | How do 50,000 small clients fail over without adding load? |
|  | [unary-grpc](decisions/unary-grpc.md) | How do unary gRPC checks avoid grpc-go, and what does a check cost an agent? |
|  | [sdk-cpu](measurements/sdk-cpu.md) | What does a check cost the SDK, and what is the least that it could? |
|  | [direct-stream](decisions/direct-stream.md) | Why do the SDK's checks bypass HTTP/2? |
|  | [server-transport](decisions/server-transport.md) | What do gRPC and JSON cost, and how is overload shed? |
|  | [subleases](decisions/subleases.md) | How can a copy on the caller's machine be linearizable without delaying a write when it dies? |
|  | [sublease-durations](decisions/sublease-durations.md) | How long should a sublease last? |
|  | [forwarding-agent](decisions/forwarding-agent.md) | What does a check cost through an agent, against the SDK? |
|  | [sessions](decisions/sessions.md) | How does open access end with its grant, without polling? |
|  | [sessions-in-the-replica](decisions/sessions-in-the-replica.md) | Why does the replica evaluate sessions, instead of the client? |
|  | [exec-tracing](decisions/exec-tracing.md) | What ends the command of `exec` if grantd is killed? |
|  | [ssh-recipe](decisions/ssh-recipe.md) | How does `sshd` keep its own rules under a session, and how does PAM learn the database? |
|  | [adapters](decisions/adapters.md) | How do other systems' requests map safely onto checks? |
| Overload | [saturation](measurements/saturation.md) | What limits the checks per second of one replica? |
|  | [overload](decisions/overload.md) | What happens at three times the capacity? |
|  | [agent-restart](decisions/agent-restart.md) | How does an agent restart without failing its callers, and how is a fleet monitored? |
|  | [overload-order](decisions/overload-order.md) | In which order is a backlog served, and why were unary checks late under `may-freeze`? |
|  | [storm-outage](decisions/storm-outage.md) | Does a storm during the loss of a site still collapse the cluster, and what limits an overload? |
|  | [bounded-work](decisions/bounded-work.md) | What keeps one caller's writes, queries and snapshots from delaying the others? |
|  | [admission](decisions/admission.md) | How is one caller kept from hurting the others? |
|  | [anonymous-callers](decisions/anonymous-callers.md) | What can a caller without a credential hold, and when is a connection closed? |
|  | [churn](decisions/churn.md) | What levels off under hours of short delegations, and which quota suits a CI controller? |
|  | [state-bounds](decisions/state-bounds.md) | What keeps one caller from filling every replica, and how does a revoked tree leave the state? |
| Storage | [state-layout](decisions/state-layout.md) | How are grants laid out so that apply is fast? |
|  | [storage](decisions/storage.md) | How are the log, the state and transfers stored and sent? |
|  | [write-cost](measurements/write-cost.md) | What does an applied write cost, and how is that kept away from checks? |
|  | [churn](measurements/churn.md) | Do memory, disk and apply latency stay flat for hours? |
|  | [background-work](decisions/background-work.md) | How are sealing, compactions and checkpoints kept cheap, and behind other work? |
|  | [restart](decisions/restart.md) | Where does the time of a restart or a restore go, and how is the index saved while it changes? |
|  | [large-recovery](decisions/large-recovery.md) | How does a rejoin outrun the writes, and what bounds a start with 10M grants? |
|  | [cluster-format](decisions/cluster-format.md) | How do the rules of apply change during a rolling upgrade? |
|  | [migration-by-cold-start](decisions/migration-by-cold-start.md) | How do old formats open without being served? |
|  | [fixtures-of-the-rules](decisions/fixtures-of-the-rules.md) | How does a test notice that a rule of a released format has changed? |
|  | [action-sets-of-old-delegations](decisions/action-sets-of-old-delegations.md) | How do old delegations get the action sets that they named? |
| Features | [group-writes](decisions/group-writes.md) | How are memberships, action sets and issuers stored and verified, so that nothing widens? |
|  | [renewal](decisions/renewal.md) | How is a grant extended in place, and what if the renewal races its expiry? |
|  | [lookups](decisions/lookups.md) | How does a paged lookup list each subject once, without state? |
|  | [elevation](decisions/elevation.md) | How does one write end all the grants of an entitlement? |
|  | [elevation-workflow](decisions/elevation-workflow.md) | How do bundles, stored groups, updates and extensions avoid changing the check? |
|  | [request-bounds-and-paths](decisions/request-bounds-and-paths.md) | What does a request ask for, and when does its access end? |
|  | [entitlement-authority](decisions/entitlement-authority.md) | How is an entitlement kept from outliving the authority of its author? |
|  | [approver-webhook](decisions/approver-webhook.md) | How do five nodes send one message? |
|  | [scim](decisions/scim.md) | What must be stored for an identity provider, and what may it do? |
|  | [people](decisions/people.md) | Which subjects are one person? |
|  | [unconfirmed-activations](decisions/unconfirmed-activations.md) | How is a new hire told from a returning user? |
|  | [audit](decisions/audit.md) | How is every write recorded and streamed without slowing checks? |
|  | [audit-archive](decisions/audit-archive.md) | How do 3 billion audit records stay searchable, and how is a flood kept from evicting them? |
|  | [audit-membership-history](decisions/audit-membership-history.md) | How does an audit search judge membership as of each event? |
|  | [sign-in](decisions/sign-in.md) | How are tokens verified without the wall clock? |
|  | [helm-chart](decisions/helm-chart.md) | How does a chart pin nodes to zones, restart them in turn, and found a cluster only once? |
|  | [console](decisions/console.md) | How does the console work without authority or state of its own? |
|  | [cluster-page-peer-statuses](decisions/cluster-page-peer-statuses.md) | How do the Cluster page and `doctor` reach the same diagnosis? |
|  | [import](decisions/import.md) | How does an interrupted import resume without duplicates? |
|  | [certificate-authority](decisions/certificate-authority.md) | How is the CA replaced without refusing a caller, and how does it stay retired? |
|  | [operator-input](decisions/operator-input.md) | How is input kept from being dropped or widened, and how does a removal report its effect? |
| Code | [package-layout](decisions/package-layout.md) | Where do the package boundaries run? |
|  | [node-split](decisions/node-split.md) | How is the protocol's node divided? |
|  | [write-declarations](decisions/write-declarations.md) | Where is a kind of write declared, so that no layer can forget it? |
|  | [grant-representation](decisions/grant-representation.md) | What keeps a boundary from dropping a field of a grant? |
|  | [past-lookups](decisions/past-lookups.md) | How does a lookup answer as of a past time? |
|  | [tenants](decisions/tenants.md) | How are checkers, auditors, names and token issuers kept apart? |
|  | [authorization-table](decisions/authorization-table.md) | Where is it declared what each role permits? |
|  | [deny-rules-and-conditions](decisions/deny-rules-and-conditions.md) | How do restrictions of grants stay linearizable? |
|  | [configuration-files](decisions/configuration-files.md) | How does a file own, change and prune access? |
|  | [atomic-writes](decisions/atomic-writes.md) | How is a batch atomic if the check index cannot roll back? |
| Verification | [models](decisions/models.md) | What did model checking find? |
|  | [simulator](decisions/simulator.md) | What does the simulator cover, and can it fail? |
|  | [test-scheduling](decisions/test-scheduling.md) | How many clusters can tests run at once, and what keeps `go test ./...` quick? |
|  | [history-checker](decisions/history-checker.md) | How is every answer of a long run judged? |
|  | [partitioned-verification](decisions/partitioned-verification.md) | How are 30M grants verified in bounded memory? |
|  | [independent-check](bugs/independent-check.md) | Do the promises hold on real processes? |
|  | [access-check](decisions/access-check.md) | Do sessions, SCIM and the console hold where they meet other features? |
|  | [storage-and-reuse-review](bugs/storage-and-reuse-review.md) | What did a review of reused subjects, operation IDs, sealing and early commits find? |
|  | [lease-and-epoch-review](bugs/lease-and-epoch-review.md) | What did a review of the lease exchange, link epochs and changed tests find? |
| Scale | [real-machines](measurements/real-machines.md) | What did separate machines, real clocks and power loss show? |
|  | [deployment-from-the-manual](measurements/deployment-from-the-manual.md) | Does the manual alone lead to the right configuration for cloud VMs? |
|  | [soak](measurements/soak.md) | Do answers, memory and disk hold through two hours of faults? |
|  | [hour-of-faults](measurements/hour-of-faults.md) | Why does each burst of checks fail in an hour of faults and expiry storms, and why are restarts slow? |
|  | [where-the-time-goes](measurements/where-the-time-goes.md) | How far are the load and the checks from the limits of the hardware, and why? |
|  | [agent-scaling](measurements/agent-scaling.md) | What do 1,000 agents cost, and where do local answers stop scaling? |
|  | [check-replicas](decisions/check-replicas.md) | What do many check replicas cost the leader and the links between sites? |
|  | [scaling-limits](measurements/scaling-limits.md) | Where does the design stop scaling? |
| Measurement | [load-generator](decisions/load-generator.md) | How does the generator stay out of the latency that it measures? |
|  | [fleet](decisions/fleet.md) | What do 50,000 hosts cost between their checks? |
|  | [vm-workloads](decisions/vm-workloads.md) | What do the workloads `polaris-vm` and `global` send? |
|  | [delay-proxy](decisions/delay-proxy.md) | How are delay and partitions simulated without root? |
|  | [operation-latency](measurements/operation-latency.md) | Which of the other calls were slow, and why? |
|  | [features-by-interface](measurements/features-by-interface.md) | How long does each feature of version 0.5.0 take through each interface? |
|  | [etcd-comparison](measurements/etcd-comparison.md) | How is the comparison with etcd kept fair? |
|  | [peer-comparison](measurements/peer-comparison.md) | How do checks compare with SpiceDB and OpenFGA, and the agent with OPA? |
|  | [peer-comparison-on-vm-settings](measurements/peer-comparison-on-vm-settings.md) | How do six voters with a confirmer compare with SpiceDB and OpenFGA? |
|  | [seeds-of-0.5.0](measurements/seeds-of-0.5.0.md) | How many seeds ran on version 0.5.0, and what did they find? |
|  | [promises-of-0.5.0](measurements/promises-of-0.5.0.md) | Did recorded histories on real processes keep the promises? |
|  | [promises-of-0.6.0](measurements/promises-of-0.6.0.md) | Do they still, with tenants, linked people, disk faults and a data loss? |
|  | [first-release-performance](measurements/first-release-performance.md) | What did version 0.1.0 measure on one machine? |
|  | [first-release-scaling](measurements/first-release-scaling.md) | What did it measure on separate machines? |
|  | [second-release-machines](measurements/second-release-machines.md) | What did version 0.2.0 and its agents measure there? |
|  | [runs-up-to-0.4.0](measurements/runs-up-to-0.4.0.md) | What did versions 0.1.0 to 0.4.0 measure, and which targets did they miss? |
|  | [sizing-up-to-0.4.0](measurements/sizing-up-to-0.4.0.md) | How much memory and disk did those versions use? |
|  | [cost-of-fixes](measurements/cost-of-fixes.md) | What did the bug fixes of version 0.4.0 cost together? |
|  | [cost-of-the-fixes-in-0.6.0](measurements/cost-of-the-fixes-in-0.6.0.md) | What did the bug fixes of version 0.6.0 cost under `polaris-vm`, and where does the time go? |
|  | [polaris-after-six-voters](measurements/polaris-after-six-voters.md) | Did six voters and confirmations slow `polaris`? |
|  | [polaris-0.3.0-and-0.4.0](measurements/polaris-0.3.0-and-0.4.0.md) | Is version 0.4.0 slower than 0.3.0? |
|  | [runs-of-0.5.0](measurements/runs-of-0.5.0.md) | What did each published run of version 0.5.0 measure? |
|  | [clock-settings](measurements/clock-settings.md) | What does `may-freeze` cost against `continuous` at full size? |
|  | [global-on-separate-machines](measurements/global-on-separate-machines.md) | Do the parts of `global` hold together on separate machines? |
|  | [vm-workloads-on-a-quiet-machine](measurements/vm-workloads-on-a-quiet-machine.md) | What do the VM workloads measure at full size, between zones and through freezes? |
|  | [vm-workloads](measurements/vm-workloads.md) | What do `polaris-vm` and `global` measure at a small scale? |
|  | [confirmation-and-writes-short-runs](measurements/confirmation-and-writes-short-runs.md) | How far are `polaris-vm` and the write rate from their targets in short runs? |
|  | [polaris-before-six-voters](measurements/polaris-before-six-voters.md) | Did the first changes after 0.4.0 slow `polaris`? |
|  | [public-models](measurements/public-models.md) | How many of the peers' public models can be expressed? |
|  | [review-of-changed-tests-in-0.6.0](measurements/review-of-changed-tests-in-0.6.0.md) | Are the tests that version 0.6.0 changed as strict as before? |
