// Package cascade finds, for the audit log, the grants that a revocation ended without naming them.
package cascade
