package entity

import (
	"strings"

	"polaris.example/grantd/internal/model"
)

// IDKind is the prefix that distinguishes the text of an entitlement's, a membership's
// or a request's ID from that of a grant's. All are positions in the log.
type IDKind string

// The kinds of IDs.
const (
	grantIDKind       IDKind = "g_"
	EntitlementIDKind IDKind = "e_"
	MembershipIDKind  IDKind = "m_"
	PersonIDKind      IDKind = "p_"
	RequestIDKind     IDKind = "r_"
)

// FormatID returns the API's text of id.
func (k IDKind) FormatID(id model.ID) string {
	return string(k) + strings.TrimPrefix(id.String(), string(grantIDKind))
}

// FormatIDs returns the API's text of each of ids.
func (k IDKind) FormatIDs(ids ...model.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, k.FormatID(id))
	}
	return texts
}

// ParseID is the inverse of FormatID, in any letter case. It reports whether text is an ID of kind k.
func (k IDKind) ParseID(text string) (model.ID, bool) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(text), string(k))
	id, err := model.ParseID(string(grantIDKind) + digits)
	return id, hasPrefix && err == nil
}

// ParseOptionalID returns the zero ID for an empty key.
func ParseOptionalID(key []byte) model.ID {
	if len(key) != model.KeyLength {
		return model.ID{}
	}
	return model.IDFromKey(key)
}

// EncodeIDs returns the key form of each of ids.
func EncodeIDs(ids []model.ID) (keys [][]byte) {
	for _, id := range ids {
		keys = append(keys, id.AppendKey(nil))
	}
	return keys
}
