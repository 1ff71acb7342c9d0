# Envoy hid invalid UTF-8 in a path from the check

A model found it by reading Envoy's source. No Envoy was available, so it is unknown whether its codecs pass such a path.

- **Symptom.** `/public/<C0 AE C0 AE>/admin` is checked as `public/!!!!/admin`, and an application that decodes overlong UTF-8 serves `/admin`.
- **Cause.** Envoy replaces each invalid byte with `!` in the check alone.
- **Fix.** With `encode_raw_headers`, Envoy also sends the original bytes in the header `:path`. The adapter checks those, and the documented configuration sets it.
  Without that header, the adapter refuses `!!`, because an overlong sequence has at least two bytes, and a path that is ambiguous without its `!`.
- **Cost.** Without that header, a real `!!` or a segment `!` must be percent-encoded.
- **Remains.** Without that header, a single invalid byte within a name is checked as `!`, in the same segment. The request is then byte for byte that of a real `!`, which browsers do not encode, so a refusal would deny valid paths.
- **Test.** `TestRawPathHeaderDistinguishesInvalidBytesFromExclamationMarks`, `TestPathIsRefusedIfEnvoyMayHaveHiddenATraversal`; `TestKnownIssueEnvoyHidesOneInvalidByteWithinAName` is expected to fail.
- **Without raw headers.** Since 0.5.0 every path that contains `!` is refused. Refusing all such requests was rejected: a path without `!` had no invalid byte, so those deployments can keep working.
