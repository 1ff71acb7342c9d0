# `node retire-keys` retired a certificate that was in use

Found by a model that tested version 0.5.0.

**Symptom.** After a `node rotate --keys tls` that was never installed, the command retired the present server key of a stopped node. The SDK then refused that node.

**Cause.** A missing status counted as a node that presents none of the earlier keys.

**Fix.** The command retires no server key unless that node has reported its own, and then says to repeat it. `node replace` still retires all keys of a machine that is gone.

**Test.** `TestRetireKeysKeepsTheServerKeysOfANodeThatDoesNotAnswer`.
