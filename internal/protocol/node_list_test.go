package protocol

import "testing"

func TestNodeListOfAnAbandonedHistoryIsOlder(t *testing.T) {
	abandoned, recovered := nodeList{index: 900, term: 7}, nodeList{index: 100, term: 1_000_002}
	if abandoned.isNewerThan(recovered) || !recovered.isNewerThan(abandoned) {
		t.Errorf("%+v does not rank above %+v", recovered, abandoned)
	}
}
