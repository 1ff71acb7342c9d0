// Package validation has the rules for request fields that several writes and queries share. No rule depends on the state.
package validation
