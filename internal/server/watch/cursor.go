package watch

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
)

// A cursor ends with the scopes of its watcher, so that a resumed watch notices the loss of one as an open watch does.

const (
	scopeSeparator = "."
	// Scopes with more than maxScopeTextBytes together are each replaced by a digest, which matches only an equal scope.
	maxScopeTextBytes = 1 << 10
	scopeDigestBytes  = 8
	// digestPrefix starts no pattern, which has no control character. unlimitedScope stands for a role without scopes.
	digestPrefix, unlimitedScope = "\x00", "\x01"
)

var (
	unlimitedPermission = &access.Permission{IsUnlimited: true}
	errScopeLost        = apierror.NewForField(apierror.PermissionDenied, "cursor",
		"is from a watch of a scope that the caller no longer has; end the access in that scope, and watch without a cursor")
)

// canNameScopes reports whether every replica can parse a cursor with scopes.
func canNameScopes(reader *queries.Reader) bool {
	return reader.GetSummary().GetClusterFormat() >= migration.Format6
}

func computeScopeDigest(scope model.Pattern) string {
	digest := sha256.Sum256([]byte(scope.Text))
	return digestPrefix + string(digest[:scopeDigestBytes])
}

// formatScopes returns the end of a cursor for a watcher with permission.
func formatScopes(permission *access.Permission) string {
	if permission.IsUnlimited {
		return scopeSeparator + base64.RawURLEncoding.EncodeToString([]byte(unlimitedScope))
	}
	textBytes := 0
	for _, scope := range permission.Patterns {
		textBytes += len(scope.Text)
	}
	var suffix []byte
	for _, scope := range permission.Patterns {
		text := scope.Text
		if textBytes > maxScopeTextBytes {
			text = computeScopeDigest(scope)
		}
		suffix = base64.RawURLEncoding.AppendEncode(append(suffix, scopeSeparator...), []byte(text))
	}
	return string(suffix)
}

// parseCursor returns no scopes for a cursor from before cluster format 6.
func parseCursor(text string) (cursor queries.Cursor, scopes []string, failure *apierror.Error) {
	position, suffix, hasScopes := strings.Cut(text, scopeSeparator)
	if cursor, failure = queries.ParseCursor(position); failure != nil || !hasScopes {
		return cursor, nil, failure
	}
	textBytes := 0
	for encoded := range strings.SplitSeq(suffix, scopeSeparator) {
		scope, err := base64.RawURLEncoding.DecodeString(encoded)
		if isDigest := len(scope) == len(digestPrefix)+scopeDigestBytes && scope[0] == digestPrefix[0]; !isDigest {
			textBytes += len(scope)
		}
		if err != nil || len(scope) == 0 || textBytes > maxScopeTextBytes {
			return cursor, nil, apierror.NewInvalid("cursor", "%s is not the cursor of a watch response", model.Quote(text))
		}
		scopes = append(scopes, string(scope))
	}
	return cursor, scopes, nil
}

// coversScopes reports whether permission, which must have scopes, covers those of a cursor.
func coversScopes(permission *access.Permission, scopes []string) bool {
	if len(scopes) == 0 {
		return true
	}
	held := map[string]bool{}
	for _, scope := range permission.Patterns {
		held[scope.Text], held[computeScopeDigest(scope)] = true, true
	}
	return !slices.ContainsFunc(scopes, func(scope string) bool {
		return !held[scope] && (scope == unlimitedScope || strings.HasPrefix(scope, digestPrefix) || !permission.Covers(model.NewPattern(scope)))
	})
}
