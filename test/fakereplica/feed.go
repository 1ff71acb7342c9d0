package fakereplica

import (
	"errors"
	"net"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

// Scope covers the grants of the feed.
const Scope = "reports/**"

// GrantID and GrantExpiry are those of the grant that allows.
var (
	GrantID     = model.NewID(1, 0, [16]byte{})
	GrantExpiry = time.Now().Add(24 * time.Hour).UTC()
)

// Case is a query with its expected answer, once the feed is loaded.
type Case struct {
	Name   string
	Query  client.Query
	Reason client.Reason
	Index  uint64
	// Cause is why the check is forwarded.
	Cause mirror.Cause
}

// NewQuery returns a query of the subject that has the grants.
func NewQuery(resource string) client.Query {
	return client.Query{Subject: "user:alice", Action: "read", Resource: resource}
}

// ListCases has each reason of a local answer, and each cause to forward that depends on the query.
func ListCases() []Case {
	quorum := NewQuery("reports/valid")
	quorum.Quorum = true
	return []Case{
		{"valid", NewQuery("reports/valid"), client.Allowed, LocalIndex, mirror.CauseNone},
		{"revoked", NewQuery("reports/revoked"), client.Revoked, LocalIndex, mirror.CauseNone},
		{"expired", NewQuery("reports/expired"), client.Expired, LocalIndex, mirror.CauseNone},
		{"not yet valid", NewQuery("reports/future"), client.NotYetValid, LocalIndex, mirror.CauseNone},
		{"no grant", NewQuery("reports/other"), client.NoGrant, LocalIndex, mirror.CauseNone},
		{"uncertain validity", NewQuery("reports/uncertain"), client.NoGrant, ForwardedIndex, mirror.CauseUncertain},
		{"unreleased revoke", NewQuery("reports/unreleased"), client.NoGrant, ForwardedIndex, mirror.CauseUnreleased},
		{"out of scope", NewQuery(AllowedResource), client.Allowed, ForwardedIndex, mirror.CauseOutOfScope},
		{"quorum", quorum, client.NoGrant, QuorumIndex, mirror.CauseQuorum},
	}
}

type changeList [][]byte

func (*changeList) NeedsChange(model.Pattern) bool { return true }
func (l *changeList) AddChange(change feed.Change) { *l = append(*l, change.Encoded) }

func encodeSnapshot(now model.Time) (changes changeList) {
	recorder, end := feed.NewRecorder(&changes), model.NewTime(GrantExpiry)
	addGrant := func(resource string, notBefore, expiresAt model.Time) model.ID {
		query, id := NewQuery(resource), model.NewID(1, len(changes), [16]byte{})
		recorder.Add(model.Record{
			ID: id, Subject: query.Subject, NotBefore: notBefore, ExpiresAt: expiresAt,
			Permission: model.Permission{Resource: resource, Actions: []string{query.Action}},
		})
		return id
	}
	addGrant("reports/valid", 0, end)
	addGrant("reports/expired", 0, now.Add(-time.Minute))
	addGrant("reports/future", now.Add(time.Hour), end)
	addGrant("reports/uncertain", 0, now.Add(time.Second))
	revoked, unreleased := addGrant("reports/revoked", 0, end), addGrant("reports/unreleased", 0, end)
	recorder.Revoke(revoked, LocalIndex)
	recorder.Revoke(unreleased, LocalIndex+1)
	return changes
}

// ServeFeed sends a snapshot, and then answers each heartbeat with a sublease that lasts for Timeout.
func ServeFeed(connection net.Conn) error { return serveFeed(directstream.New(connection)) }

const maxMessageSize = 1 << 20

func serveFeed(stream *directstream.Stream) error {
	now := model.NewTime(time.Now())
	sendUpdate := func(update *wire.FeedUpdate) error {
		encoded, err := update.MarshalVT()
		return errors.Join(err, stream.SendMessage(encoded))
	}
	if _, err := stream.ReceiveMessage(maxMessageSize); err != nil {
		return err
	}
	update := &wire.FeedUpdate{StartsSnapshot: true, Changes: encodeSnapshot(now), Cursor: &wire.FeedCursor{Index: LocalIndex}}
	for {
		if err := sendUpdate(update); err != nil {
			return err
		}
		heartbeat := &wire.FeedHeartbeat{}
		message, err := stream.ReceiveMessage(maxMessageSize)
		if err := errors.Join(err, heartbeat.UnmarshalVT(message)); err != nil {
			return err
		}
		update = &wire.FeedUpdate{Cursor: &wire.FeedCursor{Index: LocalIndex + 1}, Sublease: &wire.Sublease{
			Anchor: heartbeat.Anchor, DurationNanos: int64(Timeout), ReleasedIndex: LocalIndex,
			EarliestUnixNanos: int64(now), LatestUnixNanos: int64(now.Add(Timeout)),
		}}
	}
}
