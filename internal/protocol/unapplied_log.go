package protocol

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// scanUnappliedLog calls visit with the data of each unapplied entry, which may be nil.
func (n *Node) scanUnappliedLog(visit func(*wire.LogEntry)) error {
	lastIndex, _ := n.disk.getLogPosition()
	for index := n.summary.Index + 1; index <= lastIndex; index++ {
		entries, err := n.disk.Entries(index, index+1, 0)
		if err != nil {
			return err
		}
		record, err := storage.DecodeEntryData(entries[0])
		if err != nil {
			return err
		}
		visit(record)
	}
	return nil
}

// getLastLogFloor returns the floor after the last entry of the log, or of its readable part.
func (n *Node) getLastLogFloor() model.Time {
	floor := n.summary.Floor
	err := n.scanUnappliedLog(func(record *wire.LogEntry) { floor = max(floor, model.Time(record.GetClock().GetEarliestUnixNanos())) })
	if err != nil {
		n.logger.Warn("cannot read the unapplied log", "error", err)
	}
	return floor
}
