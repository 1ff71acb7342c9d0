# The Java iterators dropped the null values of a context

Found by a model that tested version 0.5.0.

- **Symptom.** `iterateResources` returned nothing where `listResources` returned a resource.
- **Cause.** The request became a JSON tree, whose nulls Gson omits when it writes the tree.
- **Fix.** Every request is written from its tree, with nulls.
- **Test.** `testIteratorKeepsNullValues` in `ClientTest.java`.
