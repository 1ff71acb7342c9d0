package witness

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestSavedMarkOfAnotherPeerKeyProvesNothing(t *testing.T) {
	for savedKey, expectedHasOtherKey := range map[string]bool{"": false, "this machine": false, "replaced machine": true} {
		options := newMarkFileOptions(t)
		options.IsBeyondRestore, options.PeerKey = true, []byte(savedKey)
		reopenMarkFile(t, options, "", false, "mark")
		options.PeerKey = []byte("this machine")
		reopenMarkFile(t, options, "mark", !expectedHasOtherKey)
		file, err := OpenMarkFile(options)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "HasOtherKey after "+savedKey, file.GetInitialMark().HasOtherKey, expectedHasOtherKey)
		testutil.RequireNoError(t, file.Close())
	}
}
