// Package quota charges delegations and memberships to their issuers, and implements the write that sets a limit.
package quota
