package recovery

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestSavedMarkOverrulesAnOutdatedPage(t *testing.T) {
	disk, err := storage.Open(memorykv.NewVolume(), storage.Options{Identity: storage.Identity{ClusterID: "test", Node: "a1"}})
	testutil.RequireNoError(t, err)
	defer disk.Close()
	var tokens [2]Token
	for index := range tokens {
		metadata := disk.GetMetadata()
		metadata.RaftID, metadata.Condition = 7, wire.DiskCondition_DISK_INTACT
		_, err := disk.Save(metadata, nil, true)
		testutil.RequireNoError(t, err)
		tokens[index] = disk.GetMetadata().Token
	}
	for index, expected := range []DiskStatus{Current, RolledBack} {
		saved := SavedMark{Mark: EncodeMark(7, tokens[index])}
		testutil.RequireEqual(t, "status", ClassifyDiskByBothMarks(EncodeMark(7, tokens[0]), saved, 7, tokens[0], Token{}), expected)
	}
}
