package logarchive

import (
	"bytes"
	"errors"
	"iter"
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
	sizeBytes := 0
	for segment := range a.readAuthenticSegments(files[slices.Index(files, earlier[len(earlier)-1]):]) {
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

func (a *Archiver) isPresentKey(publicKey []byte) bool {
	return bytes.Equal(publicKey, a.options.Signer.GetPublicKey())
}

// readAuthenticSegments yields the leading segments of files[0] that are known to be of the voter's log. The directory can be on
// shared storage, so a segment with another signature than the present key's needs hashes that lead to an authentic entry.
func (a *Archiver) readAuthenticSegments(files []storedFile) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		first, lastIndex := &file{source: OpenDirectory(a.options.Directory), path: files[0].Name()}, uint64(0)
		for segment, err := range first.readSegments() {
			if err != nil {
				return
			} else if !a.isPresentKey(segment.Header.SignerKey) {
				break
			}
			if lastIndex = segment.Last.Index; !yield(segment) {
				return
			}
		}
		// The voter restarts to change its key, and then starts a new file.
		if lastIndex != 0 {
			return
		}
		if first = scanFile(first.source, first.path, nil); first.lastHeader == nil || !a.authenticateEnd(first.last, files[1:]) {
			return
		}
		for segment, err := range first.readVerifiedRange(first.previous.Index, first.last.Index) {
			if err != nil || !yield(segment) {
				return
			}
		}
	}
}

// authenticateEnd reports whether the hashes in laterFiles lead from end to a segment with the
// present key's signature, or to a released entry of the Raft log.
func (a *Archiver) authenticateEnd(end storage.Position, laterFiles []storedFile) bool {
	a.authenticationMutex.Lock()
	defer a.authenticationMutex.Unlock()
	ends := []storage.Position{end}
	for ; !a.authenticEnds[end] && (end.Index > a.getReleasedIndex() || !a.disk.ContainsPosition(end)); laterFiles = laterFiles[1:] {
		if len(laterFiles) == 0 || laterFiles[0].firstIndex > end.Index+1 {
			return false
		}
		next := scanFile(OpenDirectory(a.options.Directory), laterFiles[0].Name(), a.isPresentKey)
		if next.last.Index <= end.Index || !next.containsPosition(end) {
			continue
		}
		if next.trustedIndex >= end.Index {
			break
		}
		end, ends = next.last, append(ends, next.last)
	}
	for _, authentic := range ends {
		a.authenticEnds[authentic] = true
	}
	return true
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
