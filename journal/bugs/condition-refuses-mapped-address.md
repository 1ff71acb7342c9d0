# The manual's network condition refused the IPv4 clients of a dual-stack server

- **Found by:** a model that tried publicly reported faults of other products on version 0.5.0.
- **Symptom:** `cidr("127.0.0.0/8").containsIP(context.ip)` failed for `::ffff:127.0.0.1`, which is what Express reports.
- **Cause:** CEL's parser refuses an IPv4-mapped address.
- **Fix:** [from format 6](context-numbers-are-doubles.md), the argument of `containsIP`, `ip` and `isIP` is unmapped first.
- **Test:** `TestJSONValuesHaveTheirPlainMeaning`.
