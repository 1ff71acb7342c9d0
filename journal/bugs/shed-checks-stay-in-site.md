# Checks failed at a shedding replica while another site was idle

The soak test showed it, and an independent model tester of the load found the cause.

- **Symptom.** With one replica of a site down and the other short of CPU, 15 to 19% of that site's checks failed with `OVERLOADED`.
- **Cause.** The move of a shed check was charged to the budget of hedges, which is a fifth of the requests. It also went to the nearest replica, even if that was shedding too.
- **Fix.** A shed check moves without a budget to the nearest connected replica that has no backlog, and has neither shed nor reported saturation for a second. In an overload of the whole cluster there is none, and the budget applies as before.
  Adding the shedding to a replica's cost was rejected on paper: all its clients would leave and return together.
- **Result.** A copy of the tester's load ran once on four cores with each SDK: 16,000 checks/s from 100 clients, `continuous`, b1 killed and b2 at 0.3 of a core. Of 323,000 checks, 127,937 failed before and 5,328 after.
  Those were all late, none an error. That is still over the tester's limit of 2,000, which is for 20 idle cores and 0.42 of a core.
- **The late checks.** New checks still went to the slow replica first. They now avoid it for a random 1 to 3 s after a backlog or a lost hedge, if another has spare capacity. That costs them a round trip between sites.
  A scaled load failed 198 of 194,000 instead of 2,959. On 20 cores with `independent_callers`, the tester's script failed 55 of 335,799, against 147 with the earlier SDK.
  Without that setting, each check takes a quorum round, and the script stops because 6,237 checks are late before its fault.
- **Cost.** A caller that floods one site now also uses its share of the idle ones.
- **Test.** `TestShedChecksMoveWithoutABudgetOnlyToSpareCapacity`, `TestNewChecksLeaveASlowReplicaOnlyForSpareCapacity`.
