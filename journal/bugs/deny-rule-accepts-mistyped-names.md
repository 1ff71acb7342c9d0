# A deny rule accepted a comma or white space in a name, and denied nothing

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a rule with the action `deploy,delete`, or with a padded action or resource, was stored, and checks of `deploy` stayed allowed.
- **Cause:** `ValidateNewNames` had no case for deny rules.
- **Fix:** it checks the name, the resource and the actions of a rule, the name of a condition, and the subject of a quota.
- **Tests:** `TestEveryNameOfANewRightOrRuleRefusesPadding`, which pads each field of text in each kind of write.
