package apierror

// MetadataSuspendedSubject names the caller in the refusal of a suspended one.
const MetadataSuspendedSubject = "suspended_subject"
