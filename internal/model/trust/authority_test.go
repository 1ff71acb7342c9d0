package trust

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// newRecord has the voters 1 to voterCount, and the check replica r.
func newRecord(voterCount int) *pb.TrustRecord {
	record := &pb.TrustRecord{Nodes: []*pb.Node{{Name: "r"}}}
	for index := range voterCount {
		record.Nodes = append(record.Nodes, &pb.Node{Name: fmt.Sprint(index + 1), Voter: true})
	}
	return record
}

func TestStateOfAnAuthorityFollowsTheMajorityOfVoters(t *testing.T) {
	const trusted, removed = pb.TrustRecord_Authority_TRUSTED, pb.TrustRecord_Authority_REMOVED
	for name, test := range map[string]struct {
		voterCount int
		// reports has +NODE for a file with the authority, and -NODE for one without it.
		reports  string
		expected pb.TrustRecord_Authority_State
	}{
		"only one voter ever had it":                     {5, "+1 -2 -3 -4 -5", trusted},
		"its only voter removes it and is restored":      {5, "+1 -1 +1", removed},
		"two voters are restored to before its addition": {5, "+1 +2 +3 -1 -2", trusted},
		"two voters are restored to before its removal":  {5, "+1 +2 +3 +4 +5 -1 -2 -3 -4 -5 +1 +2 +r", removed},
		"two voters were down during its removal":        {5, "+1 +2 +3 +4 +5 -1 -2 -3 +1", removed},
		"one voter is restored during its removal":       {5, "+1 +2 +3 +4 +5 -1 -2 -3 +4 +5 +1", removed},
		"a majority adds it again":                       {5, "+1 +2 +3 -1 -2 -3 +3 +4 +5", trusted},
		"three of six voters remove it":                  {6, "+1 +2 +3 +4 +5 +6 -1 -2 -3", trusted},
		"three of six voters add it again":               {6, "+1 +2 +3 +4 +5 +6 -1 -2 -3 -4 +1 +2 +3", removed},
	} {
		record, key := newRecord(test.voterCount), []byte("partner")
		for step := range strings.FieldsSeq(test.reports) {
			report := &pb.ReportNodeKeysRequest{Node: step[1:]}
			if step[0] == '+' {
				report.AuthorityKeys = [][]byte{key}
			}
			ApplyReport(record, report)
			testutil.RequireEqual(t, name+": a repeated report changes the record", ApplyReport(record, report), false)
		}
		testutil.RequireEqual(t, name, FindAuthority(record, key).GetState(), test.expected)
	}
}

func TestRecordStaysBoundedUnderShortLivedKeys(t *testing.T) {
	record := newRecord(1)
	for index := range 2 * maxRefusedAuthorityCount {
		key := fmt.Append(nil, index)
		ApplyReport(record, &pb.ReportNodeKeysRequest{Node: "1", ServerKey: key, AuthorityKeys: [][]byte{[]byte("own"), key}})
	}
	testutil.RequireEqual(t, "the authority count", len(record.Authorities), maxRefusedAuthorityCount+2)
	testutil.RequireEqual(t, "the server key count", len(FindMachine(record, "1").ServerKeys), maxServerKeyCount)
	testutil.RequireEqual(t, "the oldest authority", FindAuthority(record, []byte("own")).GetState(), pb.TrustRecord_Authority_TRUSTED)
}
