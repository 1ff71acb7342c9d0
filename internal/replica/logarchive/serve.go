package logarchive

import (
	"bytes"
	"errors"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/storage"
)

// ReadLogSegment signs the released entries after the requested one, from the Raft log or else from the archive.
func (a *Archiver) ReadLogSegment(request *pb.ReadLogSegmentRequest) *pb.ReadLogSegmentResponse {
	response := &pb.ReadLogSegmentResponse{
		Continuity: pb.ReadLogSegmentResponse_CONTINUED, ClusterId: a.options.Signer.ClusterID, ReleasedIndex: a.getReleasedIndex(),
	}
	span := Span{Previous: storage.NewPosition(request.GetAfterIndex(), request.GetAfterHash())}
	var err error
	span.Entries, span.Last, err = a.disk.ReadEntriesAfter(span.Previous, response.ReleasedIndex, SegmentSize)
	switch {
	case errors.Is(err, storage.ErrOtherHistory) && span.Previous.Index <= response.ReleasedIndex:
		response.Continuity = pb.ReadLogSegmentResponse_DIVERGED
	case err != nil:
		if span = a.readArchivedSpan(span.Previous); len(span.Entries) == 0 {
			response.Continuity = pb.ReadLogSegmentResponse_ABSENT
		}
	case !request.GetUploadIsFailing():
		a.copiedIndex.Store(span.Previous.Index)
	}
	summary := a.disk.GetMachine().GetSummary()
	response.HistoryId = summary.GetHistoryID()
	for _, node := range summary.Nodes {
		response.PeerKeys = append(response.PeerKeys, node.GetPeerKeys()...)
	}
	if len(span.Entries) > 0 {
		response.Segment = a.options.Signer.EncodeSegment(span, summary)
	}
	return response
}

// readArchivedSpan returns about SegmentSize of the archived entries after previous, or none if they cannot be read.
func (a *Archiver) readArchivedSpan(previous storage.Position) Span {
	span := Span{Previous: previous, Last: previous}
	files, _ := listStoredFiles(a.options.Directory) // Another voter answers if this one cannot.
	earlier := slices.DeleteFunc(slices.Clone(files), func(f storedFile) bool { return f.firstIndex > previous.Index+1 })
	if len(earlier) == 0 {
		return span
	}
	newest, sizeBytes := &file{source: OpenDirectory(a.options.Directory), path: earlier[len(earlier)-1].Name()}, 0
	for segment, err := range newest.readSegments() {
		// The directory can be on shared storage, so the voter signs again only what it has signed before.
		if err != nil || !bytes.Equal(segment.Header.SignerKey, a.options.Signer.GetPublicKey()) {
			break
		}
		if segment.Last.Index <= previous.Index {
			continue
		}
		part := segment.selectRange(previous.Index, segment.Last.Index)
		if part.Previous != span.Last || sizeBytes >= SegmentSize || a.endsWithAbandonedRestore(part, files) {
			break
		}
		span.Entries, span.Last = append(span.Entries, part.Entries...), part.Last
		sizeBytes += part.GetSize()
	}
	return span
}

// endsWithAbandonedRestore reports whether the last entry of span is a restore that neither the Raft log nor one of files continues.
// Each voter archives its own restore entry, but the cluster starts from that of the voter with the most recent state.
func (a *Archiver) endsWithAbandonedRestore(span Span, files []storedFile) bool {
	if !storage.IsRestoreEntry(span.Entries[len(span.Entries)-1]) || a.disk.ContainsPosition(span.Last) {
		return false
	}
	for index, stored := range files {
		// The next entry is in a file that starts with it, or in the file of span.
		if stored.firstIndex > span.Last.Index+1 || index+1 < len(files) && files[index+1].firstIndex <= span.Last.Index {
			continue
		}
		if f := scanFile(
			OpenDirectory(a.options.Directory),
			stored.Name(),
			nil,
		); f.last.Index > span.Last.Index &&
			f.containsPosition(span.Last) {
			return false
		}
	}
	return true
}
