package auditarchive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// minFetchedBaselinePeriod is the least time that a fetched baseline adds to the past lookups.
// It keeps voters from exchanging the baselines that they have saved at about the same time.
const minFetchedBaselinePeriod = time.Hour

// writeBaseline answers a peer's request: one frame for each part of the selected baseline, if there is one, and an empty frame.
func (a *Archive) writeBaseline(writer io.Writer, request *wire.TransferRequest) error {
	selector := request.Baseline
	for _, b := range slices.Backward(a.ListBaselines(selector.HistoryId)) {
		if b.Sequence+1 < request.FirstAuditSequence || b.Sequence > request.LastAuditSequence ||
			int64(b.Floor) < selector.MinFloorUnixNanos || int64(b.Floor) > selector.MaxFloorUnixNanos {
			continue
		}
		for _, header := range b.Parts {
			var encoded []byte
			if err := a.readBaselinePart(header, func(file fs.File) (err error) {
				encoded, err = io.ReadAll(file)
				return err
			}); err != nil {
				return err
			}
			if err := frame.Write(writer, encoded); err != nil {
				return err
			}
		}
		break
	}
	return frame.Write(writer, nil)
}

// fetchOlderBaseline follows maintainBaselines. It adds the newest baseline of another voter that precedes all of this one.
func (m *maintainer) fetchOlderBaseline() error {
	if m.baselines.Load() == nil || m.readClock().Before(m.nextBaselineFetchAt) || m.isAtBudget ||
		m.summary.GetClusterFormat() < migration.Format6 {
		return nil
	}
	baselines, request := m.getBaselines(), &wire.TransferRequest{
		FirstAuditSequence: m.backlog.FirstSequence, LastAuditSequence: m.summary.GetLastAuditSequence(),
		Baseline: &wire.TransferRequest_BaselineSelector{
			HistoryId:         m.summary.GetHistoryID(),
			MinFloorUnixNanos: int64(model.Time(m.getExpiryTime()).Add(minFetchedBaselinePeriod)),
			MaxFloorUnixNanos: int64(m.summary.Floor.Add(-minFetchedBaselinePeriod)),
		},
	}
	if len(m.segments) > 0 {
		request.FirstAuditSequence = m.segments[0].FirstSequence
	}
	if len(baselines) > 0 {
		request.LastAuditSequence = baselines[0].Sequence - 1
		request.Baseline.MaxFloorUnixNanos = int64(baselines[0].Floor.Add(-minFetchedBaselinePeriod))
	}
	m.nextBaselineFetchAt = m.readClock().Add(baselineDelay)
	// Without a range, the request would be one for the state.
	if request.LastAuditSequence == 0 {
		return nil
	}
	directory := filepath.Join(m.options.Directory, baselinesDirectory, unfinishedBaseline)
	for _, source := range m.listSources() {
		fetched, err := m.fetchBaseline(source, request, directory)
		if fetched != nil {
			m.baselines.Store(new(append([]*savedBaseline{fetched}, baselines...)))
			m.nextBaselineFetchAt = time.Time{}
			return nil
		}
		if err != nil {
			m.options.Logger.Debug("cannot fetch a baseline for past lookups", "source", source, "error", err)
		}
	}
	return os.RemoveAll(directory)
}

// fetchBaseline stores the answer of source, which it first writes to directory. It returns nil and no error if source has none.
func (m *maintainer) fetchBaseline(source string, request *wire.TransferRequest, directory string) (*savedBaseline, error) {
	stream, err := m.cluster.OpenTransfer(source, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	encoded, err := frame.Read(stream, nil, audit.MaxSegmentBytes)
	if err != nil || len(encoded) == 0 {
		return nil, err
	}
	fetched := &savedBaseline{historyID: request.Baseline.HistoryId}
	err = cmp.Or(os.RemoveAll(directory), durable.CreateDirectory(filepath.Dir(directory)), durable.CreateDirectory(directory))
	for err == nil && len(encoded) > 0 && !m.isStopping() {
		if fetched.Sequence, err = storeBaselinePart(directory, encoded); err == nil {
			encoded, err = frame.Read(stream, encoded, audit.MaxSegmentBytes)
		}
	}
	if err != nil {
		return nil, err
	}
	if fetched.Sequence == 0 || !fetched.readParts(directory) {
		return nil, errors.New("the parts are not a whole baseline")
	}
	if err := os.Rename(directory, m.getBaselinePath(fetched)); err != nil {
		return nil, err
	}
	return fetched, nil
}

// storeBaselinePart verifies the hashes of encoded, and returns the sequence of its baseline.
func storeBaselinePart(directory string, encoded []byte) (uint64, error) {
	header, headerError := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	if _, err := audit.DecodeSegment(encoded); cmp.Or(headerError, err) != nil {
		return 0, fmt.Errorf("a part is invalid: %w", cmp.Or(headerError, err))
	}
	return header.BaselineSequence, durable.WriteFile(getPartPath(directory, header), bytes.NewReader(encoded))
}
