package cli

import "testing"

func TestFailedBatchNamesItsOperationIDsInJSON(t *testing.T) {
	startFakeAPI(t)
	arguments := []string{"batch", "--json", "--node", "b1", "--timeout", "50ms"}
	requireCommand(t, `{"grant": {"subject": "alice", "ttl": "900s"}}`, arguments, 1, `"operation_id"`)
}
