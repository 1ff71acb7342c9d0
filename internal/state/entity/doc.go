// Package entity defines grants, entitlements and access requests as the state holds them, and converts them to their API forms.
// It does not read the store.
package entity
