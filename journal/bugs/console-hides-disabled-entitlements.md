# No page said that a suspension disables entitlements

Found by an independent model tester of the console.

- **Symptom.** A suspended issuer's break-glass entitlement was shown as "Granted at once", and every request failed.
- **Cause.** Only the write evaluated the author.
- **Fix.** `ListEntitlements` reports a suspended author or a lost scope, and the list and both forms show it. The suspension's form names what it disables, also for a last approver.
- **Cost.** Two more reads for the suspension form.
- **Test.** `TestPagesSayThatASuspensionDisablesAnEntitlement`
