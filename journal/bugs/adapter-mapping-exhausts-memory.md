# Long names in adapters' requests exhausted a replica's memory

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** An AuthZEN type of a million slashes took 35 MiB, which nothing charged. The Kubernetes webhook and the paths of proxies had the same cause.
- **Cause.** The text was split and escaped before its length was tested.
- **Fix.** `mapping.ValidateLength` precedes each mapping.
- **Test.** `TestOversizedEntityIsRefusedBeforeItIsMapped`, `TestOversizedAttributeIsRefusedBeforeItIsMapped`, `TestOversizedPathIsRefusedBeforeItIsSplit`.
