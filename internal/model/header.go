package model

// RefusesEmptyActionsHeader is the gRPC header by which the SDK states that it refuses an access request with an empty list of actions.
// It has the effect of RequestAccessRequest.all_actions, but a node of version 0.4.0 does not copy it into the log.
const RefusesEmptyActionsHeader = "grantd-refuses-empty-actions"

// MaxResponseBytesHeader is the gRPC metadata in which a client declares that it accepts responses of more than 4 MiB.
const MaxResponseBytesHeader = "grantd-max-response-bytes"

// UnscopedRolesHeader is the gRPC header by which a caller states that each role of the call that has no scopes is meant for all resources.
const UnscopedRolesHeader = "grantd-allows-unscoped-roles"

// ReadsExclusionsHeader is the gRPC header by which a caller states that it reads the exclusions and the denied actions of a lookup.
const ReadsExclusionsHeader = "grantd-reads-exclusions"

// GrantsAtOnceHeader is the gRPC header that has the effect of grants_at_once for each entitlement of a call.
// A node of version 0.5.0 ignores it, but would refuse that field.
const GrantsAtOnceHeader = "grantd-grants-at-once"
