package trust

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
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
		// "promote" makes r a voter, and "restore" renames the voters.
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
		"a promotion follows its removal":                {5, "+1 +2 +3 +4 +5 -1 -2 -3 promote +r +4 +5 +1 +2 +3", removed},
		"four add it again after a promotion":            {5, "+1 +2 +3 +4 +5 -1 -2 -3 promote +r -r +1 +2 +3 +r", trusted},
		"a restored cluster with other names lists it":   {5, "+1 +2 +3 +4 +5 -1 -2 -3 restore +x1 +x4 +x5", trusted},
	} {
		record, key := newRecord(test.voterCount), []byte("partner")
		for step := range strings.FieldsSeq(test.reports) {
			if step == "promote" {
				FindNode(record, "r").Voter = true
				continue
			}
			if step == "restore" {
				for _, node := range record.Nodes {
					node.Name = "x" + node.Name
				}
				continue
			}
			report := &pb.ReportNodeKeysRequest{Node: step[1:]}
			if step[0] == '+' {
				report.AuthorityKeys = [][]byte{key}
			}
			ApplyReport(record, report, 0, true, true)
			testutil.RequireEqual(t, name+": a repeated report changes the record", ApplyReport(record, report, 0, true, true), false)
		}
		testutil.RequireEqual(t, name, FindAuthority(record, key).GetState(), test.expected)
	}
}

func TestRecordStaysBoundedUnderShortLivedKeys(t *testing.T) {
	record := newRecord(1)
	for index := range 2 * maxRefusedAuthorityCount {
		key := fmt.Append(nil, index)
		floor := model.Time(index)
		ApplyReport(record, &pb.ReportNodeKeysRequest{
			Node: "1", ServerKey: key, AuthorityKeys: [][]byte{[]byte("own"), key},
			AuthorityExpiries: []*timestamppb.Timestamp{model.MaxTime.ToProto(), (floor + 2).ToProto()},
		}, floor, true, true)
	}
	testutil.RequireEqual(t, "the authority count", len(record.Authorities), maxRefusedAuthorityCount+2)
	testutil.RequireEqual(t, "the server key count", len(FindMachine(record, "1").ServerKeys), MaxServerKeyCount)
	testutil.RequireEqual(t, "the oldest authority", FindAuthority(record, []byte("own")).GetState(), pb.TrustRecord_Authority_TRUSTED)
}
