//go:build integration

package storage_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestBackupLoadsMoreLogThanATransferMayHave(t *testing.T) {
	const lastIndex = 133
	source, data := createHistory(t, memorykv.NewVolume(), 3, 1), encodeLogEntry(&wire.LogEntry{ClockFailure: strings.Repeat("x", 1<<20)})
	for index := uint64(4); index <= lastIndex; index++ {
		_, err := source.Save(source.GetMetadata(), []*raftpb.Entry{newEntry(index, 1, data)}, true)
		testutil.RequireNoError(t, err)
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(errors.Join(source.WriteImage(writer), source.WriteLogTail(writer))) }()
	target := openDisk(t, memorykv.NewVolume(), storage.Options{})
	testutil.RequireNoError(t, target.LoadTransfer(reader))
	testutil.RequireNoError(t, target.LoadTransfer(reader))
	_, applyError := target.ApplyCommitted()
	testutil.RequireNoError(t, applyError)
	testutil.RequireEqual(t, "applied index", target.GetMachine().GetSummary().Index, lastIndex)
}
