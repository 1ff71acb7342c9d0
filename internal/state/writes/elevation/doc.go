// Package elevation implements the writes of entitlements, and of the access requests that they permit.
package elevation
