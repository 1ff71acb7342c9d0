package logarchive

import (
	"testing"
	"testing/fstest"

	"polaris.example/grantd/internal/base/testutil"
)

func TestDamageIsFinalUnlessAnIntactFileBoundsIt(t *testing.T) {
	type files = map[string][]byte
	h, damaged := newHistory(0), make([]byte, 99)
	older, newer := h.encodeFile(10, 20), h.encodeFile(20, 30)
	getPartName := func(firstIndex, lastIndex uint64) string {
		return GetPartName("1.entries", Extent{FirstIndex: firstIndex, LastIndex: lastIndex})
	}
	for name, test := range map[string]struct {
		files   files
		isFinal bool
	}{
		"newest part sorts first":  {files{getPartName(11, 20): older, getPartName(11, 40): damaged, getPartName(21, 30): newer}, true},
		"part that another covers": {files{getPartName(11, 30): h.encodeFile(10, 30), getPartName(21, 30): damaged}, false},
		"part beyond a later file": {files{getPartName(11, 20): older, getPartName(21, 40): damaged, "2.entries": newer}, true},
		"file with a stale part":   {files{"1.entries": damaged, getPartName(11, 20): older}, true},
		"file before another":      {files{"1.entries": damaged, getPartName(11, 20): older, "2.entries": newer}, false},
		"parts of version 0.5.0":   {files{"1.part-0000000000.entries": damaged, "1.part-0000000500.entries": h.encodeFile(10, 30)}, false},
		"superseded generation": {files{
			"generation-1/1.entries": older, "generation-1/2.entries": damaged, "generation-2/1.entries": newer, "generation-2/grantd.backup": nil,
		}, false},
		"later generation without a backup": {files{
			"generation-1/1.entries": older, "generation-1/2.entries": damaged, "generation-2/1.entries": newer,
		}, true},
		"later generation without a log": {files{
			"generation-1/1.entries": older, "generation-1/2.entries": damaged, "generation-2/grantd.backup": nil,
		}, true},
		"newest generation": {files{
			"generation-1/1.entries": older, "generation-1/grantd.backup": nil, "generation-2/1.entries": damaged,
		}, true},
		"generation of another follower": {files{
			"a/generation-1/1.entries": damaged, "b/generation-2/1.entries": older, "b/generation-2/grantd.backup": nil,
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			tree := fstest.MapFS{}
			for path, content := range test.files {
				tree[path] = &fstest.MapFile{Data: content}
			}
			chain, chainError := FindChain([]Source{{tree, "source"}}, newQuery(nil))
			header, headerError := FindNewestHeader(Source{tree, "source"})
			if test.isFinal {
				requireErrorText(t, chainError, finalDamageProblem)
				requireErrorText(t, headerError, finalDamageProblem)
				return
			}
			testutil.RequireNoError(t, chainError)
			testutil.RequireNoError(t, headerError)
			testutil.RequireEqual(t, "end", readChainEnd(t, chain), h.GetPosition(30))
			testutil.RequireEqual(t, "last index", header.GetLast().GetIndex(), 30)
		})
	}
}
