package service

import "polaris.example/grantd/internal/server/check"

// AppendRetirements implements check.RetirementSource.
func (b *Backend) AppendRetirements(response []byte) []byte {
	if source, isSource := b.Backend.(check.RetirementSource); isSource {
		return source.AppendRetirements(response)
	}
	return response
}
