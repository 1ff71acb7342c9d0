package auditarchive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/tables"
)

const (
	// A step visits every segment, so the interval between idle steps grows with their number, to 11 s at 250,000.
	pollInterval, pollIntervalPerSegment = time.Second, 40 * time.Microsecond
	// firstPollInterval applies until the archive has a status, which `doctor` requires.
	firstPollInterval = 50 * time.Millisecond
	// segmentBytes bounds the stored records in a segment. One is sealed once half as much is unsealed,
	// or the first unsealed record is maxUnsealedAge old.
	segmentBytes = 8 << 20
	// maxUnsealedAge is well below model.RetryWindow, after which the grants that a cascade ended leave the state.
	maxUnsealedAge = 10 * time.Minute
	// Sealing no longer waits for other work once the backlog has this size or age. The state
	// keeps 1 GiB of unsealed records, and the grants that they ended for model.RetryWindow.
	overdueBytes = 512 << 20
	overdueAge   = 2 * maxUnsealedAge
	// Only a bulk load leaves a backlog of bulkLoadBytes. It is limited by the processors, so its records are compressed faster.
	bulkLoadBytes = 4 * segmentBytes
	// So is a segment that is due within highRateAge, which takes about 2,000 writes a second.
	highRateAge = 8 * time.Second
	// The budget leaves a tenth of the file system available for the log and the state, or maxReserveBytes if that is less.
	maxReserveBytes = 8 << 30
)

// maintainer is the state of the goroutine that changes the archive.
type maintainer struct {
	*Archive
	// cluster is nil during SealDueRecords.
	cluster      Cluster
	segmentBytes int
	readClock    func() time.Time
	builder      audit.SegmentBuilder

	readDiskCapacity func(directory string) (resources.Capacity, error)

	isStopping func() bool
	// nextBaselineAt is the earliest time of the next attempt to save a baseline.
	nextBaselineAt time.Time
	// nextBaselineFetchAt is the same for fetching one.
	nextBaselineFetchAt time.Time

	isListed bool
	// segments is replaced, never modified, because catalogs share it.
	segments       []*segment
	attemptsByLast map[uint64]fetchAttempt
	lastSource     string
	lastError      string
	// expiredSequence is the last record that is known to have expired, with all before it.
	expiredSequence uint64
	// isAtBudget is true once the oldest records were dropped, or no fetch near the budget has added them.
	isAtBudget bool

	// The remaining fields are as of the current step.
	summary *tables.Summary
	backlog auditlog.Backlog
}

func (m *maintainer) getPollInterval() time.Duration {
	if c := m.catalog.Load(); c.isVoter && c.status == nil {
		return firstPollInterval
	}
	return pollInterval + time.Duration(len(m.segments))*pollIntervalPerSegment
}

// runStep reports whether it has sealed or fetched a segment. Otherwise it maintains the baselines.
func (m *maintainer) runStep() (hasProgressed bool) {
	hasProgressed, isIdle := m.advanceSegments()
	if !isIdle || m.cluster == nil {
		return hasProgressed
	}
	if err := cmp.Or(m.maintainBaselines(), m.fetchOlderBaseline()); err != nil && !m.isStopping() {
		m.options.Logger.Warn("cannot maintain the baselines of past lookups", "error", err)
	}
	return false
}

// advanceSegments seals at most one segment or fetches a few. isIdle is true if this node is a voter that had neither to do.
func (m *maintainer) advanceSegments() (hasProgressed, isIdle bool) {
	reader := m.cluster.NewReader()
	if reader == nil {
		return false, false
	}
	m.summary = reader.GetSummary()
	if !membership.FindNode(m.summary.Nodes, m.options.Node).GetVoter() {
		m.catalog.Store(&catalog{})
		_ = reader.Close() // Closing a snapshot loses nothing.
		return false, false
	}
	isDue, err := m.readDueRecords(reader.OpenAuditLog())
	if err = cmp.Or(err, reader.Close()); err != nil {
		m.logError(err)
		failed := *m.catalog.Load()
		failed.status = &pb.AuditArchiveStatus{Error: m.lastError}
		m.catalog.Store(&failed)
		return false, false
	}
	if isDue {
		err = m.sealRecords()
		hasProgressed = err == nil
	}
	gaps := m.publishCatalog(err)
	hasProgressed = hasProgressed || m.fetchGaps(gaps)
	return hasProgressed, !hasProgressed && err == nil
}

