package entity

import "polaris.example/grantd/internal/model"

// JoinGrantee returns the stored form of a request's two fields for a subject or a group, of which one is set.
func JoinGrantee(subject, group string) string {
	if group != "" {
		return model.GetGroupKey(group)
	}
	return subject
}

// QuoteGrantee returns the result of JoinGrantee as a message names it.
func QuoteGrantee(grantee string) string {
	if name, isGroup := model.ParseGroupKey(grantee); isGroup {
		return "group " + model.Quote(name)
	}
	return model.Quote(grantee)
}

// MemberRequest names a member of a group.
type MemberRequest interface {
	GetGroup() string
	GetSubject() string
	GetMemberGroup() string
}

// GetMember returns the member in the form of JoinGrantee.
func GetMember(request MemberRequest) string {
	return JoinGrantee(request.GetSubject(), request.GetMemberGroup())
}
