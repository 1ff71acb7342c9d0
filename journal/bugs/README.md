# Bugs

Each entry has a bug's symptom, cause, fix and test, as of the time of writing. An entry that names no cost has none that is known.
[Known issues](../../docs/known-issues.md) lists what is still open. The entries are in the order of their file names.

- [After two data losses, an abandoned history could win a cold start](abandoned-history-with-constant-dates.md)
- [The runbook's loop around accept-data-loss never ended](accept-data-loss-cannot-be-repeated.md)
- [`--accept-reused-names` covered a subject that no run had reported](accepted-reuse-covers-unreported-subject.md)
- [`accept-time` did not end the cover of a step back](accepted-step-back-returns.md)
- [`accept-time` with the right time admitted wrong witnesses](accepted-time-admits-wrong-witnesses.md)
- [An accepted time stayed in force](accepted-time-never-expired.md)
- [`accept-time` resumed the old state of memory images](accepted-time-resumes-images.md)
- [Requested access was revoked although a shorter membership remained](access-is-revoked-instead-of-shortened.md)
- [Running access outlived its entitlement's author, and a delegation its delegate's removal](access-outlives-suspended-author.md)
- [A tenant's batch of action set writes exhausted the memory of every replica](action-set-writes-exhaust-memory.md)
- [Long names in adapters' requests exhausted a replica's memory](adapter-mapping-exhausts-memory.md)
- [After an admin's suspension of a leaver, a new hire under its linked sign-in needed no confirmation](admin-suspension-hides-offboarded-link.md)
- [An admin's suspension of a SCIM user missed the spelling of its tokens](admin-suspension-misses-token-spelling.md)
- [`apply` reported no change for an entitlement whose author had left](adopted-entitlement-depends-on-author.md)
- [An abstract socket ended the agent with a `chmod` error](agent-abstract-socket.md)
- [Small AuthZEN batches took an agent beyond 1 GiB](agent-copies-inherited-text.md)
- [`doctor --agent` found no problem while the nodes refused the agent's scope](agent-doctor-misses-refused-scope.md)
- [An agent hid the refusal of a session stream](agent-hides-refused-session-stream.md)
- [An agent ignored `allow_pending`](agent-ignores-allow-pending.md)
- [An agent lost a cluster whose nodes all moved within a minute](agent-loses-moved-nodes.md)
- [An agent reused an ended sublease](agent-reused-sublease.md)
- [An agent could repeat its snapshot for as long as writes were fast](agent-snapshot-outlasts-feed.md)
- [On an agent's stream, a quorum check delayed the others](agent-stream-quorum-delay.md)
- [Each update of the agents' DaemonSet failed their callers](agent-update-on-kubernetes-fails-callers.md)
- [An agent without a role took the sockets from a healthy one](agent-without-role-takes-over.md)
- [`--all-grants` omitted grants after their set gained an action](all-grants-omits-grants-after-new-action.md)
- [`list-subjects --all-grants` omitted or repeated a subject after a renewal](all-grants-repeats-subject-after-renewal.md)
- [An ambiguous reuse removed the role of another spelling](ambiguous-reuse-ignores-spellings.md)
- [Twelve anonymous probes of 5 bytes blocked all large requests](anonymous-probes-reserve-memory.md)
- [A tenant's group from a file became shared](applied-tenant-group-becomes-shared.md)
- [What `apply` added reached access that the same run removed](apply-addition-reaches-removed-access.md)
- [After a restore, `apply` returned revoked access and withheld valid access](apply-after-a-replay.md)
- [An unchanged `apply` made a new hire the delegate that a leaver was](apply-appoints-next-user-as-delegate.md)
- [Declaring a group of SCIM disconnected it](apply-disconnects-group-from-scim.md)
- [`apply` stored the opposite of a condition that starts with `! `](apply-drops-negation-of-condition.md)
- [`--take-ownership` and `--accept-reused-names` undid a revoke by hand](apply-flags-undo-a-revoke.md)
- [After the floor was lowered, `apply` restored a revoked grant](apply-forgets-revoke-under-wrong-time.md)
- [`apply -` ignored a signal while it read its input](apply-ignores-signal-on-standard-input.md)
- [`apply` judged the author of an entitlement by the roles before the run](apply-judges-author-before-the-run.md)
- [`apply` refused valid JSON](apply-refuses-valid-json.md)
- [`apply` restored a revoked grant that two items declared with different reasons](apply-restores-grant-declared-twice.md)
- [`apply` restored a grant to everyone that an admin had revoked](apply-restores-grant-to-everyone.md)
- [A scheduled `apply` returned a removed role and a revoked entitlement](apply-returns-removed-role.md)
- [A syntax error named a distant line, or none](apply-syntax-error-names-wrong-line.md)
- [Partly open: `apply` confused the removals of `replay-audit` with those by hand](apply-takes-replay-for-revocation-by-hand.md)
- [A scheduled `apply` undid a revoke by hand](apply-undoes-revoke-by-hand.md)
- [The audit archive dropped records at its disk budget](archive-drops-records-at-budget.md)
- [`audit export --archive` damaged an earlier export](archive-export-damages-earlier-export.md)
- [Replacing the disks in turn lost the audit archive](archive-lost-in-replacement.md)
- [One audit segment in an archive tier blocked the restore](archived-audit-segment-blocks-restore.md)
- [`public_paths` of the ASGI middleware did not match under a root path](asgi-public-path-under-root-path.md)
- [The ASGI middleware answered 403 to a WebSocket during an outage](asgi-websocket-status.md)
- [An asynchronous servlet's redirect reached the client after the revoke](async-servlet-header-outlives-revoke.md)
- [Atomic batches escaped the limit on unmatched writes and the audit quota](atomic-batch-escapes-refusal-limit.md)
- [An atomic batch put a member into more groups than the limit](atomic-batch-exceeds-group-limit.md)
- [Atomic batches created grants below the disk and memory reserve](atomic-batch-ignores-reserve.md)
- [An atomic batch of revokes was refused during a clock outage](atomic-removal-needs-clock.md)
- [The audit log listed the end of a live membership](audit-ends-a-live-membership.md)
- [One audit record exceeded gRPC's default message size](audit-record-exceeds-message-limit.md)
- [`audit status` omitted the archive's error](audit-status-omits-error.md)
- [`audit verify` accepted a cut or recomputed export by default](audit-verify-accepts-cut-export.md)
- [`audit verify` accepted a copy that hid records from searches](audit-verify-accepts-hidden-records.md)
- [AuthZEN discovery at an agent or a test server returned unusable URLs](authzen-discovery-without-tls.md)
- [One item of the wrong JSON type failed a whole AuthZEN batch](authzen-item-fails-batch.md)
- [Open: backups are not signed](backups-are-unsigned.md)
- [Behind a load balancer, a revoke waited its whole timeout for a paused replica](balanced-call-waits-for-paused-replica.md)
- [Behind a load balancer, a client stayed at a failed replica](balanced-client-stays-at-failed-replica.md)
- [Restarts during a clock outage lost the baseline](baseline-lost-in-clock-outage.md)
- [After a stall, `BatchCheck` denied a grant a second before its expiry](batch-check-denies-after-stall.md)
- [`BatchCheck` repeated until its timeout in an expiry storm](batch-check-repeats-in-expiry-storm.md)
- [`batch` ignored a signal while it read its input](batch-ignores-signal.md)
- [A batch's grant survived the revocation after it](batch-reorders-writes.md)
- [The SDK resent an addition after its refused removal](batch-resends-past-refused-removal.md)
- [A batch revived the request of a requester who had left and returned](batch-revives-revoked-request.md)
- [A batch revived the approval of an approver who had left and returned](batch-revives-void-approval.md)
- [A batch of removals that matched nothing took a quorum round for each line](batch-searches-subjects-in-turn.md)
- [`batch --json` withheld the IDs that a retry needs](batch-withholds-operation-ids.md)
- [BBR stalled the connections between distant replicas](bbr-stalls-peer-connections.md)
- [The benchmark's writes arrived at times that the seed did not determine](benchmark-arrivals-depend-on-timing.md)
- [A blocked HTTP/1.0 download that was cut off looked complete](blocked-download-looks-complete.md)
- [A blocked send of a gRPC stream succeeded long after a revoke](blocked-send-outlives-revoke.md)
- [A handler that blocked the event loop sent its response long after the revoke](blocking-handler-outlives-revoke.md)
- [One broken link of the first voter prevented every cold start](broken-link-prevents-cold-start.md)
- [The audit log omitted the end of a delegation from a bundle's further grants](bundle-delegation-has-no-end.md)
- [A request for one part of a bundle got another part's actions](bundle-part-gets-other-actions.md)
- [The shipped Caddyfile refused every request with a scoped checker or a grant to everyone](caddy-health-check-needs-a-denial.md)
- [An opaque request target skipped the check behind Caddy](caddy-opaque-target.md)
- [A time daemon slewed the clock that the SDK sends to replicas](caller-clock-is-slewed.md)
- [A caller that froze with the replica got stale checks](caller-freezes-with-replica.md)
- [After a partial partition, the voters that could win an election campaigned last](campaign-waits-for-failed-predecessors.md)
- [A canceled watch crashed its replica, and then the others](canceled-watch-crashes-replica.md)
- [Cases that a client or a node cannot recognize](cases-with-equal-inputs.md)
- [A catch-up over a slow link collapsed into retransmissions](catch-up-on-slow-link.md)
- [A returning voter fetched its image from a voter whose disk hung](catch-up-waits-for-hung-source.md)
- [An entry that passed to another person left its linked certificate working](changed-external-id-orphans-links.md)
- [A change of the Kubernetes issuer locked out every pod](changed-kubernetes-issuer-locks-out-pods.md)
- [A changed `ttl` made `apply` restore a revoked item that has `not_before`](changed-ttl-restores-revoked-item.md)
- [On a slow link, revocations of other subjects ended a valid session or prolonged an expired one](changes-discard-each-explain.md)
- [The Helm chart gave every machine the private keys of all nodes](chart-gives-every-machine-all-keys.md)
- [`grantd check` exited seconds after its decision](check-exits-long-after-its-decision.md)
- [An independent review of the check plane and the group search](check-plane-review.md)
- [Check replicas returned to a relay that kept stalling](check-replicas-return-to-slow-relay.md)
- [The history checker accepted an action that returned to a delegation](checker-accepts-returned-action.md)
- [The history checker expected a grant to everyone to allow a suspended subject](checker-gives-everyone-to-suspended.md)
- [The history checker expected a revoked grant to be kept until an hour after its expiry](checker-keeps-revoked-grants.md)
- [Damage to the check index survived a restart](checkpoint-keeps-damage.md)
- [An index checkpoint repeated a panic at every start](checkpoint-repeats-panic.md)
- [A claim in another letter case replaced `exp`](claim-in-other-case-replaces-expiry.md)
- [A running client could not write after the floor was lowered](client-cannot-write-after-lowered-floor.md)
- [The SDK's clock stopped while its machine was suspended](client-clock-stops-in-suspension.md)
- [The SDK accepted a replaced machine's key for minutes](client-learns-retirement-late.md)
- [In a clock outage, a leader with a broken link never handed over](clock-outage-keeps-unlinked-leader.md)
- [Checks stop after a freeze of all machines, or without time servers](clock-refusal-names-no-action.md)
- [A cold start trusted a reduction that an earlier cold start had ended](cold-start-counts-ended-reduction.md)
- [A cold start at distant sites did not wait for a link, and two faults then prevented an election](cold-start-omits-distant-link.md)
- [A command for a colleague reinstated a leaver's certificate](colleague-reinstates-leavers-certificate.md)
- [A command without the deployment directory accepted a replaced machine's key](command-forgets-retirements.md)
- [Commands gave up within seconds while the first name server was silent](commands-give-up-on-slow-dns.md)
- [Commands reported files as written before their renames were durable](commands-report-unsynced-renames.md)
- [Two concurrent applies allowed what neither file allows](concurrent-applies-combine-two-files.md)
- [A caller without a role stopped a replica with one expression](condition-compilation-is-unbounded.md)
- [An accepted condition took seconds on a long string](condition-cost-ignores-long-strings.md)
- [An expression passed the cost limit, and its checks never ended](condition-evaluation-is-unbounded.md)
- [A condition that named a time zone never held in the container image](condition-lacks-time-zones.md)
- [The manual's network condition refused the IPv4 clients of a dual-stack server](condition-refuses-mapped-address.md)
- [The tests of `now` refused a valid time, and accepted an invalid literal](condition-refuses-valid-times.md)
- [One caller's delegations with conditions made another subject's checks time out](conditional-delegations-stall-checks.md)
- [`confirm-disks --archive` ignored damage](confirm-disks-ignores-damaged-archive.md)
- [During a quarantine, confirm-disks said that no node waits](confirm-disks-in-quarantine.md)
- [A truthful confirmation let a memory image undo a revoke](confirmation-leaves-rival-pin.md)
- [Recovery silently replaced a log that had an acknowledged revoke](conflicting-logs-in-recovery.md)
- [An audit range that ends before its start matched nothing](console-accepts-inverted-audit-range.md)
- [The console called a hidden action set deleted](console-calls-hidden-action-set-deleted.md)
- [A conditional grant to everyone hid the cause of a refusal](console-explanation-blames-everyone-grant.md)
- [The console's explanation dropped the context](console-explanation-drops-context.md)
- [The console's form that deletes a deny rule could delete a later rule of that name](console-form-deletes-later-deny-rule.md)
- [Forms accepted mistakes, or did other things than they said](console-forms-accept-mistakes.md)
- [The console's forms omitted deny rules and conditions](console-forms-omit-policies.md)
- [Grants claimed a complete answer to a scoped issuer](console-grants-incomplete-for-issuer.md)
- [The form for deleting a group omitted its parent groups](console-group-deletion-omits-parents.md)
- [No page said that a suspension disables entitlements](console-hides-disabled-entitlements.md)
- [The console presented partial lists as complete](console-hides-limits-of-scopes.md)
- [Reinstate restored groups that no page showed](console-hides-returning-groups.md)
- [An edit removed the line breaks of a description](console-loses-line-breaks.md)
- [The console marked a working grant as refused](console-marks-working-grant-refused.md)
- [Extend, Repeat and Approve offered lost access](console-offers-lost-access.md)
- [The form of an entitlement omitted edits that end requests](console-omits-edits-that-end-requests.md)
- [The list of what an account had given omitted running access](console-omits-issued-access.md)
- [A group's page listed denied grants without a remark](console-omits-unreadable-deny-rules.md)
- [The console overstated how many failures the cluster tolerates](console-overstates-margin.md)
- [The console's nginx example did not verify the nodes](console-proxy-unverified.md)
- [One tenant's grants to everyone slowed every user's My access](console-reads-all-everyone-grants.md)
- [The cluster page showed an ended lease as held](console-shows-ended-lease.md)
- [The console showed a grant to everyone as the subject's own](console-shows-everyone-grant-as-own.md)
- [The console showed texts that were not meant for it](console-shows-library-errors.md)
- [The console showed refused access as working, and the reverse](console-shows-refused-access-as-working.md)
- [Pages showed durations and access that did not count](console-shows-void-access.md)
- [Signing in again discarded a typed request](console-sign-in-discards-request.md)
- [A sign-out at a cut-off node left its token valid](console-sign-out-does-not-fail-over.md)
- [The console's sign-out reported success and left a token valid](console-sign-out-leaves-token.md)
- [The forms of a suspension omitted linked subjects](console-suspension-omits-linked-subjects.md)
- [The cluster page understated the tolerance in a partition](console-tolerance-without-statuses.md)
- [The SDK dropped a check's context at an agent of version 0.4.0](context-dropped-at-earlier-agent.md)
- [Conditions that treated a number of the context as an integer answered wrongly](context-numbers-are-doubles.md)
- [A copied data directory hid a third lost disk](copied-data-directory.md)
- [A copy from a replaced machine hid a third restored disk](copy-from-replaced-machine.md)
- [Users stayed one person after their shared external ID was corrected](corrected-external-id-keeps-users-joined.md)
- [After a corrected external ID, a suspension refused the other user's tokens](corrected-external-id-leaves-sign-in-refused.md)
- [A changed external ID undid a link from version 0.5.0](corrected-external-id-undoes-earlier-link.md)
- [A corrected step back returned with the next smaller one](corrected-step-back-returns.md)
- [While a voter is down, corrected steps back add up](corrected-steps-add-up.md)
- [A corrected external ID left a leaver's certificate working](correction-leaves-leavers-certificate.md)
- [A changed external ID separated a user from her own certificate](correction-separates-own-certificate.md)
- [A corrected `externalId` left the certificate of a user who had not started yet suspended](correction-suspends-staged-hire.md)
- [Process crashes in a cold start needed an operator](crash-in-cold-start.md)
- [A credential that was not valid yet could revoke and suspend](credential-acts-before-start.md)
- [No credential expired during a clock outage](credentials-outlive-clock-outage.md)
- [A command's descendants outlive `SIGKILL` to both processes of `exec`](daemon-outlives-killed-exec.md)
- [A data loss undid a node's move, and the cluster never served again](data-loss-undoes-node-move.md)
- [A data loss undid a change of keys that only the operator's directory knew of](data-loss-undoes-trust-change.md)
- [The loss of a distant leader's site stalled writes for up to 5.6 s](dead-candidate-delays-election.md)
- [The step of a dead witness stopped revokes](dead-witness-step.md)
- [The decision log was not synced, and lacked failed checks](decision-log-lacks-lines.md)
- [`saved_mark_beyond_restore` took full effect only at the second start](declaration-ignored-at-first-start.md)
- [Below a reserve, a call could fail with a definite error after its revocations had run](definite-error-after-revocations.md)
- [Any caller read every condition, and another tenant's action set by name](definitions-are-visible-to-all.md)
- [Open: a delayed batch of `apply` follows the takeover of its lock](delayed-batch-follows-lock-takeover.md)
- [A delayed batch of `apply` took effect after another run had taken the lock](delayed-batch-follows-takeover.md)
- [A delayed `node add` undid a replacement](delayed-node-add-undoes-replacement.md)
- [A delayed renewal gave `EXPIRED` and then `ALLOWED`](delayed-renewal-follows-expiry.md)
- [A network stall made a valid grant uncertain early](delayed-round-makes-check-uncertain.md)
- [A SCIM creation with a delayed body undid a later deletion](delayed-scim-body-undoes-deletion.md)
- [A delayed upload left a gap in the bucket's log](delayed-upload-leaves-gap.md)
- [A delegation kept an action that left its action set](delegation-keeps-removed-action.md)
- [A delegate's session missed a membership of its delegator](delegator-renewal-ends-session.md)
- [After its newest generation was deleted, `backup follow --upload` refused its own prefix](deleted-generation-ends-uploads.md)
- [A group that another owner deleted blocked a whole file](deleted-group-blocks-a-file.md)
- [A deleted required group made `replay-audit` fail on its condition](deleted-group-blocks-replay-of-condition.md)
- [In Kubernetes, a deletion read a denied Secret and deleted protected custom resources](deletion-evades-kubernetes-deny-rule.md)
- [A deny rule accepted a comma or white space in a name, and denied nothing](deny-rule-accepts-mistyped-names.md)
- [A put of a deny rule parsed every other rule](deny-rule-put-parses-every-rule.md)
- [Partly open: after a stall, a context that was derived from a session reported the expiry late](derived-context-ends-late.md)
- [`backup verify --nodes-from` refused the backup of a dev cluster's check replica](dev-template-lacks-check-replicas.md)
- [`dev up` could give a saved port to another endpoint](dev-up-takes-saved-port.md)
- [`GODEBUG=asyncpreemptoff=1` stalled a replica](disabled-preemption-stalls-collection.md)
- [A heartbeat brought a discarded baseline back](discarded-baseline-is-replaced.md)
- [A disk that hung just before a long partition healed stopped four voters](disk-hangs-as-partition-heals.md)
- [Healthy check replicas at distant sites refused checks as lagging](distant-check-replicas-count-as-lagging.md)
- [A distant voter never completed its rejoin under load](distant-voter-never-rejoins.md)
- [Damage under a running replica changed the result of a write](divergent-outcomes.md)
- [`doctor` named a stopped check replica as the cause of an outage](doctor-blames-check-replica.md)
- [`doctor` and the console blamed a correct clock](doctor-blames-correct-clock.md)
- [`doctor` omitted a refusing voter while another node was down](doctor-hides-node.md)
- [Doctor passed although no authority could end an outage](doctor-misses-recovery-scope.md)
- [`doctor` found no problem while three disks hung](doctor-misses-stalled-log.md)
- [`doctor` missed a covered step of three witnesses](doctor-misses-step-of-three-witnesses.md)
- [Doctor reported a skipped release during a supported upgrade](doctor-refuses-direct-upgrade.md)
- [`doctor` said that a serving cluster refuses](doctor-says-serving-cluster-refuses.md)
- [`doctor` only warned of expired server certificates](doctor-understates-expired-certificate.md)
- [`doctor` promised a recovery to a release that cannot read the state](doctor-unsupported-format.md)
- [`doctor` never succeeded after a restore with a check replica](doctor-waits-for-former-node.md)
- [A leaver's dormant entitlement granted again](dormant-entitlement-grants.md)
- [A read of a SCIM group omitted its dormant members](dormant-member-is-hidden-from-provider.md)
- [A leaver's dormant name kept a new hire's running access](dormant-name-keeps-requested-access.md)
- [The third release refused a synced configuration](downgrade-refuses-synced-file.md)
- [A small step was followed once it had lasted 2,000 times its size](drift-bound-ends-covered-step.md)
- [During a covered step, a witness that drifted with its counter put the floor ahead of true time](drifting-witness-moves-covered-baseline.md)
- [A finished acceptance admitted a later step](earlier-accepted-time.md)
- [The takeover from an agent of version 0.5.0 fails callers for up to 100 ms](earlier-agent-unlinks-successors-socket.md)
- [The replay of an earlier export replaced a deny rule by its older version](earlier-export-undoes-deny-rule.md)
- [A voter of the third release spreads a step to upgraded voters (open)](earlier-release-spreads-step.md)
- [A pending request from before the upgrade survived a deactivation](earlier-request-survives-deactivation.md)
- [A session of version 0.4.0 missed a deny rule that gained its action](earlier-session-misses-deny-rule.md)
- [Over gRPC, an empty list of actions requested the whole entitlement](empty-actions-over-grpc.md)
- [An empty batch ended the agent](empty-batch-panics.md)
- [One empty element made an agent refuse a whole batch](empty-element-fails-batch.md)
- [In a batch, an empty list of scopes gave a role over all tenants](empty-scopes-in-batch.md)
- [Over gRPC, an empty list of scopes gave a role on all resources](empty-scopes-over-grpc.md)
- [Empty scopes in a JSON batch refused a retry and the batch's other writes](empty-scopes-refuse-retry.md)
- [Terraform could not create a group again while an entitlement named it](entitlement-blocks-terraform-group.md)
- [An entitlement, a request and an approval outlived a withdrawn credential](entitlement-outlives-removed-authority.md)
- [Envoy hid invalid UTF-8 in a path from the check](envoy-hides-invalid-path-bytes.md)
- [In report-only mode, the Envoy adapter refused a path with `!`](envoy-report-only-refuses-path.md)
- [One undecided first check failed `exec`](exec-fails-in-an-election.md)
- [A long `--kill-delay` outlasted the expiry](exec-kill-delay-passes-expiry.md)
- [`grantd exec` killed the filter of its own output](exec-kills-inherited-processes.md)
- [`exec` killed an inherited filter that had threads](exec-kills-threaded-filter.md)
- [A descendant that kept forking survived its session](exec-misses-forking-descendant.md)
- [`exec` missed a descendant that `/proc` hides](exec-misses-hidden-descendant.md)
- [A slow token response ended the sign-in](exit-loses-refresh-token.md)
- [The return of a standby stopped members that served](expansion-stops-members.md)
- [The SDK trusted a server below an expired intermediate authority](expired-intermediate-decides-checks.md)
- [An expired operation ID in a batch made replicas diverge](expired-operation-id-in-batch.md)
- [With an expired sign-in and a silent provider, every command hung for minutes](expired-sign-in-ignores-timeout.md)
- [A check that waited for a final expiry delayed valid ones](expiry-wait-delays-valid-checks.md)
- [`Explain` ignored `CONSISTENCY_QUORUM`](explain-ignores-quorum.md)
- [`Explain` showed a former member its group's later grants](explain-shows-later-grants-to-former-member.md)
- [An explanation answered `EXPIRED` beside an uncertain candidate](explanation-contradicts-its-decision.md)
- [A subject and every checker read the reason of a revoke](explanation-discloses-removal-reason.md)
- [An explanation named false causes](explanation-names-false-cause.md)
- [The check of the audit export passed although the confirmed disks lacked a revoke](export-check-compares-only-indexes.md)
- [A replica ignored a damaged MANIFEST that an export had found](export-damaged-manifest.md)
- [`audit export --follow` waited forever once all nodes had moved](export-loses-moved-nodes.md)
- [One voter's gap ended an audit export](export-stops-at-one-voters-gap.md)
- [The webhook dropped the message of break-glass access that still ran](extended-break-glass-message-dropped.md)
- [An extended request could not be released an hour after its own end](extended-request-cannot-be-released.md)
- [An extension after a lowered floor made the replicas diverge](extension-after-lowered-floor.md)
- [The last approver of an extension could not revoke it](extension-approver-cannot-revoke.md)
- [An approved extension listed an action that checks refused](extension-lists-lost-action.md)
- [On nodes of version 0.5.0, a failed `apply` left its own revocations without markers](failed-apply-leaves-revocations-unmarked.md)
- [An import that failed before its first row forgot later revocations](failed-import-forgets-revocations.md)
- [Failed mark writes cost a node its Raft ID](failed-mark-write.md)
- [With failed witnesses, the reported fault tolerance was wrong](failed-witnesses-distort-tolerance.md)
- [A failover delayed the end of revoked sessions beyond a second](failover-delays-session-end.md)
- [A test of the SDK failed when its fake replica restarted](fake-replica-cannot-listen-again.md)
- [`continuous` on a machine that freezes (partly fixed)](false-continuous-declaration.md)
- [My access counted down a grant whose expression is always false](false-expression-has-a-countdown.md)
- [Two falsetickers let an interval exceed `max_clock_uncertainty`](falsetickers-raise-width-limit.md)
- [A very fast timebase stops service while a site is down](fast-counter-during-site-outage.md)
- [One fast voter ended credentials early on all five](fast-voter-expires-credentials.md)
- [Two fast voters made a third report a freeze for good](fast-voters-feign-freeze.md)
- [An agent's feed kept its old certificate](feed-keeps-old-certificate.md)
- [Fenced voters never returned beside the second release](fence-beside-second-release.md)
- [A returning site gave up its Raft IDs beside a hung disk](fenced-voter-retires-beside-hung-disk.md)
- [Five ordinary files were refused without their cause](file-errors-name-no-cause.md)
- [A search by resource or scope omitted the ends of a suspension](filtered-search-omits-suspension.md)
- [`apply` refused an ended item while the time floor lagged](first-apply-refuses-ended-item.md)
- [A lookup without a page token was refused because of its page token](first-lookup-page-refuses-page-token.md)
- [Open: the first run after a prune by version 0.5.0 omits the member](first-run-after-unmarked-prune.md)
- [Fixed time limits assumed fast DNS and a near operator](fixed-limits-assume-a-fast-network.md)
- [Open: a floor in the future makes `apply` forget a recent revoke](floor-jump-erases-a-revoke.md)
- [A jump of the floor made past lookups refuse](floor-jump-loses-cascades.md)
- [`backup follow` copied a restore entry that founded no cluster](follow-copies-abandoned-restore.md)
- [The follower continued after one of its files was deleted](follower-continues-after-lost-file.md)
- [With an empty directory, `backup follow` copied nothing while its bucket was unreachable](follower-copies-nothing-while-storage-is-down.md)
- [The follower copied one voter's gap in the audit archive](follower-copies-one-voters-audit-gap.md)
- [A new follower exited if the storage failed once more as it returned](follower-exits-as-storage-returns.md)
- [A damaged file of the follower destroyed its intact object](follower-replaces-intact-objects.md)
- [A follower that stored nothing kept `GrantdLogNotCopied` silent](follower-reports-unstored-index.md)
- [The rule for an image's forgotten vote had no model](forgotten-vote-has-no-model.md)
- [An entitlement of the second release outlived its author's authority](format-2-entitlement-outlives-author.md)
- [The change to format 4 beside a hung disk stopped writes](format-change-beside-hung-disk.md)
- [The change to format 4 stopped three voters](format-change-stops-three-voters.md)
- [A replica that had fed an agent kept two check indexes](former-agent-pins-index.md)
- [A former user's token or certificate acted as the name's new user](former-user-credentials.md)
- [A freeze during unequal steps back loses true time](freeze-during-unequal-steps.md)
- [During a covered step back, freezes in turn made checks allow an expired grant](freezes-end-covered-step-back.md)
- [After short freezes during a step back, a later step back made checks allow an expired grant](freezes-hide-later-step-back.md)
- [A frozen voter with a baseline ignored the shared lower bound](frozen-baseline-ignores-lower-bound.md)
- [Two frozen voters bound machines that rebooted in turn](frozen-baselines-bind-reboots.md)
- [A frozen leader decided writes with an old interval](frozen-leader-write.md)
- [A frozen voter accepted an expired credential in a clock outage](frozen-voter-accepts-expired-credential.md)
- [A frozen voter forgot its corrected lower bound, and accepted an expired certificate](frozen-voter-loses-corrected-bound.md)
- [Evidence from before a freeze confirmed a wrong witness](frozen-voters-as-witnesses.md)
- [A full check index would stop every replica](full-index-panics.md)
- [The follower's log had a gap before a new backup](gap-between-generations.md)
- [A graceful stop left the last second of the log out of the voter's archive](graceful-stop-archives-nothing.md)
- [A grant to everyone allowed a suspended subject](grant-to-everyone-allows-suspended.md)
- [Explain showed the reason of a group's deletion to members and checkers](group-deletion-reason-disclosed.md)
- [A batch of group deletions exhausted the memory of every replica](group-deletions-exhaust-memory.md)
- [The reuse of a group's name changed the count of a removal](group-reuse-changes-removal-count.md)
- [The reuse of a group's name hid what its deletion had ended](group-reuse-hides-cascade.md)
- [A scan of the groups in apply made replicas diverge](group-scan-in-apply.md)
- [The Go stream interceptor ended a stream between two memberships that a deny rule excepts](grpc-stream-ends-between-exemptions.md)
- [gRPC streams held memory after their handlers, or stayed charged after their end](grpc-streams-outlive-handlers.md)
- [A client that closed its sending side lost its last responses](half-close-truncates-output.md)
- [A hand-over restarted the timeout of a waiting gRPC call](hand-over-restarts-timeout.md)
- [A handover for placement postponed a reduction](handover-postpones-reduction.md)
- [The leader kept handing over to a site that could not replicate](handovers-to-a-site-that-cannot-replicate.md)
- [The Go middleware delivered a header that was written after a revoke](header-outlives-revoke.md)
- [Healthy, connected voters wait for another voter or an operator](healthy-voters-wait.md)
- [The revocation of the caller's own token returned `OUTCOME_UNKNOWN`](hedge-hides-revoke-of-own-token.md)
- [With the Helm chart, `apply-log` kept the voters with lost volumes from starting](helm-apply-log-blocks-lost-volumes.md)
- [A hijacked connection outlived its revoke](hijacked-connection-outlives-revoke.md)
- [Faults of two host clocks ended a covered step](host-clock-faults-end-covered-step.md)
- [A brief step of a host clock stopped a cluster without one site](host-step-during-site-outage.md)
- [Valid HTTP/2 frames without a credential ended a replica](http2-settings-end-replica.md)
- [One hung disk kept a rebooted site from rejoining](hung-disk-blocks-rejoin.md)
- [A hung disk of a voter with an earlier release stops four upgraded voters](hung-disk-of-earlier-release.md)
- [A hung disk drew four healthy voters into a cold start that could not finish](hung-disk-starts-cold-start.md)
- [Hung disks counted as available voters](hung-disks-count-as-tolerated.md)
- [A check process with a hung event loop was never replaced](hung-loop-not-replaced.md)
- [Single checks timed out at a replica whose main process hung](hung-replica-fails-sequential-checks.md)
- [Idle connections to the peer port kept the voters from reconnecting](idle-peer-connections-block-reconnection.md)
- [The rules for memory images do not hold beside the second release (open)](image-beside-second-release.md)
- [An image from before format 4 forked the log](image-from-before-format-4.md)
- [A memory image that meets two frozen voters undoes a revoke (open)](image-meets-frozen-voters.md)
- [One memory image allowed a revoked grant in three ways](image-proves-stale-state.md)
- [A memory image acknowledged a write with another write's result](image-reuses-request-ids.md)
- [An image within its read lease answered from its old state](image-within-its-read-lease.md)
- [An import after a restore created revoked grants again](import-after-restore-revives-grants.md)
- [`import --create-groups` imported nothing if a row granted to everyone](import-creates-everyone-group.md)
- [`import` dropped the zone of `2030-01-31 UTC`](import-drops-utc-after-date.md)
- [Below format 4, the replay dropped the records of imports](import-revives-row-after-downgrade.md)
- [After a restore, a repeated import revived rows that were removed by name](import-revives-row-removed-by-name.md)
- [`import` skipped valid rows by the floor of a replica that did not serve](import-skips-rows-by-stale-floor.md)
- [Open: an import that resumes after the upgrade fills a group whose name was reused before it](import-spans-upgrade-and-reused-group.md)
- [The assignments of inactive users had no quota](inactive-assignments-have-no-quota.md)
- [An inactive user that took a linked name left the linked certificate working](inactive-user-leaves-links-working.md)
- [The independent check of the promises](independent-check.md)
- [Sessions outlast their last grant after a longer one has ended indirectly (open)](indirectly-ended-grant-outlasts-expiry.md)
- [A suspension that a new user inherited missed the links of its name](inherited-suspension-misses-links.md)
- [After a signal, `apply` took its own removals for revokes by hand](interrupted-apply-withholds-members.md)
- [An interrupted replay left an entry that refused the push](interrupted-replay-leaves-former-user.md)
- [Terraform left grants that `destroy` did not revoke](interrupted-terraform-orphans-grants.md)
- [The simulator's bound on the width of an interval ignored lost baselines](interval-exceeds-uncertainty-limit.md)
- [One refused write stopped every audit export](invalid-timestamp-stops-audit-export.md)
- [With a site down, single freezes behind a partition ended the cover of a step back](isolated-freezes-end-step-back.md)
- [An independent review of the isolation between callers](isolation-review.md)
- [An issuer ended a delegation outside its scopes by removing a delegate](issuer-ends-delegation-outside-scope.md)
- [An issuer renewed a grant to another tenant's group that it could not issue](issuer-renews-grant-to-foreign-group.md)
- [An issuer ended running access outside its scopes through a narrowed entitlement](issuer-revokes-access-outside-scope.md)
- [The Java SDK sent a `Date` in a context as local text](java-context-times.md)
- [The Java iterators dropped the null values of a context](java-iterator-drops-nulls.md)
- [The Java client resolved its host name only once](java-resolves-host-once.md)
- [A WebSocket behind the Java filter outlived its access](java-websocket-outlives-revoke.md)
- [Jitter made the cluster follow witnesses that gain time](jitter-feigns-short-freezes.md)
- [A user that stayed joined after a correction kept a leaver's certificate working](joined-user-keeps-leavers-certificate.md)
- [Three voters that froze together ended the cover of a step back](joint-freeze-ends-covered-step-back.md)
- [A JSON watch with a chunked body, or one over 1 KiB, panicked](json-watch-panics-on-large-body.md)
- [Access that an update kept outlasted the group that kept it](kept-access-outlasts-group.md)
- [Replicas kept fetching the signing keys on a silent connection](key-refresh-on-silent-connection.md)
- [After a killed `apply`, the next run undid a revoke by hand](killed-apply-hides-a-revoke.md)
- [Kubernetes listed and deleted what a deny rule covered](kubernetes-collection-evades-deny-rule.md)
- [Kubernetes components served a revoked grant from their own caches](kubernetes-components-cache-allows.md)
- [In Kubernetes, the other way of creating an object evaded a deny rule](kubernetes-creation-evades-deny-rule.md)
- [Kubernetes refused a permitted list or watch of one name](kubernetes-name-selector.md)
- [A port in the name of a Kubernetes service or pod evaded a deny rule](kubernetes-port-evades-deny-rule.md)
- [After a freeze, a baseline that stays behind can widen decision intervals](lagging-baseline-widens-intervals.md)
- [Baselines that had lost short freezes hid part of a new step back](lagging-baselines-hide-step-back.md)
- [Open: a node that has not caught up serves its metrics to a revoked credential](lagging-node-serves-metrics.md)
- [An `apply` of over 100 definitions could allow what neither file allows](large-apply-has-no-safe-order.md)
- [A large `apply` interrupted the access of members who moved](large-apply-interrupts-moved-members.md)
- [A token's groups escaped the bounds on writes](large-caller-escapes-write-bounds.md)
- [The status showed a confirmer as unreachable after one late reply](late-confirmer-shown-unreachable.md)
- [Under Express 4, a late refusal ended the application's process](late-refusal-ends-express.md)
- [A late repetition asked for more than the request that it repeated](late-repetition-widens-access.md)
- [A late retry of a subject's removal reported "matched nothing"](late-retry-reports-no-match.md)
- [Replaying the later of two exports first left former names](later-export-first-keeps-former-name.md)
- [`accept-grants` refused after two exports were replayed in chronological order](later-export-removes-receipt.md)
- [Later pages of a lookup lacked `context_missing`](later-page-lacks-context-missing.md)
- [Delegations and requests ignored memberships after the 32nd](latest-membership-ignored.md)
- [A leader that heard a hung voter kept its leadership](leader-counts-hung-voter.md)
- [Leaders with the entries of an image marked their disks as old](leaders-with-entries-of-an-image.md)
- [Review of the lease exchange, link epochs and test changes](lease-and-epoch-review.md)
- [A leaver's token ID joined the leaver with the new hire](leavers-token-id-joins-new-hire.md)
- [A token under a new name approved the request of its linked certificate](linked-certificate-approves-own-request.md)
- [The `index` of an empty list revealed grants outside an issuer's scope](list-index-reveals-grants.md)
- [Lists disagreed on an expired grant](lists-disagree-on-expiry.md)
- [Sessions did not leave a silent replica behind a load balancer](load-balancer-prevents-session-failover.md)
- [`WaitUntilReady` never returned after a delay of a minute](local-checker-never-ready.md)
- [`login` took its identity provider from a replaced machine](login-accepts-retired-server-key.md)
- [A silent identity provider failed a command whose token was valid](login-refresh-blocks-command.md)
- [`logout` skipped a valid token if the provider's clock was ahead](logout-skips-token-of-fast-provider.md)
- [The replay of a change of a long condition needed an operator](long-condition-blocks-replay.md)
- [After two faults, writes can stall for over 3 s](long-stalls-after-two-faults.md)
- [The longest grace period ended every session at once](longest-grace-period-ends-session.md)
- [`list-subjects` did not show who keeps a grant to everyone under a deny rule](lookup-hides-excepted-groups.md)
- [Lookups ignored the reach in their context](lookup-ignores-reach.md)
- [A lookup omitted a path while writes stalled](lookup-omits-path-in-stall.md)
- [A later page omitted `*` if the grant to everyone was replaced](lookup-omits-replaced-public-grant.md)
- [A later page omitted results after a condition was put again and the replica restarted](lookup-omits-results-after-restart.md)
- [`list-subjects` listed `*` once for each grant to everyone](lookup-repeats-everyone.md)
- [One lookup result exceeded 4 MiB](lookup-result-exceeds-message-limit.md)
- [accept-data-loss succeeded although its consent was lost](lost-consent-reported-as-accepted.md)
- [`accept-data-loss` succeeded without an effect](lost-consent.md)
- [The follower refused its own prefix after its newest generation was moved away](lost-generation-ends-uploads.md)
- [One flipped bit in a log store lost an acknowledged revoke](lost-log-suffix.md)
- [A lost `manifest.json` stopped `backup follow`](lost-manifest-stops-follower.md)
- [After a lost reinstatement, a new hire inherited a role](lost-reinstatement-hides-reuse.md)
- [Below the disk reserve, a batch with a grant was refused with its revocations](low-resources-refuse-revocations.md)
- [A request could be approved after its entitlement's lowered timeout](lower-approval-timeout-keeps-requests.md)
- [The loss of the last baselines revived an expired credential](lower-bound-falls-back.md)
- [After five reboots in a clock outage, one node revived an expired credential](lower-bound-is-not-shared.md)
- [A lowered floor revived a former user's certificate](lower-floor-former-certificate.md)
- [Lowering the floor failed on a voter that had been down](lower-floor-lagging-voter.md)
- [Lowering the floor revoked every recently renewed grant](lower-floor-revokes-renewed.md)
- [Lowering the floor stopped the purge](lower-floor-stops-purge.md)
- [A method in lowercase evaded a deny rule behind Caddy and Traefik](lowercase-method-evades-deny-rule.md)
- [An early last correct time deleted the audit archive](lowered-floor-expires-archive.md)
- [A search by time omitted events after the floor was lowered](lowered-floor-hides-audit-events.md)
- [After the floor was lowered, a past lookup listed a revoked delegation](lowered-floor-hides-cascade.md)
- [With `log_archive_directory`, the entries of a wrong time outranked the history after a lowered floor](lowered-floor-hides-later-archive.md)
- [Lowering the floor lost or changed deny rules](lowered-floor-loses-deny-rule.md)
- [Lowering the floor revived a token that was signed out under the wrong time](lowered-floor-revives-sign-out-of-wrong-time.md)
- [After a lowered floor, a later restore of an earlier backup ranked below the abandoned cluster](lowering-outranks-later-restore.md)
- [The majority guard counted a voter that was just replaced](majority-guard-counts-replaced-voter.md)
- [One flipped bit in a MANIFEST revived a revoked grant](manifest-bit.md)
- [The manual contradicted itself in fifteen places](manual-contradicts-itself.md)
- [A large request got OVERLOADED on an idle replica](memory-waiter-misses-wakeup.md)
- [A merge of two people lost the `externalId` of a deleted user](merge-loses-external-id-of-deleted-user.md)
- [The middleware admitted encoded slashes](middleware-admits-encoded-slash.md)
- [The middleware ended valid requests between two memberships that a deny rule excepts](middleware-ends-at-membership-boundary.md)
- [One revoke made the middleware refuse everybody on that connection](middleware-poisons-connection.md)
- [Over HTTP/1.0, a response that was cut off looked complete](middleware-truncation-looks-complete.md)
- [One additional space in a list disabled a deny rule](misindented-action-disables-deny-rule.md)
- [A misplaced block of grants made every start panic](misplaced-block-panics-at-start.md)
- [A stream without a caller's clock used a lease across a freeze](missing-caller-clock-counts-as-running.md)
- [A missing PAM file admitted PostgreSQL users without a grant](missing-pam-file.md)
- [The removal of a misspelled subject exited with 0](misspelled-subject-exits-zero.md)
- [A moved deny rule preceded an entitlement's stricter terms](mixed-definition-precedes-entitlement-update.md)
- [Requested access ended with a group on which it no longer depended](named-requester-loses-access-with-group.md)
- [A stream check's interval ended before the call began](narrowed-interval-as-arrival-bound.md)
- [Envoy checks with nested metadata exhausted a replica's memory](nested-envoy-metadata-exhausts-memory.md)
- [One JSON batch with nested contexts took 2.5 GiB](nested-json-contexts-exhaust-memory.md)
- [One session request of 2 MiB took 600 MiB](nested-session-context-exhausts-memory.md)
- [A nesting showed a tenant another tenant's group](nesting-reveals-other-tenant.md)
- [The command of version 0.6.0 could not accept a data loss at earlier nodes](new-command-cannot-accept-data-loss.md)
- [A follower that continued a prefix never filled a gap in its audit archive](new-follower-keeps-audit-gap.md)
- [The bucket kept a gap in the log after the loss of the follower's directory](new-follower-leaves-gap-in-log.md)
- [A new hire whose name differed only in letter case inherited the leaver's roles](new-hire-in-other-case-inherits-role.md)
- [A new user with a leaver's name stayed a delegate](new-hire-stays-delegate.md)
- [`--new-hire` moved a leaver's `externalId` to the new hire](new-hire-takes-leavers-external-id.md)
- [In a clock outage, a new leader could crash after changing a proposal that it had sent](new-leader-changes-queued-proposal.md)
- [A new leader of three voters never committed](new-leader-stalls-three-voters.md)
- [A new leader that lacked links prolonged a stall by half a second](new-leader-waits-for-old-links.md)
- [A new kind of denial crashed an older agent](new-reason-crashes-old-agent.md)
- [A new user inherited the role of a seventeenth letter case](new-user-inherits-role-of-spelling.md)
- [SCIM made another person of a ninth account](ninth-account-is-another-person.md)
- [A leader with a hung disk kept leading during a clock outage](no-handover-in-clock-outage.md)
- [`node add` admitted keys that the cluster had refused](node-add-reuses-refused-keys.md)
- [A rotation or a new machine lost the nodes' other authorities and scopes](node-authorities-lost.md)
- [A node command before the replay hid a voter's retired key](node-command-hides-retired-key.md)
- [A node command undid an acknowledged replacement](node-command-undoes-replacement.md)
- [A new node's directory lacked the files of SCIM and the webhook, without notice](node-directory-lacks-files.md)
- [On ARM, the nonce against memory images came from clock jitter alone](nonce-without-rndr.md)
- [SCIM's user of an offboarded, linked sign-in became another person](offboarded-link-becomes-another-person.md)
- [An offboarding at the end of a full log entry panicked](offboarding-exceeds-entry-positions.md)
- [An offboarding missed a spelling beyond the recorded ones](offboarding-misses-further-spelling.md)
- [A SCIM offboarding missed a subject that differs in letter case](offboarding-misses-letter-case.md)
- [An offboarding missed a certificate that was linked to another letter case](offboarding-misses-link-of-other-case.md)
- [After a lost rename, an offboarding left the user's access](offboarding-misses-lost-rename.md)
- [A failed offline backup changed its source](offline-backup-changes-source.md)
- [An offline backup refused over 128 MiB of unapplied log](offline-backup-long-log.md)
- [A restore of an offline backup passed `--until`](offline-backup-passes-until.md)
- [Open: an agent of version 0.5.0 allows a Kubernetes list that a deny rule refuses](old-agent-allows-denied-list.md)
- [A coordinator of the third release founded an empty cluster without a confirmation](old-coordinator-founds-empty-cluster.md)
- [Damage in a superseded generation blocked `confirm-disks --archive` and `apply-log`](old-damage-blocks-confirm-disks.md)
- [One restored machine made the synced voters drop their list of nodes](old-disk-overrides-synced-files.md)
- [After a freeze, old evidence can raise the limit of the decision interval's width](old-evidence-raises-width-limit.md)
- [An upgrade made the running audit export unusable](old-exporter-corrupts-export.md)
- [Open: a JSON client of version 0.4.0 ignores the exclusions of a lookup](old-json-client-ignores-exclusions.md)
- [A program of version 0.4.0 got denied resources from lookups](old-lookup-lists-denied-resources.md)
- [An old operation ID ran during a clock outage](old-operation-id-runs-without-clock.md)
- [Partly open: at nodes of version 0.5.0, `apply` and Terraform gave a leaver's rights to a new hire](old-replica-lists-no-reuses.md)
- [On nodes of version 0.5.0, `apply` took its own revocations for revocations by hand](old-replica-lists-no-revocation-cause.md)
- [Old records of the scopes blocked a recovery](old-scope-records-block-recovery.md)
- [An entitlement without `required_approvals` granted at once](omitted-approvals-grant-at-once.md)
- [`apply` turned an invalid entitlement into one that needed no approval](omitted-approver-removes-approval.md)
- [An omitted entitlement kept its former terms for new members](omitted-entitlement-keeps-former-terms.md)
- [`--returning` for an employee under a leaver's linked sign-in restores the leaver's rights](one-confirmation-covers-two-holders.md)
- [One wrong witness blocked three voters after a power loss](one-wrong-witness-blocks-reboots.md)
- [Four oracles accepted wrong versions of the product](oracles-accept-wrong-products.md)
- [A user of another domain separated two accounts that share an external ID](other-domain-hides-second-account.md)
- [The Python, TypeScript and Java middleware let work continue after a revoke](other-middleware-checks-once.md)
- [Other owners' objects blocked every `apply` of a file](other-owners-objects-block-apply.md)
- [After a data loss, the Python, TypeScript and Java SDKs failed removals whose IDs they should correct](other-sdks-keep-refused-ids.md)
- [A deleted group of an entitlement, or a removed set of a deny rule, blocked every removal of a file](others-deletions-block-apply.md)
- [An outdated mark made a current disk count as old](outdated-mark-condemns-disk.md)
- [An outdated page proved a restored disk current](outdated-page-proves-restored-disk.md)
- [A refresh in progress made a new key's token UNAUTHENTICATED](outdated-refresh-refuses-token.md)
- [A delayed node command restored a retired key](overlapping-node-commands.md)
- [Five open effects of overload](overload-outlasts-its-cause.md)
- [A single write of 30 MiB entered the log](oversized-write.md)
- [A replica showed a write that its check process then missed](own-report-completes-a-release.md)
- [The removal of an owner's membership detached a pending request](owned-removal-detaches-pending-request.md)
- [A paced handshake could starve behind those of its host's checks](paced-handshake-starves.md)
- [An entitlement with a padded name could not be narrowed](padded-entitlement-cannot-be-narrowed.md)
- [A padded stream message held an event loop](padded-stream-message-holds-loop.md)
- [A past lookup listed a grant to everyone for a suspended subject](past-lookup-ignores-suspension.md)
- [Past lookups were refused after a replacement or a restore](past-lookup-refused-after-replacement.md)
- [Partly open: under Granian, a download outlived the revoke](pathsend-outlives-revoke.md)
- [Overlapping handshakes kept starved replicas apart after a partition](peer-handshakes-overlap.md)
- [A pending promotion made `node replace` refuse](pending-promotion-refuses-replacement.md)
- [A pending request regained a removed action](pending-request-regains-action.md)
- [A node that failed every 11 s stalled writes each time](periodic-write-stalls.md)
- [The migration of people to format 6 stalled every write](person-repair-stalls-revokes.md)
- [A leader pinned a triple although another voter had four links](pin-of-unlinked-voters.md)
- [Three healthy voters wait after two members of a pinned triple fail (open)](pin-outlasts-its-members.md)
- [A pin waited for a voter that could not lead without one](pin-waits-for-voter-that-cannot-lead.md)
- [During a restore with the Helm chart, a pod that restarted never started again](pod-restart-repeats-restore.md)
- [A failover ended a session between two memberships that a deny rule excepts](poll-ends-session-between-exemptions.md)
- [A session with a late stream kept an outdated expiry](polled-session-keeps-outdated-expiry.md)
- [A failover ended sessions at the boundary between two consecutive grants](polled-session-misses-consecutive-grant.md)
- [A session without a stream missed the grant that took over](polled-session-misses-takeover.md)
- [A new PostgreSQL connection could outlive the expiry](postgresql-connection-outlives-expiry.md)
- [A grant on one PostgreSQL database opened a base backup of all databases](postgresql-grant-opens-base-backup.md)
- [A power loss just after a node change prevented the cold start](power-loss-forgets-node-change.md)
- [A precondition held for an expired grant or membership](precondition-holds-after-expiry.md)
- [A shortage of CPU costs the leader and the clock](processor-shortage-stops-checks.md)
- [A promotion let a removed certificate authority return](promotion-revives-removed-authority.md)
- [Behind a proxy, an executed write was reported as failed](proxy-error-hides-executed-write.md)
- [A replica that refused the proxy's certificate gave every user 401](proxy-refusal-reaches-users.md)
- [A role that `apply` pruned during a clock outage counted as removed by hand](prune-without-clock-leaves-marker.md)
- [A member that `apply` had pruned could not be declared again](pruned-member-counts-as-revoked.md)
- [Unrelated grants to everyone made past lookups of resources fail](public-grants-block-past-lookups.md)
- [A daily `apply` restored what an admin had revoked](purge-makes-apply-forget-a-revoke.md)
- [The push revoked the grants of a recreated user](push-revokes-recreated-user.md)
- [A batch behind its caller's bulk load got OUTCOME_UNKNOWN](queued-batch-times-out.md)
- [Sessions outlasted their last grant while their `Explain` calls were queued](queued-explain-outlasts-expiry.md)
- [Idle anonymous connections stayed above their limit](queued-handshakes-exceed-anonymous-limit.md)
- [Refusals beyond a quota could fill the disks](quota-refusals-unlimited.md)
- [The race tests crashed now and then](race-detector-crashes-in-bubbles.md)
- [A new hire with a leaver's entry had the leaver's groups](reactivated-entry-keeps-groups.md)
- [A reactivation under an offboarded linked name kept the leaver's groups](reactivation-under-offboarded-name-keeps-groups.md)
- [A list showed a revoked grant as unrevoked when the floor jumped](read-across-floor-jump-omits-revocation.md)
- [One reboot beside a broken site link stopped most voters](reboot-beside-broken-link.md)
- [Reboots let a young memory image undo a revoke](reboots-hide-young-image.md)
- [Two freezes and two reboots in a clock outage prolong credentials](reboots-inherit-frozen-baselines.md)
- [A reboot of all machines in a clock outage revived expired credentials](reboots-revive-expired-credential.md)
- [Recent snapshots of three machines silently lost writes](recent-snapshots.md)
- [A suspended user with a nickname escaped by a deletion and a creation](recreated-user-escapes-suspension.md)
- [A recreated user hid the reuse of its name](recreated-user-hides-reuse.md)
- [After a rename and a new creation, an active user's certificate counted as offboarded](recreated-user-loses-certificate.md)
- [With subjects from `externalId`, a user that was created again lost its links](recreated-user-named-by-id-loses-links.md)
- [Refused writes hid other records from the archive's budget](refusals-hide-archive-size.md)
- [After a refused `apply`, the next run undid a revoke by hand](refused-apply-hides-a-revoke.md)
- [A refused `apply` renewed the grants, but not their deny rule](refused-apply-renews-grant-beyond-deny-rule.md)
- [A refused `node remove` left its signed retirement in the audit log](refused-removal-leaks-retirement.md)
- [A refused restore wrote into `log_archive_directory`](refused-restore-changes-log-archive.md)
- [One refused deny rule also blocked the replacement of a tainted one](refused-rule-blocks-tainted-replacement.md)
- [One refused write exceeded the audit quota](refused-write-exceeds-audit-quota.md)
- [After a restore, a user whose name changed in letter case stayed locked out](reinstatement-keeps-other-spelling-refused.md)
- [A reinstatement also lifted an offboarding](reinstatement-lifts-offboarding.md)
- [A reinstatement exceeded the positions of its log entry, and every replica panicked](reinstatement-overflows-entry.md)
- [A rejected checkpoint stayed in memory during the rebuild](rejected-checkpoint-memory.md)
- [A rebooted voter never rejoined without a link to the leader](rejoin-without-leader-link.md)
- [During a clock outage, a removal counted by the caller's time](removal-counts-by-callers-time.md)
- [Two removals reported access that had already ended](removal-counts-ended-access.md)
- [A removal counted the memberships of a deleted group](removal-counts-membership-of-deleted-group.md)
- [Two removals in one log entry both counted one grant](removals-in-one-entry-count-twice.md)
- [A removed action returned to old delegations and requests](removed-action-returns.md)
- [A removed CA stayed trusted on open connections](removed-authority-stays-trusted.md)
- [A removed node returned after a data loss](removed-node-returns-after-data-loss.md)
- [A requester who was removed from an entitlement kept its running access](removed-requester-keeps-access.md)
- [Open: after two restores, a change that no export has leaves a former name](rename-in-no-export.md)
- [One batch of renewals made an agent refuse its user's other writes](renewal-batch-refuses-agents-writes.md)
- [A token's renewal made the SDK forget that a replica was silent](renewal-forgets-silent-replica.md)
- [The results of a batch of renewals were not charged](renewal-results-uncharged.md)
- [A renewal to the present end was free](renewal-without-effect-is-free.md)
- [Certificates were refused when a renewed authority's former certificate expired](renewed-authority-ignored.md)
- [A repeated batch ended the access of a requester that it moved indirectly](repeated-batch-ends-moved-access.md)
- [A repeated batch reordered writes that depend on each other through a third object](repeated-batch-reorders-indirect-writes.md)
- [A batch that was sent twice ran a grant after its revocation](repeated-batch-reorders-writes.md)
- [A repeated `add_member` undid the atomic removal that followed it](repeated-batch-undoes-atomic-removal.md)
- [A repeated batch undid a suspension under another name](repeated-batch-undoes-suspension.md)
- [The repetition of one part of a bundle gained actions](repeated-bundle-part-gains-actions.md)
- [Repeated cancellations filled the disk below the reserve](repeated-cancellations-fill-disk.md)
- [A repeated deletion failed without end on some storage](repeated-deletion-fails-uploads.md)
- [Extend, Back and Extend said "Access extended."](repeated-extension-reports-success.md)
- [A repeated import reported imported rows as refused](repeated-import-refuses-imported-rows.md)
- [Repeating the runbook's restore stopped a voter on which it had succeeded](repeated-restore-block-stops-voter.md)
- [A repeated revoke multiplied its cascade in the audit log](repeated-revoke-multiplies-cascade.md)
- [A tenant's replaced actions exhausted the memory of every replica](replaced-actions-exhaust-memory.md)
- [`node replace` declared the replacement of a VM `continuous`](replacement-declared-continuous.md)
- [A replaced machine did not start if a token issuer had a `ca_file`](replacement-lacks-issuer-files.md)
- [`node replace` accepted a voter that still ran](replacement-of-a-running-voter.md)
- [`replay-audit` accepted the export of an earlier data loss](replay-accepts-export-of-earlier-loss.md)
- [`replay-audit` accepted an export that lacked the lost revocations](replay-accepts-export-of-other-branch.md)
- [After a restore, a renamed and deactivated user's token worked in another letter case](replay-admits-renamed-leaver.md)
- [After a restore, a suspended and renamed user's token worked in another letter case](replay-admits-renamed-suspended-user.md)
- [After the return to version 0.4.0, no version could replay the lost revokes](replay-after-downgrade-to-format-4.md)
- [After a restore that undid an upgrade, no release could replay the export](replay-after-downgrade.md)
- [`replay-audit` never completed if a deny rule had gained an action through a set that was then deleted](replay-fails-for-rule-on-deleted-set.md)
- [After the replay of a shorter export, that of the complete one always failed](replay-fails-on-renamed-inactive-user.md)
- [The replay failed after a reverted rename of a group](replay-fails-on-reverted-group-rename.md)
- [Partly open: after a replay, `apply` omitted an item that a lost run had restored](replay-keeps-marker-of-restored-item.md)
- [A second replay left a placeholder user that blocked its name](replay-leaves-former-entry.md)
- [After two restores, the export in between could not be replayed](replay-misses-fork-among-evicted-records.md)
- [The replay missed a SCIM deletion of cluster format 2](replay-misses-format-2-deletion.md)
- [After a restore, a new SCIM group got a former group's grants](replay-misses-group-rename.md)
- [The replay kept a user whose name had passed to another](replay-misses-interim-user.md)
- [A restore lost the reuse of a SCIM name](replay-misses-name-reuse.md)
- [The replay missed a reuse during an admin's suspension](replay-misses-reuse-during-suspension.md)
- [After a restore, a former user's certificate acted as the name's new user](replay-misses-reuse-of-inactive-entry.md)
- [After a restore, a new hire got the groups of its name's former owner](replay-misses-user-rename.md)
- [`replay-audit` revived the tokens that a sign-out beyond the limit had revoked](replay-omits-sign-out-cutoff.md)
- [Beside the third release, the receipt of a replay applied to a later data loss](replay-receipt-outlives-loss.md)
- [`replay-audit` put a deleted condition again, which revived its grants](replay-recreates-deleted-condition.md)
- [`replay-audit` refused the export after a second restore of one backup](replay-refuses-export-after-second-restore.md)
- [`replay-audit` refused the export if a surviving log ended with an uncommitted write](replay-refuses-export-after-uncommitted-entry.md)
- [`replay-audit` refused an export that ends before uncommitted entries](replay-refuses-export-that-ends-at-fork.md)
- [A replay locked out the recovery certificate through another letter case](replay-refuses-recovery-spelling.md)
- [The replay could not put a deny rule with a name that version 0.5.0 had accepted](replay-refuses-rule-of-earlier-release.md)
- [A lost user that shared an external ID could not be offboarded](replay-skips-shared-external-id.md)
- [`replay-audit` stopped at the removal of the last admin](replay-stops-at-last-admin.md)
- [A restore stopped at "may have a retired key", and both remedies failed](replay-suspects-replaced-voter.md)
- [`replay-audit` repeated the widening of a condition](replay-widens-condition.md)
- [A restore admitted a suspended user's other letter cases](replayed-suspension-of-lost-user-is-exact.md)
- [In report-only mode, Caddy and Kubernetes refused requests while the cluster could not decide](report-only-refuses-in-outage.md)
- [A request form granted parts that it never showed](request-form-grants-unseen-parts.md)
- [A pod's memory for requests followed the cores of its host](request-memory-ignores-container-limit.md)
- [A reset socket crashed a replica or its check process](reset-socket-crashes-replica.md)
- [A restart of all nodes dropped a replacement without a quorum](restart-drops-pending-replacement.md)
- [A restart made a replica trust `continuous` again](restart-forgets-freeze.md)
- [A restart during a clock outage revived expired credentials](restart-revives-expired-credential.md)
- [A restarted follower continued after an unsynced segment](restarted-writer-continues-unsynced-segment.md)
- [After a restore, another spelling of a suspended user was accepted](restore-admits-spelling-of-activated-user.md)
- [A restore deleted the archive by the backup's retention](restore-deletes-archive-by-old-retention.md)
- [A restore entry of version 0.5.0 could give another trust record when it was repeated](restore-entry-omits-included-retirement.md)
- [After a restore, a new hire inherited from a user that the backup lacked](restore-forgets-active-user.md)
- [After a restore, a former user's certificate acted as the new user](restore-forgets-former-user.md)
- [A restore to an earlier time readmitted a retired server key](restore-forgets-retired-server-key.md)
- [After a restore, a new SCIM group got the grants of a handed-over one](restore-gives-handed-over-group-to-new-group.md)
- [A restore could end without an admin](restore-leaves-no-admin.md)
- [A restore did not sync the audit segments that it linked](restore-links-unsynced-audit-segments.md)
- [After a restore, a person escaped an earlier suspension](restore-unlinks-earlier-suspension.md)
- [After a restore, a person escaped an admin's suspension under a new name](restore-unlinks-suspension-from-person.md)
- [A restored disk overrode the nodes that `node sync` had written](restored-disk-ignores-node-sync.md)
- [A restored node widened an authority's scope again](restored-file-widens-scope.md)
- [A follower that was restored from a snapshot made the prefix unusable](restored-follower-corrupts-bucket.md)
- [A restored node served its status to a revoked certificate](restored-node-serves-status.md)
- [A resumed import gave access to a reused name](resumed-import-gives-access-to-reused-name.md)
- [A voter that resumed its Raft ID dropped the nodes that `node sync` had written](resumed-voter-ignores-node-sync.md)
- [A resumed watch silently omitted a scope that its caller had lost](resumed-watch-hides-lost-scope.md)
- [`node retire-keys` retired a certificate that was in use](retire-keys-retires-certificate-in-use.md)
- [Retiring a root refused nobody if its intermediate was trusted too](retired-root-above-intermediate.md)
- [A voter's retired key worked again after a data loss](retired-voter-key-after-data-loss.md)
- [A batch that repeated an atomic write exhausted a replica's memory](retried-atomic-writes-exhaust-memory.md)
- [Retries of a successful batch evicted the archived log](retries-evict-log-archive.md)
- [A retry at another release returned another count](retry-counts-differently-across-releases.md)
- [The retry of a batch failed a successful revocation](retry-fails-successful-revocation.md)
- [Below a reserve, the retry of a successful grant was reported as refused](retry-is-refused-below-reserve.md)
- [Open: a retry's report omits a grant that expired during a clock outage](retry-omits-grant-expired-in-outage.md)
- [The retry of a removal changed after a purge](retry-report-changes-after-purge.md)
- [Open: a retry returns the original outcome for only an hour](retry-window-is-one-hour.md)
- [A returning voter ended the cover of a step back](returning-voter-ends-covered-step-back.md)
- [A reused name refuses backdated tokens for five minutes](reuse-refuses-backdated-token.md)
- [In format 5, `apply` searched the audit log once for each new user](reuse-search-repeats-for-each-user.md)
- [A new action set revived the grants of a pruned one](reused-action-set-revives-grants.md)
- [A reused name read the former user's ended grants](reused-name-reads-former-grants.md)
- [Behind a load balancer, a busy client's revokes stayed at a replica that was cut off](revocation-connection-stays-at-failed-replica.md)
- [Revoking a certificate also refused another authority's](revocation-ignores-issuer.md)
- [A revocation ran twice after a data loss](revocation-runs-twice-after-data-loss.md)
- [A revocation during a clock outage was purged early](revocation-without-clock-is-purged-early.md)
- [A revoke waited 9 s behind its own caller's checks](revoke-behind-own-checks.md)
- [After a revoke, a long `--kill-delay` outlasted the expiry](revoke-extends-kill-delay.md)
- [A revoke waited for a free stream of its connection](revoke-waits-for-a-free-stream.md)
- [A revoked certificate spent its subject's memory, and wrote to the log](revoked-certificate-spends-resources.md)
- [Revoked delegations kept another subject's wildcard shapes](revoked-delegations-keep-shapes.md)
- [After a data loss, a revoked grant returned under another ID](revoked-grant-returns-under-another-id.md)
- [While a nested tenant had no role, the outer tenant's issuer joined its groups](role-removal-exposes-nested-tenant.md)
- [A rolling update of the Helm chart could cost the quorum](rolling-update-costs-quorum.md)
- [A rotated peer key voided `saved_mark_beyond_restore`](rotated-key-voids-saved-mark.md)
- [A rotation of all keys left a gap in the log of `backup follow`](rotation-leaves-gap-in-followers-log.md)
- [During a rotation of keys, the newest backup counted as possibly forged](rotation-makes-backups-untrusted.md)
- [The runbook's blocks continued after a refused command](runbook-continues-after-refusal.md)
- [The runbook gave the lost cluster's trust record to the restored one](runbook-relabels-trust-record.md)
- [The runbook's restore failed on the way back to version 0.5.0](runbook-restore-fails-with-earlier-version.md)
- [A scheduled `apply` gave a leaver's rights to a new hire](scheduled-apply-gives-leavers-role-to-new-hire.md)
- [Large SCIM requests exhausted a replica's memory](scim-bodies-exhaust-memory.md)
- [The first provisioning of a suspended person revoked access](scim-first-provisioning-counts-as-reuse.md)
- [An invalid replacement discarded a removal of the same request](scim-invalid-replacement-discards-removal.md)
- [A profile update lifted another provisioner's suspension](scim-lifts-other-provisioners-suspension.md)
- [SCIM lifted another provisioner's suspension from before the upgrade](scim-lifts-suspension-from-format-3.md)
- [A deactivation with the path `/active` reported success](scim-malformed-path-reports-success.md)
- [A new hire inherited a leaver's roles and groups](scim-new-hire-inherits-access.md)
- [SCIM answered Entra ID's reference query with 400](scim-refuses-reference-query.md)
- [SCIM refused a second user with the same `externalId`](scim-refuses-shared-external-id.md)
- [A rename suspended the last admin](scim-rename-suspends-last-admin.md)
- [An earlier PUT of a group undid a removal](scim-replacement-undoes-removal.md)
- [A SCIM request that waited at a stalled node undid a later offboarding](scim-request-at-stalled-node-undoes-offboarding.md)
- [A returning user inherited another person's suspension](scim-returning-user-inherits-suspension.md)
- [A reused entry gave an admin's suspension to the wrong person](scim-reused-entry-misplaces-suspension.md)
- [GET and PUT made a time-limited membership permanent](scim-round-trip-makes-membership-permanent.md)
- [GET and PUT ended memberships that GET did not show](scim-round-trip-removes-hidden-members.md)
- [A user that was created again before its deletion escaped a suspension](scim-shared-external-id-escapes-suspension.md)
- [A stalled SCIM request added a member that a later PUT omitted](scim-stalled-request-adds-omitted-member.md)
- [A suspension after the deletion did not follow the user](scim-suspension-after-deletion.md)
- [An earlier profile update undid a deactivation](scim-update-undoes-deactivation.md)
- [A scoped watch omitted two kinds of change that ended access](scoped-watch-omits-ends-of-access.md)
- [The SDK trusted an expired or replaced server key](sdk-trusts-ended-server-key.md)
- [An audit search listed the end of one membership several times](search-lists-membership-end-twice.md)
- [`--returning` for a new hire's second account reinstated a leaver's certificate](second-account-joins-earlier-holder.md)
- [An operation ID from between two clock steps ran again](second-clock-step-reopens-ids.md)
- [A second version of an entry was applied](second-entry-escapes-comparison.md)
- [Five machines from before the first boot founded an empty cluster](second-first-boot.md)
- [A second login hid the first from logout](second-login-escapes-logout.md)
- [The second removal of a target in one log entry had no ends by cascade](second-removal-in-entry-has-no-cascade.md)
- [After two replays, a renamed and deactivated user's token worked in another letter case](second-replay-admits-renamed-leaver.md)
- [After a return to version 0.4.0, a second replay removed a member again](second-replay-after-downgrade-removes-member.md)
- [A second `replay-audit` ended grants that were issued after the first](second-replay-ends-later-grants.md)
- [The replay of a longer export kept the shorter one's audit retention](second-replay-keeps-earlier-retention.md)
- [Below format 4, a second replay repeated removals and ended later access](second-replay-repeats-unaudited-removals.md)
- [A second replay skipped a deny rule that the first could not put](second-replay-skips-deny-rule.md)
- [After two replays, an import gave a revoked subject its rows](second-replay-skips-import-block.md)
- [A second replay suspended a reinstated subject](second-replay-suspends-again.md)
- [A second restore with `--until` ended silently at the first one](second-until-ends-at-first-restore.md)
- [A person approved their own request in another letter case](self-approval-in-other-case.md)
- [The manual's registration of the servlet filter left every WebSocket unchecked](servlet-filter-misses-websockets.md)
- [An open session delayed each restart of an agent](session-delays-agent-restart.md)
- [The end of a session restarted a PostgreSQL server that was process 1](session-end-restarts-postgresql.md)
- [A session ends after the acknowledgement of its revoke (open)](session-ends-after-its-revoke.md)
- [A stall near a takeover ended a valid session](session-ends-at-takeover.md)
- [A session that started just before a takeover ended as `EXPIRED` if Explain was slow](session-expires-after-slow-explain.md)
- [A session outlived a revoke by 2.3 s after earlier connection resets](session-extra-timeout-never-decays.md)
- [After a step ahead of the witnesses, a session outlasted the checks](session-ignores-covered-step.md)
- [A session ended although a scheduled grant started just before its expiry](session-misses-short-overlap.md)
- [A session with a long grace period ran past a known expiry](session-outlives-known-expiry.md)
- [A suspended user's own session ran for the grace period](session-outlives-own-suspension.md)
- [A session outlived the role of its caller](session-outlives-role-of-its-caller.md)
- [Open: a test program saw four sessions end after their expiry](session-seen-after-its-expiry.md)
- [The sessions' watches kept the replicas saturated after a fault](session-watches-saturate-replicas.md)
- [A session without a standby ended late when its site's replicas were cut off](session-without-standby-ends-late.md)
- [An action set with the name of a denied action blocked a file](set-name-blocks-a-deny-rule.md)
- [No replica started with two Kubernetes clusters that have the default issuer](shared-kubernetes-issuer-stops-replicas.md)
- [Two clients sent the same refresh token](shared-token-source-refreshes-twice.md)
- [Checks failed at a shedding replica while another site was idle](shed-checks-stay-in-site.md)
- [An admitted step or a past freeze shifted the step limits](shifted-step-limits.md)
- [Short freezes of one machine at a time added up to a step](short-freezes-accumulate.md)
- [The replay of a shorter export undid a repeated rename](shorter-replay-undoes-rename.md)
- [A run that shortened a `ttl` undid a concurrent revoke](shorter-ttl-undoes-a-revoke.md)
- [A graceful stop closed JSON connections without notice](shutdown-close-unannounced.md)
- [A graceful stop reset a valid gRPC call](shutdown-exposes-replayed-reset.md)
- [A sign-out's cutoff left an earlier token with a later expiry valid](sign-out-cutoff-misses-longer-token.md)
- [A sign-out left tokens valid](sign-out-misses-tokens.md)
- [A withdrawn signing key had no end, and a restart lost the valid ones](signing-key-age.md)
- [A signing key that was replaced under the same ID refused all new tokens](signing-key-replaced-under-same-id.md)
- [A silent identity provider blocked calls and `Close`](silent-provider-blocks-calls.md)
- [A broken link excluded healthy voters](site-link-excludes-healthy-voters.md)
- [Checks waited for the hedge budget at the loss of their site](site-loss-delays-checks.md)
- [Slewed ticks could raise a baseline above true time](slewed-ticks-raise-baseline.md)
- [A slow check ended a valid session early](slow-check-ends-session.md)
- [One slow disk made every cold start time out](slow-disk-prevents-cold-start.md)
- [One slow disk prevented every election](slow-disk-prevents-election.md)
- [Slow evaluations ended all valid sessions of a client](slow-evaluation-ends-all-sessions.md)
- [A slow first `Explain` denied a session 2 s before its expiry](slow-first-explain-advances-expiry.md)
- [On a slow link, the Go client abandoned each large call until its timeout](slow-link-abandons-large-calls.md)
- [A voter that was absent for over 12 s did not catch up while writes continued](slow-restart-under-load.md)
- [A slow voter beside a lost one prolongs the stall of writes (partly fixed)](slow-voter-prolongs-stall.md)
- [A small step of all witnesses allowed expired grants](small-common-step.md)
- [A small right of a new hire made `apply` and Terraform give it the leaver's right](small-right-is-widened-to-leavers.md)
- [Voters that split evenly gave different answers, and an outvoted one discarded its store](split-outcomes-undetected.md)
- [Repeated split votes left a connected majority without a leader for 20 s](split-votes-prolong-election.md)
- [An SSH account could leave processes to cron or systemd](ssh-account-evades-the-recipe.md)
- [`PAMServiceName` in a `Match` block passed the SSH recipe's guard](ssh-match-block-skips-admission.md)
- [A staged replacement made every command for its node fail](staged-node-fails-precondition.md)
- [A replacement without a quorum was not committed](staged-replacement-not-committed.md)
- [A replacement without a quorum was dropped if the running nodes had missed new keys](staged-replacement-of-unknown-keys.md)
- [An old MANIFEST under a running replica yielded a stale backup](stale-image.md)
- [A running replica answered from a table with earlier contents](stale-table-under-running-replica.md)
- [A table with an earlier table's bytes gave a wrong allow](stale-table.md)
- [A stall after a reboot counted as a freeze](stall-counts-as-freeze.md)
- [Stalled calls, health probes and reflection still escaped the memory limits](stalled-calls-outlive-token.md)
- [A stalled SCIM creation undid the deletion of its user](stalled-creation-undoes-deletion.md)
- [One stalled response of the storage stopped all uploads](stalled-storage-response.md)
- [Standbys without a link to the leader never returned](standby-without-leader-link.md)
- [`StartSession` discarded an `Explain` that arrived in time](start-discards-late-explain.md)
- [A start on a disk without free inodes panicked](start-panics-on-full-disk.md)
- [Without a quorum, the status calls of many clients made `confirm-disks` time out](status-calls-block-recovery.md)
- [Status did not say that a voter waited for its sync leases](status-omits-sync-lease-wait.md)
- [A step needed two confirmations while a voter was down](step-needs-two-confirmations.md)
- [The cluster followed a step of three witnesses once it had lasted 2,000 times its size](step-of-three-witnesses-is-followed.md)
- [A small step of three of five witnesses, or of three or four of six, stopped every node](step-of-three-witnesses-stops-cluster.md)
- [The refusal of a step ended without an admin](step-refusal-ended.md)
- [Stepped witnesses confirmed a drifting one](stepped-witnesses-confirm-drift.md)
- [A review of reused subjects, operation IDs, sealing and early commits](storage-and-reuse-review.md)
- [The gRPC stream interceptor ended a stream when a scheduled grant took over](stream-ends-at-takeover.md)
- [A guarded gRPC stream with a gap ended with OK](stream-gap-looks-complete.md)
- [A person read the reason for their own offboarding](subject-reads-offboarding-reason.md)
- [A subject's revocation stayed stored after its grants were purged](subject-revocation-outlives-purge.md)
- [A subordinate authority escaped its scope by sending its own certificate](subordinate-authority-scope.md)
- [After the loss of the leader's site, another site decided no check until the election](survivor-lacks-last-commit.md)
- [A person stayed admitted after it had gained a suspended name](suspended-name-joins-admitted-person.md)
- [A person that gained a suspended name in another letter case kept its access](suspended-spelling-joins-admitted-person.md)
- [Open: a suspension from before the upgrade stays exact](suspension-from-format3-is-exact.md)
- [A suspension missed a token's subject that had never requested access](suspension-misses-writing-token-subject.md)
- [A suspension did not cross between a person and the subject of its token](suspension-of-token-name-misses-person.md)
- [The retry of a SCIM user's suspension returned another report](suspension-retry-changes-report.md)
- [With a site down, a change to `may-freeze` stops the cluster](sync-leases-start-with-three-voters.md)
- [`node sync` could leave a `config.json` that the replica cannot read](sync-makes-config-unreadable.md)
- [A tainted deny rule failed every Terraform plan](tainted-deny-rule-fails-every-plan.md)
- [Terraform lifted a tainted deny rule whose name passed to another resource](tainted-rule-name-passes-to-another-resource.md)
- [`--take-ownership` left the memberships and grants with the former owner](take-ownership-leaves-memberships.md)
- [A takeover ended thousands of one client's sessions](takeover-ends-many-sessions.md)
- [Deleting an approver's former team voided the approval](team-deletion-voids-approval.md)
- [Leaving one of two teams ends requested access](team-move-ends-requested-access.md)
- [A tenant's issuer joined the groups of a tenant whose prefix started with its own](tenant-prefixes-overlap.md)
- [A candidate led one term twice, and an acknowledged revoke was lost](term-led-twice.md)
- [Terraform lifted a deny rule that both configurations declared](terraform-count-lifts-deny-rule.md)
- [Terraform cannot destroy a deny rule that the configuration has at another address (partly open)](terraform-destroy-fails-for-moved-deny-rule.md)
- [Terraform gave a leaver's rights to the next user of its name after drift or a changed key](terraform-drift-accepts-a-reuse.md)
- [In Terraform, an ended membership removed a later one](terraform-ended-shift-removes-current-shift.md)
- [In Terraform, an invalid pattern destroyed the working grant](terraform-invalid-pattern-destroys-grant.md)
- [Terraform lifted a deny rule while it renamed it](terraform-lifts-renamed-deny-rule.md)
- [After a restore, Terraform did not end a membership that it had shortened](terraform-loses-restored-membership.md)
- [Terraform created two deny rules with one name](terraform-overwrites-deny-rule-of-same-name.md)
- [A Terraform plan did not warn that removing a requester ends running access](terraform-plan-omits-end-of-running-access.md)
- [Terraform gave a leaver's rights to the next user of its name when it created an object again](terraform-recreation-accepts-a-reuse.md)
- [Terraform refused a grant beside one with a shorter `ttl`](terraform-refuses-a-longer-grant.md)
- [Terraform reported an entitlement's update as done, and wrote nothing](terraform-skips-entitlement-update.md)
- [After an unknown outcome, Terraform's `destroy` left memberships and roles](terraform-unknown-outcome-leaves-a-role.md)
- [A Terraform update left neither object](terraform-update-exceeds-authority.md)
- [A test's `context` altered dates and numbers with leading zeros](test-context-alters-text.md)
- [On the test server, a lookup beside a write failed for lack of a clock](test-server-read-lacks-clock.md)
- [The test server refused past lookups an hour after a removal](test-server-refuses-past-lookups.md)
- [Rolling freezes stopped six voters for 7 s](thawed-voter-is-a-third-fault.md)
- [After three freezes, checks allowed an expired grant](three-freezes-confirm-old-evidence.md)
- [Three or more memory images serve their old state (open)](three-images-serve-old-state.md)
- [Three witnesses agree on a wrong time (partly fixed)](three-wrong-witnesses.md)
- [Any caller could make a replica compile a huge ticket pattern](ticket-pattern-compiled-before-its-limit.md)
- [A requester stalled every revoke with an accepted ticket pattern](ticket-pattern-stalls-apply.md)
- [`UseTokenFile` discarded its token while the file was rewritten](token-file-rewrite-fails-calls.md)
- [A group at the identity provider had the roles of a certificates' group](token-group-has-certificate-roles.md)
- [`token_issuers` refused every token whose `azp` was not its audience](token-issuer-refuses-authorized-party.md)
- [A name from a token joined its person with the next SCIM user of that name](token-name-joins-its-next-user.md)
- [A copied ID token stayed valid after the sign-out](token-outlives-logout.md)
- [`UseTokenSource` sent an expired ID token](token-source-sends-expired-token.md)
- [A user's other spelling escaped the rules of suspension and reuse](token-spelling-escapes-directory-rules.md)
- [The tolerated failures counted outvoted witnesses](tolerance-counts-outvoted-witnesses.md)
- [`apply` omitted an item that had changed since its revoke](tombstone-withholds-a-changed-item.md)
- [`exec` took seconds to exit if its traced command had many threads](traced-threads-delay-exec-exit.md)
- [The tracing of `exec` truncated the output of its command](tracing-truncates-output.md)
- [Behind Traefik, a paused replica cost every request 10 s](traefik-handshake-timeout.md)
- [Behind Traefik, conditions saw 127.0.0.1 as every client's address](traefik-hides-client-address.md)
- [Any local process could query decisions through Traefik](traefik-internal-entry-point.md)
- [Users got 404 while Traefik reloaded its configuration](traefik-reload-refuses-users.md)
- [Audit trails omitted the end of access through a group](trail-omits-ends-through-groups.md)
- [A replica without space for a second state fetched images without a pause](transfer-without-space.md)
- [A gRPC stream that lost its access ended with OK](truncated-grpc-stream-looks-complete.md)
- [Partly open: a response that the Python or Java middleware ends can look complete](truncated-response-looks-complete.md)
- [The trust record forgot old retirements](trust-record-forgets-retirements.md)
- [A client with two load balancer addresses stayed at a site that was cut off](two-balancer-addresses-stay-at-lost-site.md)
- [Two reboots made all five voters follow a step](two-reboots-lose-baseline.md)
- [After two restores, a new group got the grants of a renamed one](two-restores-give-new-group-old-grants.md)
- [After two restores, a deleted user was active again, and a new hire inherited its role](two-restores-revive-deleted-user.md)
- [After two restores, a member that SCIM had removed was allowed again](two-restores-revive-membership.md)
- [Two stepped witnesses stop revokes while a voter is missing](two-steps-stop-revokes.md)
- [A voter that had not applied its own swap blocked a cold start](unapplied-swap-blocks-cold-start.md)
- [The unary interceptor delivered a response after the revoke](unary-response-after-revoke.md)
- [`apply` refused an unchanged file whose entitlement omitted its approvals](unchanged-file-is-refused-for-omitted-approvals.md)
- [Three statements of an operator were never checked](unchecked-operator-statements.md)
- [An uncommitted move of a cold start's founder stopped all five voters](uncommitted-move-of-founder.md)
- [SCIM could not activate a user with 32 unconfirmed activations](unconfirmed-activations-block-scim.md)
- [One batch of a group's administrator stalled all revocations](underweighted-batch-stalls-revocations.md)
- [While baselines lagged, an undone step ahead counted as a step back](undone-step-ahead-counts-as-step-back.md)
- [Unequal steps back of the witnesses grow](unequal-steps-back-grow.md)
- [Eight observations under load without a proven cause](unexplained-load-observations.md)
- [Unfinished gRPC checks on an event loop were charged to nobody](unfinished-loop-calls-uncharged.md)
- [Terraform lifted a deny rule whose name passed to a resource with an unknown name](unknown-name-lifts-deny-rule.md)
- [The holder of a certificate and a sign-in could approve their own request](unlinked-certificate-approves-own-request.md)
- [A returning replica could start an unneeded cold start](unneeded-cold-start.md)
- [Session streams whose client did not read exhausted a replica's memory](unread-session-streams-exhaust-memory.md)
- [One unread response made a replica refuse every caller](unread-write-response-refuses-others.md)
- [A restore ignored an unreadable part with the newest entries](unreadable-part-ends-restore-early.md)
- [A CA file that could not be recorded kept its earlier scope](unrecordable-scope-never-applies.md)
- [An unrelated group's deletion ended valid sessions](unrelated-change-ends-sessions.md)
- [An unrelated revoke delayed the end of a revoked session](unrelated-revoke-delays-session-end.md)
- [A restore to a time silently ended at an earlier recovery](until-follows-abandoned-history.md)
- [`--until` refused a directory whose follower had continued through a restore](until-refuses-directory-after-restore.md)
- [The update hook admitted a second release while the first restarted its check replicas](update-hook-ignores-check-replicas.md)
- [Open: the update hook admits a second release if the first one's check replica restarts for over 2 minutes](update-hook-misses-a-slow-restart.md)
- [An update of a user that had not started yet kept its certificate suspended](update-of-staged-user-keeps-links-suspended.md)
- [Format 6 deleted a certificate's approval, and refused those for a service account](upgrade-deletes-approval-of-unknown-holder.md)
- [The upgrade joined two accounts without extending the suspension of one](upgrade-joins-accounts-without-suspension.md)
- [The first activation of a user from before format 5 made its rights dormant](upgrade-makes-first-activation-dormant.md)
- [A suspension of a deleted account from before format 5 missed the present one](upgrade-omits-deleted-account.md)
- [The upgrade ended the grants of only about 32,000 letter cases](upgrade-runs-out-of-positions.md)
- [The upgrade did not extend a suspension if SCIM had ever activated the user](upgrade-skips-suspension-after-activation.md)
- [The upgrade did not extend the suspension of a user that version 0.2.0 had deleted](upgrade-skips-user-deleted-in-format-2.md)
- [An upgrade step broke reinstatements until the last node was upgraded](upgrade-step-breaks-reinstatements.md)
- [The upgrade suspended the link of a user whom an admin had reinstated](upgrade-suspends-link-of-reinstated-user.md)
- [The upgrade suspended the certificate of a renamed, active user](upgrade-takes-rename-for-offboarding.md)
- [An upgraded agent failed every check with a context on replicas of version 0.4.0](upgraded-agent-sends-context-to-old-replica.md)
- [An upgraded node refused the retry of an executed write](upgraded-node-refuses-retry.md)
- [A second account of a user from before format 5 was another person](upgraded-user-misses-second-account.md)
- [One unrelated deny rule ended every request in the Go middleware](url-check-scans-every-rule.md)
- [Another spelling of a path evaded a deny rule behind every proxy](url-spelling-evades-deny-rule.md)
- [`audit verify --complete` accepted an export without its start](verify-accepts-removed-start.md)
- [`backup verify` of a bucket failed while the follower ran](verify-fails-beside-upload.md)
- [`backup verify` accepted a directory that `backup restore` refused](verify-ignores-audit-archive.md)
- [A very fast voter ended credentials early on all five](very-fast-voter-expires-credentials.md)
- [A void approval counted again](void-approval-counts-again.md)
- [Three reboots admitted a step if the other two voters were late](wait-for-lost-baseline-times-out.md)
- [A watch's cursor expired after 128 MiB of audit records](watch-cursor-expires-early.md)
- [A watch ended when its first token expired](watch-ends-with-first-token.md)
- [A watch could not start while a site was silent](watch-fails-with-silent-site.md)
- [A watcher missed the expiry of a membership](watch-misses-membership-expiry.md)
- [The manual's rules for a watch kept a connection open after a scheduled deny rule had started](watch-rules-miss-scheduled-deny-rule.md)
- [Watches took all streams of a connection](watches-exhaust-connection.md)
- [The webhook lost break-glass messages, and a leader without the setting sent none](webhook-drops-break-glass-message.md)
- [The webhook kept retrying on a silent HTTP/2 connection](webhook-retries-on-dead-connection.md)
- [Messages that timed out starved newer ones](webhook-timeouts-starve-new-messages.md)
- [The SDK could not list roles, suspensions or revoked certificates on version 0.4.0](whole-list-fails-on-earlier-nodes.md)
- [One faulty timebase disabled the step limits of all voters](wide-baseline-adopted.md)
- [During a step back with a site down, one freeze stopped the two voters that kept running](wide-baseline-stops-voters.md)
- [A check that waited for its lease got a needlessly wide interval](wide-interval-after-lease-gap.md)
- [An interrupted `apply` left a wider action set under an entitlement's former terms](wider-set-precedes-entitlement-update.md)
- [A restart directly after that of the witness lost the baseline](witness-restart-invalidates-saved-baseline.md)
- [A gRPC client got an error for a batch that had taken effect](write-response-exceeds-message-limit.md)
- [Open: a sign-out cutoff of a wrong time refuses its subject's new tokens](wrong-time-cutoff-refuses-new-tokens.md)
- [One young memory image undid a revoke](young-image-undoes-revoke.md)
- [Zeros in one decision log hid all decisions from `audit decisions`](zeros-hide-rest-of-decision-logs.md)