func (m *maintainer) logError(err error) {
	text := ""
	if err != nil {
		if text = err.Error(); text != m.lastError {
			m.options.Logger.Error("cannot maintain the audit archive", "error", err)
		}
	}
	m.lastError = text
}

// readDueRecords compares the segments with the state, and reads the next segment into m.builder if it is due.
func (m *maintainer) readDueRecords(reader *auditlog.Reader) (isDue bool, err error) {
	if !m.isListed {
		if m.segments, err = m.listSegments(); err != nil {
			return false, err
		}
		m.isListed = true
	}
	for isRejected := true; isRejected; {
		if m.backlog, err = reader.GetBacklog(getSealedSequence(m.segments) + 1); err != nil {
			return false, err
		}
		position, cause := m.findInvalidSegment()
		if isRejected = position >= 0; isRejected {
			if err := m.rejectFile(m.getPath(m.segments[position].SegmentHeader), cause); err != nil {
				return false, err
			}
			m.segments = slices.Concat(m.segments[:position], m.segments[position+1:])
		}
	}
	if m.backlog.SizeBytes < uint64(m.segmentBytes)/2 && m.summary.Floor.Sub(m.backlog.Floor) < maxUnsealedAge {
		return false, nil
	}
	return true, reader.ReadBacklog(&m.builder, m.backlog.FirstSequence, m.segmentBytes)
}

func (m *maintainer) isOverdue() bool {
	return m.backlog.SizeBytes >= overdueBytes || m.summary.Floor.Sub(m.backlog.Floor) >= overdueAge
}

// findInvalidSegment returns the position of the newest segment that must leave the archive, or -1.
func (m *maintainer) findInvalidSegment() (position int, cause string) {
	head, nextSequence, expectedHash := m.summary.GetAuditHead(), m.backlog.FirstSequence, m.backlog.PreviousHash
	for position, s := range slices.Backward(m.segments) {
		switch {
		case s.isDamaged.Load():
			return position, "it cannot be read"
		// Within one history the state is behind only while it applies its log again after a restart.
		case s.LastSequence > head.LastSequence && s.HistoryId != head.HistoryID,
			s.LastSequence+1 == nextSequence && !bytes.Equal(s.LastHash, expectedHash):
			return position, causeAbandoned
		}
		nextSequence, expectedHash = s.FirstSequence, s.PreviousHash
	}
	return -1, ""
}

func (m *maintainer) sealRecords() error {
	m.builder.PreferSpeed = m.backlog.SizeBytes >= bulkLoadBytes || m.summary.Floor.Sub(m.backlog.Floor) < highRateAge
	encoded, err := m.builder.Encode()
	if err == nil && m.cluster != nil && hasUnknownCascade(m.builder.GetCascades()) {
		encoded, err = m.completeCascades(encoded)
	}
	if err == nil {
		err = m.addSegment(encoded)
	}
	if err != nil {
		return fmt.Errorf("seal the records from %d: %w", m.backlog.FirstSequence, err)
	}
	return nil
}

func (m *maintainer) addSegment(encoded []byte) error {
	added, err := m.writeSegment(encoded)
	if err == nil {
		position := findPosition(m.segments, added.LastSequence)
		m.segments = slices.Concat(m.segments[:position], []*segment{added}, m.segments[position:])
	}
	return err
}

// getExpiryTime returns the floor below which records have expired. A deletion cannot be
// undone, so both the cluster's time and the host's clock must have passed the age.
func getExpiryTime(summary *tables.Summary, now time.Time) model.Time {
	return min(summary.Floor, model.NewTime(now)).Add(-summary.GetAuditHead().MaxAge)
}

func (m *maintainer) getExpiryTime() int64 { return int64(getExpiryTime(m.summary, m.readClock())) }

// getSizeLimits returns two limits of the charged size, now sizeBytes. The archive fetches up to budgetBytes, and drops above maxBytes.
// Without Options.MaxBytes, it drops only once grants are refused and the revocations are left with half of the disk reserve.
func (m *maintainer) getSizeLimits(sizeBytes uint64) (budgetBytes, maxBytes uint64, err error) {
	disk, err := m.readDiskCapacity(m.options.Directory)
	if err != nil {
		return 0, 0, err
	}
	totalBytes, usableBytes := disk.TotalBytes, sizeBytes+disk.AvailableBytes
	diskReserveBytes := cmp.Or(m.options.DiskReserveBytes, resources.GetDiskReserve(totalBytes))
	reserveBytes := max(min(totalBytes/10, maxReserveBytes), 3*diskReserveBytes/2)
	// Deleting an archive that is smaller than a hundredth of the reserve would not save the service.
	budgetBytes = min(cmp.Or(m.options.MaxBytes, totalBytes), max(usableBytes-min(usableBytes, reserveBytes), reserveBytes/100))
	if m.options.MaxBytes != 0 {
		return budgetBytes, budgetBytes, nil
	}
	return budgetBytes, max(budgetBytes, usableBytes-min(usableBytes, diskReserveBytes/2)), nil
}

