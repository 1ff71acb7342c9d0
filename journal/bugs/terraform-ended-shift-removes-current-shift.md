# In Terraform, an ended membership removed a later one

Found by a model that tested version 0.5.0.

- **Symptom.** Successive applies alternately created and removed a person's second shift.
- **Cause.** An ended resource stood for every record of its key.
- **Fix.** After its end, a membership stands only for the record whose ID it has stored, and a deny rule for none.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
