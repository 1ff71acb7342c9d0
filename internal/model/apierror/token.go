package apierror

// MetadataRevokedTokenID identifies the bearer token in the refusal of a revoked one.
const MetadataRevokedTokenID = "revoked_token_id"
