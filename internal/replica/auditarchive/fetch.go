package auditarchive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// maxTransferSegmentCount bounds how long a fetch delays sealing.
	maxTransferSegmentCount = 32
	// The delays before a gap is fetched again, after a voter failed to answer and after none had it.
	fetchRetryDelay = 2 * time.Second
	lostRetryDelay  = time.Minute
)

// gap is a range of records that the voter lacks. The record after it gives lastHash and maxFloor.
type gap struct {
	first, last uint64
	lastHash    []byte
	maxFloor    int64
}

// fetchAttempt is the last attempt that added nothing to a gap.
type fetchAttempt struct {
	retryAt time.Time
	// isLost is true once all other voters have answered without the gap's last record.
	isLost bool
}

// listGaps returns the gaps before the segments and before the unsealed records, newest first.
func (m *maintainer) listGaps() (gaps []gap) {
	next := gap{1, m.backlog.FirstSequence - 1, m.backlog.PreviousHash, int64(m.backlog.Floor)}
	for _, s := range slices.Backward(m.segments) {
		if next.first = s.LastSequence + 1; next.first <= next.last {
			gaps = append(gaps, next)
		}
		next = gap{1, s.FirstSequence - 1, s.PreviousHash, s.MinFloorUnixNanos}
	}
	if next.last > 0 {
		gaps = append(gaps, next)
	}
	return gaps
}

// WriteSegments answers a peer's request: one frame for each segment, newest first, and an empty frame.
func (a *Archive) WriteSegments(writer io.Writer, request *wire.TransferRequest) error {
	if request.GetBaseline() != nil {
		return a.writeBaseline(writer, request)
	}
	c := a.catalog.Load()
	if c.historyID == 0 {
		return errors.New("the audit archive is not loaded")
	}
	end := min(findPosition(c.segments, request.GetLastAuditSequence())+1, len(c.segments))
	for _, s := range slices.Backward(c.segments[max(0, end-maxTransferSegmentCount):end]) {
		if s.LastSequence < request.GetFirstAuditSequence() || s.FirstSequence > request.GetLastAuditSequence() {
			continue
		}
		decoded, err := a.decodeSegment(s.SegmentHeader)
		if err == nil {
			err = frame.Write(writer, decoded.encoded)
		}
		if err != nil {
			return err
		}
	}
	return frame.Write(writer, nil)
}

// listSources returns the other voters: the last one that had a segment, then the nearest.
func (m *maintainer) listSources() (sources []string) {
	for _, node := range membership.SortByProximity(m.summary.Nodes, m.options.Node) {
		if node.Name == m.lastSource {
			sources = slices.Insert(sources, 0, node.Name)
		} else {
			sources = append(sources, node.Name)
		}
	}
	return sources
}

// fetchSegments calls visit for the segments of source that overlap a range, newest first, while it returns true.
func (m *maintainer) fetchSegments(source string, first, last uint64, visit func([]byte, []*wire.SegmentRecord) (bool, error)) error {
	stream, err := m.cluster.OpenTransfer(source, &wire.TransferRequest{FirstAuditSequence: first, LastAuditSequence: last})
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		encoded, err := frame.Read(stream, nil, audit.MaxSegmentBytes)
		if err != nil || len(encoded) == 0 {
			return err
		}
		records, err := audit.DecodeSegment(encoded)
		if err != nil {
			return fmt.Errorf("segment from node %q: %w", source, err)
		}
		if hasMore, err := visit(encoded, records); err != nil || !hasMore {
			return err
		}
	}
}

// fetchGaps reports whether it has shortened a gap.
func (m *maintainer) fetchGaps(gaps []gap) bool {
	for _, g := range gaps {
		attempt, last := m.attemptsByLast[g.last], g.last
		if m.readClock().Before(attempt.retryAt) {
			continue
		}
		hasShortened, failures := m.fetchGap(g, false)
		if !hasShortened && failures == nil {
			// No voter has the end of the gap, but one may have older records, as from a copy of the archive that precedes a backup.
			hasShortened, failures = m.fetchGap(g, true)
		}
		if hasShortened {
			delete(m.attemptsByLast, last)
			return true
		}
		isExpired := g.maxFloor < m.getExpiryTime()
		if isExpired && failures == nil {
			m.expiredSequence = max(m.expiredSequence, g.last)
		}
		if attempt.retryAt.IsZero() && !isExpired {
			m.options.Logger.Warn("no voter has sent the missing audit records",
				"first_sequence", g.first, "last_sequence", g.last, "error", failures)
		}
		attempt = fetchAttempt{m.readClock().Add(fetchRetryDelay), attempt.isLost || failures == nil}
		if attempt.isLost || isExpired {
			attempt.retryAt = m.readClock().Add(lostRetryDelay)
		}
		m.attemptsByLast[last] = attempt
	}
	return false
}

