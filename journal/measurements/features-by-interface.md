# The features of version 0.5.0 through each interface

## Method

The commit is ab663715. A dev cluster of five voters with the default round trips kept its data in memory-backed files. The cluster, its agent and the clients shared three cores with other work,
and **the machine's load average was 107 to 174 on 32 cores**. The figures are therefore upper bounds. They show how a time grows with its input, and do not rank the interfaces.

| | Grants with a condition | Members of one group | Deny rules | Conditions | Assertions | Writes of an atomic batch | Terraform resources |
|---|---|---|---|---|---|---|---|
| Small | 80 | 20 | 4 | 1 | 10 | 2 | 10 |
| Large | 40,000 | 10,000 | 1,000 | 1,000 | 5,000 | 100 | 200 |

The command line's times include the start of its process. JSON and Go call a replica, and the other SDKs call an agent.
A check is the median of 1,000 calls (9 on the command line), a write that of 9, and a lookup that of 3. A second `apply` and the small `test` and seed are medians of 3, and an empty start of 5. The rest ran once.

## Results

Each cell is small / large, in milliseconds.

| Operation | Command line | JSON | Go | Python | TypeScript | Java | OpenTofu |
|---|---|---|---|---|---|---|---|
| Check with a condition and deny rules | 153 / 137 | 0.4 / 0.4 | 0.1 / 0.1 | 1.6 / 3.9 | 3.8 / 4.4 | 2.2 / 4.9 | |
| Atomic batch | 268 / 332 | 107 / 143 | 124 / 157 | 100 / 189 | 122 / 166 | 131 / 214 | |
| Put a deny rule | 260 / 274 | 113 / 129 | 120 / 109 | 123 / 136 | 124 / 120 | 115 / 104 | |
| Put a condition | 244 / 246 | 127 / 134 | 120 / 117 | 138 / 113 | 105 / 138 | 111 / 140 | |
| List all subjects of the group's grant | 143 / 886 | 7 / 916 | 9 / 239 | 5 / 986 | 4 / 633 | 26 / 930 | |
| The same at a past time | 112 / 1,620 | 17 / 1,415 | 13 / 617 | 8 / 1,654 | 24 / 1,097 | 24 / 1,241 | |
| List one subject's resources | 120 / 77 | | | | | | |
| The same at a past time | 130 / 570 | | | | | | |
| First apply | 1,091 / 18,920 | | | | | | 1,237 / 7,807 |
| Second apply, or a plan without changes | 198 / 5,441 | | | | | | 755 / 3,182 |
| Renew every resource | | | | | | | 1,325 / 11,417 |
| Destroy | | | | | | | 1,224 / 9,957 |
| `test` | 234 / 10,322 | | | | | | |
| Start of `test-server` without a seed | 127 / 145 | | | | | | |
| The same with the file as its seed | 108 / 6,913 | | | | | | |
| Restore of an empty backup and the log of the whole run | 326 / 3,063 | | | | | | |

The start without a seed missed its 100 ms under this load; it used about 50 ms of CPU time. The cause of the 2 to 5 ms of a check through the agent was not examined.

## Times that grew faster than their input

The first three rows used a test server. The load differed between the runs before and after each fix, so compare the figures within a cell.

| Operation | Cause | Before | After |
|---|---|---|---|
| `audit decisions` for 1,000 and 4,000 purged grants | One search of the audit log for each grant | 26 s and over 100 s; 1.6 s and 5.2 s for live grants | 0.4 s and 1.0 s; 0.3 s and 0.9 s for live grants |
| Terraform's renewal of 400 memberships beside 4,000 groups | Each update created all groups in memory to validate itself | 58 s; their creation took 8 s | 9 s; their creation took 5 s |
| `apply` of 1,000 reused group names beside 20,000 grants | A sort of all keys for each name | 13.3 s; 2.2 s for new names | 3.1 s; 2.7 s for new names |
| First `apply` of 4,000 deny rules to the cluster | Each put examines all rules and counts a step for each. This is from the code, without a profile. | `OUTCOME_UNKNOWN` after about 2,000 rules | 16 s, without an error (30eafbfe) |

The last cost remains quadratic, up to the limit of 4,096 rules. `apply` now sends 25 rules in a batch. Four successive JSON batches of 1,000 rules took 0.9 s, 11 s, 29 s and over 40 s,
while concurrent revokes during the first three took at most 0.6 s.
