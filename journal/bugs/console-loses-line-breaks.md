# An edit removed the line breaks of a description

Found by a model that tested the console of version 0.5.0.

- **Symptom.** Changing only the duration joined two lines.
- **Cause.** Browsers remove line breaks from an input.
- **Fix.** Any text with a line break gets a textarea, whose CRLF is converted back.
- **Test.** `TestEntitlementFormKeepsLineBreaks`, `TestPolicyPagesInChromium`
