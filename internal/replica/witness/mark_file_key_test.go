package witness

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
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

func TestSavedMarkKeepsItsCommitWhenTheDeclarationIsRemoved(t *testing.T) {
	options, expected := newMarkFileOptions(t), model.LogPosition{Term: 1 << 50, Index: 7}
	options.IsBeyondRestore, options.PeerKey = true, []byte("this machine")
	file, err := OpenMarkFile(options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.Save([]byte("mark"), expected))
	testutil.RequireNoError(t, file.Close())
	options.IsBeyondRestore = false
	for range 2 {
		file, err = OpenMarkFile(options)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "Commit", file.GetInitialMark().Commit, expected)
		testutil.RequireNoError(t, file.Close())
	}
}

func TestOnlyADeclaredMarkOutlastsAKeyRotation(t *testing.T) {
	previousKey, currentKey, otherKey := []byte("previous key"), []byte("current key"), []byte("another key")
	bothKeys := [][]byte{previousKey, currentKey}
	for name, test := range map[string]struct {
		peerKeys                                  [][]byte
		wasDeclared, isDeclared, expectedIsLatest bool
	}{
		"rotation":                       {bothKeys, true, true, true},
		"empty disk":                     {nil, true, true, false},
		"disk from before a replacement": {[][]byte{previousKey, otherKey}, true, true, false},
		"disk from after a replacement":  {[][]byte{otherKey, currentKey}, true, true, false},
		"new declaration":                {bothKeys, false, true, false},
		"removed declaration":            {bothKeys, true, false, false},
		"no declaration":                 {bothKeys, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			options := newMarkFileOptions(t)
			options.IsBeyondRestore, options.PeerKey = test.wasDeclared, previousKey
			reopenMarkFile(t, options, "", false, "mark")
			options.IsBeyondRestore, options.PeerKey = test.isDeclared, currentKey
			file, err := OpenMarkFile(options)
			testutil.RequireNoError(t, err)
			saved := file.ResolveInitialMark(test.peerKeys)
			testutil.RequireEqual(t, "IsLatest", saved.IsLatest, test.expectedIsLatest)
			testutil.RequireEqual(t, "HasOtherKey", saved.HasOtherKey, !test.expectedIsLatest)
			testutil.RequireNoError(t, file.Close())
		})
	}
}
