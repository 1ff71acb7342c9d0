package index

import (
	"testing"

	"polaris.example/grantd/internal/model"
)

func TestVerifierFindsEachDifferenceInARecord(t *testing.T) {
	newRecord := func(index uint64) model.Record {
		return model.Record{
			ID: model.NewID(index, 0, [16]byte{}), Subject: "alice", Resource: "docs/**", Actions: []string{"read", "write"}, ExpiresAt: 100,
		}
	}
	for name, damage := range map[string]func(*Index, *model.Record){
		"":           func(*Index, *model.Record) {},
		"ID":         func(_ *Index, r *model.Record) { r.ID = newRecord(3).ID },
		"parent":     func(_ *Index, r *model.Record) { r.Parent = newRecord(1).ID },
		"subject":    func(_ *Index, r *model.Record) { r.Subject = "bob" },
		"resource":   func(_ *Index, r *model.Record) { r.Resource = "data/**" },
		"subtree":    func(_ *Index, r *model.Record) { r.Resource = "docs" },
		"action":     func(_ *Index, r *model.Record) { r.Actions[0] = "list" },
		"start":      func(_ *Index, r *model.Record) { r.NotBefore++ },
		"expiry":     func(_ *Index, r *model.Record) { r.ExpiresAt-- },
		"revocation": func(_ *Index, r *model.Record) { r.RevokedIndex = 3 },
		"chain": func(x *Index, _ *model.Record) {
			for number := range x.chains.bucketCount.Load() {
				x.chains.getBucket(number).setSlot(0, 0, 0)
			}
		},
	} {
		x, record := New(), newRecord(2)
		x.Add(newRecord(1))
		x.Add(record)
		damage(x, &record)
		if isMatch := x.NewVerifier().MatchRecord(&record, false); isMatch != (name == "") {
			t.Errorf("MatchRecord = %t with the difference %q", isMatch, name)
		}
	}
}

func TestVerifierComparesTheLastVersionOfAnActionSet(t *testing.T) {
	x := New()
	versions := []model.ActionSet{
		{Name: "editor", Actions: []string{"read", "write"}, ChangedIndex: 1},
		{Name: "editor", Actions: []string{"read"}, ChangedIndex: 2},
	}
	for _, version := range versions {
		x.PutActionSet(version)
	}
	for number, version := range versions {
		if isMatch := x.NewVerifier().MatchActionSet(version); isMatch != (number == 1) {
			t.Errorf("MatchActionSet = %t for version %d", isMatch, number)
		}
	}
}
