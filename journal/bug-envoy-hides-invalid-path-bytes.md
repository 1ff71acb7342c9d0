# Envoy hid invalid UTF-8 in a path from the check

A model found it by reading Envoy's source. No Envoy was available, so it is unknown whether its codecs pass such a path.

- **Symptom.** `/public/<C0 AE C0 AE>/admin` is checked as `public/!!!!/admin`, and an application that decodes overlong UTF-8 serves `/admin`.
- **Cause.** Envoy replaces each invalid byte with `!` in the check alone.
- **Fix.** The adapter refuses `!!`, because an overlong sequence has at least two bytes, and a path that is ambiguous without its `!`.
  Refusing every `!` was rejected, because browsers do not encode it. A single invalid byte within a name is therefore still checked as `!`, in the same segment. That is a trade-off: a grant on the name with a real `!` also admits it.
- **Cost.** Behind Envoy, a real `!!` or a segment `!` must be percent-encoded.
- **Test.** `TestPathIsRefusedIfEnvoyMayHaveHiddenATraversal`; `TestKnownIssueEnvoyHidesOneInvalidByteWithinAName` is expected to fail.