// fetchGap asks the other voters in turn, until one has records that fillGap stores.
func (m *maintainer) fetchGap(g gap, isEndLost bool) (hasShortened bool, failures error) {
	last := g.last
	for _, source := range m.listSources() {
		err := m.fetchSegments(source, g.first, g.last, func(encoded []byte, records []*wire.SegmentRecord) (bool, error) {
			if newest := records[len(records)-1].Record; isEndLost && g.last == last && newest.Sequence < last {
				g.lastHash = newest.Hash
			}
			return m.fillGap(&g, encoded, records)
		})
		if g.last < last {
			m.options.Logger.Info("fetched audit records", "source", source, "first_sequence", g.last+1, "last_sequence", last)
			m.lastSource = source
			return true, nil
		}
		failures = errors.Join(failures, err)
	}
	return false, failures
}

// checkFitsBudget reports whether the archive would keep encoded as its oldest segment.
func (m *maintainer) checkFitsBudget(encoded []byte) (bool, error) {
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if err != nil {
		return false, err
	}
	added, status := &segment{SegmentHeader: header, sizeBytes: uint64(len(encoded))}, m.GetStatus()
	return status.SizeBytes+added.getChargedBytes() <= status.BudgetBytes, nil
}

// fillGap stores the part of a segment that is within g, if its hashes lead to the record after g. It shortens g.
func (m *maintainer) fillGap(g *gap, encoded []byte, records []*wire.SegmentRecord) (hasMore bool, err error) {
	recordCount := len(records)
	records = slices.DeleteFunc(records, func(r *wire.SegmentRecord) bool { return r.Record.Sequence < g.first || r.Record.Sequence > g.last })
	if len(records) == 0 || !bytes.Equal(records[len(records)-1].Record.Hash, g.lastHash) {
		return false, nil
	}
	isRetained := func(r *wire.SegmentRecord) bool { return r.Record.TimeFloor.AsTime().UnixNano() >= m.getExpiryTime() }
	if g.maxFloor < m.getExpiryTime() && !slices.ContainsFunc(records, isRetained) {
		return false, nil
	}
	first := records[0].Record
	rest := gap{g.first, first.Sequence - 1, first.PreviousHash, first.TimeFloor.AsTime().UnixNano()}
	if len(records) < recordCount {
		encoded, err = audit.EncodeSegment(records, m.summary.GetAuditHead().HistoryID)
	}
	if err != nil {
		return false, err
	}
	if fits, err := m.checkFitsBudget(encoded); err != nil || g.first == 1 && !fits {
		return false, err
	}
	if err := m.addSegment(encoded); err != nil {
		return false, err
	}
	*g = rest
	return slices.ContainsFunc(m.publishCatalog(nil), func(fetchable gap) bool { return fetchable.last == g.last }), nil
}

func hasUnknownCascade(records []*wire.SegmentRecord) bool {
	return slices.ContainsFunc(records, (*wire.SegmentRecord).GetHasUnknownCascade)
}

// completeCascades returns a segment with the cascades of other voters, if this one seals too late to resolve them, as after a long outage.
func (m *maintainer) completeCascades(encoded []byte) ([]byte, error) {
	records, err := audit.DecodeSegment(encoded)
	if err != nil {
		return nil, err
	}
	m.fetchCascades(records)
	return audit.EncodeSegment(records, m.summary.GetAuditHead().HistoryID)
}

func (m *maintainer) fetchCascades(records []*wire.SegmentRecord) {
	first, last := records[0].Record.Sequence, records[len(records)-1].Record.Sequence
	for _, source := range m.listSources() {
		// The last sequence decreases with each transfer, until the source has nothing more.
		for end, previousEnd := last, last+1; first <= end && end < previousEnd; {
			if !hasUnknownCascade(records) {
				return
			}
			previousEnd = end
			// After a failure the records stay marked, and queries report that.
			_ = m.fetchSegments(source, first, end, func(_ []byte, fetched []*wire.SegmentRecord) (bool, error) {
				end = fetched[0].Record.Sequence - 1
				for _, other := range fetched {
					position := other.Record.Sequence - first
					if position < uint64(len(records)) && !other.HasUnknownCascade && bytes.Equal(other.Record.Hash, records[position].Record.Hash) {
						records[position] = other
					}
				}
				return true, nil
			})
		}
	}
}
