# A method in lowercase evaded a deny rule behind Caddy and Traefik

- **Found by:** a model that tested the enforcement points of version 0.5.0.
- **Symptom:** with a grant of `*` and a rule on `DELETE`, Flask ran its `DELETE` route for `delete /plans`.
- **Cause:** the method became the action unchanged, and Werkzeug converts it to uppercase.
- **Fix:** the proxy adapters and `NewPathMapping` refuse a method with a lowercase letter, as nginx does.
- **Test:** `TestNoSpellingOfARequestEvadesADenyRule`, `TestPathKeepsItsSpellingsBesideTheApplicationsContext`.
