package model

import "strings"

const (
	// MaxGroupDepth is the highest number of groups on one path of memberships.
	MaxGroupDepth = 16
	// MaxDirectGroups is the highest number of groups that one subject or group is a direct member of.
	MaxDirectGroups = 4096

	// EveryoneGroup is the built-in group of all subjects. Only a grant can name it.
	EveryoneGroup = "*"
	// groupKeyPrefix is a control character, which no subject has.
	groupKeyPrefix = "\x01"
)

// GetGroupKey returns what stands for a group in a field that otherwise holds a subject. The API never shows it.
func GetGroupKey(group string) string { return groupKeyPrefix + group }

// ParseGroupKey is the inverse of GetGroupKey. It returns a subject unchanged.
func ParseGroupKey(key string) (name string, isGroup bool) {
	return strings.CutPrefix(key, groupKeyPrefix)
}

// Path is a sequence of memberships that leads from a subject to a group.
type Path struct {
	// Memberships starts with the subject's own.
	Memberships []ID
	// [NotBefore, ExpiresAt) is the intersection of their validities.
	NotBefore, ExpiresAt Time
}
