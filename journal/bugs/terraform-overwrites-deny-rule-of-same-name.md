# Terraform created two deny rules with one name

Found by a model that tested version 0.5.0.

- **Symptom.** Both creations succeeded, and one overwrote the other.
- **Cause.** Parallel creations each read before either wrote.
- **Fix.** The provider locks an item's key, and creates rules and sets with `create_only`.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
