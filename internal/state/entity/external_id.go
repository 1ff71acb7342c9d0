package entity

import (
	"regexp"
	"strings"

	"polaris.example/grantd/internal/model"
)

// SCIM does not say what an externalId is. Okta sends an immutable ID. Entra ID by default sends the
// mail nickname, which changes with a person's name and repeats across domains. Only the text tells them apart.

// generatedIDPattern matches text that starts with a digit or has at least five, unlike "jsmith", "jsmith2" or "jsmith1984".
var generatedIDPattern = regexp.MustCompile(`^[0-9]|([0-9][^0-9]*){5}`)

// splitAddress returns the lowercase parts of a subject such as "oidc:local@domain". The domain can be empty.
func splitAddress(subject string) (localPart, domain string) {
	localPart, domain, _ = strings.Cut(model.LowercaseASCII(subject[strings.LastIndex(subject, ":")+1:]), "@")
	return localPart, domain
}

// IsGeneratedID reports whether the externalID of the user with subject is an ID that a program has assigned, and not a name.
func IsGeneratedID(externalID, subject string) bool {
	localPart, _ := splitAddress(subject)
	return generatedIDPattern.MatchString(externalID) && model.LowercaseASCII(externalID) != localPart
}

// isNickname reports whether externalID has no letter that the local part of subject lacks, as with "jsmith" and "john.smith@example.com".
func isNickname(externalID, subject string) bool {
	localPart, _ := splitAddress(subject)
	return strings.Trim(model.LowercaseASCII(externalID), localPart+"0123456789.-_") == ""
}

// IdentifiesOnePerson reports whether two users that share externalID, and have the two subjects, are one person.
// Text that is neither a generated ID nor an evident nickname identifies a person within one domain.
func IdentifiesOnePerson(externalID, subject, otherSubject string) bool {
	if IsGeneratedID(externalID, subject) && IsGeneratedID(externalID, otherSubject) {
		return true
	}
	_, domain := splitAddress(subject)
	_, otherDomain := splitAddress(otherSubject)
	return domain == otherDomain && !isNickname(externalID, subject) && !isNickname(externalID, otherSubject)
}

// GetExternalIDKey returns a key that two users share exactly if IdentifiesOnePerson is true for them. It is empty for a nickname.
func GetExternalIDKey(externalID, subject string) string {
	switch _, domain := splitAddress(subject); {
	case IsGeneratedID(externalID, subject):
		return externalID
	case isNickname(externalID, subject):
		return ""
	default:
		return externalID + "\x00" + domain
	}
}

// GetNicknameKey returns a key that two users share if they have one externalID that is no generated ID, and one domain. It can be empty.
func GetNicknameKey(externalID, subject string) string {
	if externalID == "" || IsGeneratedID(externalID, subject) {
		return ""
	}
	_, domain := splitAddress(subject)
	return externalID + "\x00" + domain
}