// countExpiredSegments returns how many of the oldest segments may be deleted by age. It excludes the newest one with an expired
// record, which shows that the records before it are not missing. A restore can lower the floor, so it ends at the first unexpired record.
func (m *maintainer) countExpiredSegments() (expiredCount int) {
	if m.summary.GrantsSuspended {
		return 0 // The lost writes may include a longer retention.
	}
	expiryTime := m.getExpiryTime()
	for position, s := range m.segments {
		if s.MinFloorUnixNanos < expiryTime {
			expiredCount = position
		}
		if s.MaxFloorUnixNanos >= expiryTime {
			break
		}
	}
	return expiredCount
}

// deleteOldSegments applies the age and the budget. It keeps the newest segment.
func (m *maintainer) deleteOldSegments(status *pb.AuditArchiveStatus) (err error) {
	expiredCount := m.countExpiredSegments()
	for _, s := range m.segments {
		status.SizeBytes += s.getChargedBytes()
	}
	for _, b := range m.getBaselines() {
		status.SizeBytes += b.sizeBytes
	}
	var maxBytes uint64
	if status.BudgetBytes, maxBytes, err = m.getSizeLimits(status.SizeBytes); err != nil {
		return err
	}
	for ; len(m.segments) > 1 && (expiredCount > 0 || status.SizeBytes > maxBytes); expiredCount-- {
		oldest := m.segments[0]
		if err := ignoreAbsence(os.Remove(m.getPath(oldest.SegmentHeader))); err != nil {
			return err
		}
		if expiredCount > 0 {
			m.expiredSequence = oldest.LastSequence
		} else {
			m.isAtBudget = true
			m.options.Logger.Warn("dropped audit records to stay within the disk budget",
				"first_sequence", oldest.FirstSequence, "last_sequence", oldest.LastSequence, "budget_bytes", status.BudgetBytes)
		}
		m.segments, status.SizeBytes = m.segments[1:], status.SizeBytes-oldest.getChargedBytes()
	}
	return nil
}

// publishCatalog applies the retention, and returns the gaps that are worth fetching, newest first.
func (m *maintainer) publishCatalog(stepError error) (fetchable []gap) {
	status := &pb.AuditArchiveStatus{}
	m.logError(errors.Join(stepError, m.deleteOldSegments(status)))
	status.Error, status.SegmentCount = m.lastError, uint64(len(m.segments))
	if len(m.segments) > 0 {
		status.OldestTime = model.Time(m.segments[0].MinFloorUnixNanos).ToProto()
	}
	// The margin keeps a dropped segment from being fetched and dropped again.
	hasRoom := status.SizeBytes+max(status.BudgetBytes/20, 2*uint64(m.segmentBytes)) <= status.BudgetBytes
	m.isAtBudget = m.isAtBudget && !hasRoom
	absencesByLast := map[uint64]pb.AuditGap_Cause{}
	for _, g := range m.listGaps() {
		switch recordCount := g.last - g.first + 1; {
		case g.maxFloor < m.getExpiryTime():
			absencesByLast[g.last] = pb.AuditGap_EXPIRED
			// If a restore lowered the floor after the gap, another voter has unexpired records of it.
			if g.last > m.expiredSequence {
				fetchable = append(fetchable, g)
			}
		case g.first == 1 && !hasRoom && (m.isAtBudget || m.attemptsByLast[g.last].isLost):
			absencesByLast[g.last], status.OverBudgetRecordCount = pb.AuditGap_OVER_BUDGET, recordCount
			m.isAtBudget = true
			delete(m.attemptsByLast, g.last)
		case m.attemptsByLast[g.last].isLost:
			absencesByLast[g.last], fetchable = pb.AuditGap_LOST, append(fetchable, g)
			status.LostRecordCount += recordCount
		default:
			absencesByLast[g.last], fetchable = pb.AuditGap_FETCHING, append(fetchable, g)
			status.FetchingRecordCount += recordCount
		}
	}
	m.catalog.Store(&catalog{m.summary.GetAuditHead().HistoryID, true, m.segments, absencesByLast, status, m.backlog.Floor})
	return fetchable
}
