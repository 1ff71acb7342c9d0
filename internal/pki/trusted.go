package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
)

// The lines that precede a certificate in a CA file. RFC 7468 lets other parsers skip them.
const (
	linePrefix  = "grantd-"
	subjectLine = linePrefix + "subject"
	groupLine   = linePrefix + "group"
)

// Patterns is a set of names. An element is a name, or a prefix followed by "*".
type Patterns []string

// MatchesName reports whether name is in the set.
func (p Patterns) MatchesName(name string) bool { return model.MatchesNamePattern(p, name) }

// TrustedAuthority is an element of a CA file: a certificate, and the subjects and groups that its chains may name.
type TrustedAuthority struct {
	Certificate      *x509.Certificate
	Subjects, Groups Patterns
}

// ApplyOwnDefaults lets the cluster's own authority name everything that the CA file does not restrict.
func (a *TrustedAuthority) ApplyOwnDefaults() {
	if len(a.Subjects) > 0 {
		return
	}
	a.Subjects = Patterns{"*"}
	if len(a.Groups) == 0 {
		a.Groups = Patterns{"*"}
	}
}

// GetKeyFingerprint returns the SHA-256 of certificate's public key, which a renewal of the certificate preserves.
func GetKeyFingerprint(certificate *x509.Certificate) []byte {
	fingerprint := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return fingerprint[:]
}

// HasRootKey reports whether a self-signed element of trusted has the key of certificate. That key then depends on no cross-signer.
func HasRootKey(certificate *x509.Certificate, trusted []*x509.Certificate) bool {
	return slices.ContainsFunc(trusted, func(root *x509.Certificate) bool {
		return bytes.Equal(root.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) && root.CheckSignatureFrom(root) == nil
	})
}

// EncodeAuthorities returns the content of a CA file.
func EncodeAuthorities(authorities ...TrustedAuthority) (content []byte) {
	for _, authority := range authorities {
		for _, pattern := range authority.Subjects {
			content = fmt.Appendf(content, "%s: %s\n", subjectLine, pattern)
		}
		for _, pattern := range authority.Groups {
			content = fmt.Appendf(content, "%s: %s\n", groupLine, pattern)
		}
		content = append(content, EncodeCertificates(authority.Certificate)...)
	}
	return content
}

// ParseAuthorities returns the elements in the content of a CA file, which must have at least one.
func ParseAuthorities(content []byte) (authorities []TrustedAuthority, err error) {
	for content = bytes.TrimPrefix(content, []byte("\ufeff")); ; {
		block, rest := pem.Decode(content)
		if block != nil {
			content = content[:len(content)-len(rest)]
		}
		var authority TrustedAuthority
		if err := authority.parseLines(string(content)); err != nil {
			return nil, err
		}
		// pem.Decode skips a damaged block, whose lines must not pass to the next certificate.
		if len(authority.Subjects)+len(authority.Groups) > 0 && (block == nil || bytes.Count(content, []byte("-----BEGIN")) != 1) {
			return nil, fmt.Errorf("the lines with %q are not followed by an intact certificate",
				slices.Concat(authority.Subjects, authority.Groups))
		}
		if block == nil {
			break
		}
		if authority.Certificate, err = x509.ParseCertificate(block.Bytes); err != nil {
			return nil, err
		}
		authorities, content = append(authorities, authority), rest
	}
	if len(authorities) == 0 {
		return nil, errors.New("no PEM certificate found")
	}
	return authorities, nil
}

func (a *TrustedAuthority) parseLines(text string) error {
	for line := range strings.Lines(text) {
		name, pattern, _ := strings.Cut(line, ":")
		name, pattern = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(pattern)
		isValid := pattern != "" && !strings.Contains(strings.TrimSuffix(pattern, "*"), "*")
		switch {
		case name == subjectLine && isValid:
			a.Subjects = append(a.Subjects, pattern)
		case name == groupLine && isValid:
			a.Groups = append(a.Groups, pattern)
		case strings.HasPrefix(name, linePrefix):
			return fmt.Errorf(`the line %q is invalid; expected "%s: NAME" or "%s: NAME", where only the last character of NAME may be *`,
				strings.TrimSpace(line), subjectLine, groupLine)
		}
	}
	return nil
}

// LoadAuthorities is ParseAuthorities for the file at path.
func LoadAuthorities(path string) ([]TrustedAuthority, error) {
	return parseFile(path, ParseAuthorities)
}
