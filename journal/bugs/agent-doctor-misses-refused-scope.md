# `doctor --agent` found no problem while the nodes refused the agent's scope

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the alert `GrantdAgentScopeNotReady` fired, but the command printed "No problem found" unless the agent got many checks meanwhile.
- **Cause:** it only sampled the agent's checks, and ignored `local_error` in its status.
- **Fix:** an error that both samples have is the finding `agent_forwarding`.
- **Test:** `TestIdleAgentWhoseScopeIsRefusedHasAFinding`.
