# A lookup omitted a path while writes stalled

- **Symptom:** a grant started during a stall, and a membership on its path was waiting for its renewal. A check waited, but a lookup answered without that access.
- **Cause:** the lookup compared the present with the last time whose expiries are final. The path was valid at neither.
- **Fix:** the second lookup judges ends by that earlier time, and starts by the present. A start alone no longer makes a lookup wait.
- **Test:** `TestQueriesWaitForARenewableMembershipOfAGrantThatStartsInTheStall`.
