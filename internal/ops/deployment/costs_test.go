package deployment

import (
	"strings"
	"testing"
)

func TestCostsNameTheProofOfEachSite(t *testing.T) {
	spec := newTestSpec()
	for index, zone := range []string{"1", "2", "1", "1", "1"} {
		spec.Voters[index].Zone = zone
	}
	for expected, confirmerCount := range map[string]int{
		"--confirmer-count 1": 0, "site a use a confirmation": 1, "site b use a quorum round": 1, "site c use a quorum round": 1, "2 of the 3": 2,
	} {
		spec.ConfirmerCount = confirmerCount
		if text := strings.Join(spec.DescribeCosts(), "\n"); !strings.Contains(text, expected) {
			t.Errorf("confirmer_count %d: got %q, expected it to contain %q", confirmerCount, text, expected)
		}
	}
}
