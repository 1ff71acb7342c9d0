package state

// The script "generate" adds this file to a copy of package state, whose methods Apply and Restore it renames.
// Each test process then writes every step of every state machine to a file in $HISTORY_DIRECTORY.

import (
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"sync"
	"weak"
)

const (
	maxRecordedIndex = 3000
	maxRecordedSize  = 1 << 20
)

// recordedStep is one log entry or restore. Before and After are fingerprints of the state, which link the steps of a history.
type recordedStep struct {
	Before, After string
	Entries       [][]byte
	// Admin is set in a restore.
	Admin                        []byte
	LastCorrectTime, PresentTime int64
}

var (
	recorderMutex         sync.Mutex
	recordedSizes         = map[string]int{"": 0}
	fingerprintsByMachine = map[weak.Pointer[Machine]]string{}
	// fingerprintsByState continues the history of a store that a test has reopened.
	fingerprintsByState = map[string]string{}
	getEncoder          = sync.OnceValue(func() *gob.Encoder {
		file, err := os.CreateTemp(os.Getenv("HISTORY_DIRECTORY"), "steps-")
		if err != nil {
			panic(err)
		}
		return gob.NewEncoder(file)
	})
)

func (m *Machine) describeState() string {
	s := m.GetSummary()
	return fmt.Sprint(s.Index, " ", int64(s.Floor), " ", s.GetOutcomeHash(), " ", s.GetClusterFormat())
}

// getFingerprint returns "" for an empty state.
func (m *Machine) getFingerprint() string {
	recorderMutex.Lock()
	defer recorderMutex.Unlock()
	if m.GetSummary().Index == 0 {
		return ""
	}
	return cmp.Or(fingerprintsByMachine[weak.Make(m)], fingerprintsByState[m.describeState()], "unknown")
}

func (m *Machine) recordStep(step recordedStep) {
	recorderMutex.Lock()
	defer recorderMutex.Unlock()
	size, isKnown := recordedSizes[step.Before]
	digest := sha256.New()
	fmt.Fprint(digest, step.Before, step.Admin, step.LastCorrectTime, step.PresentTime, len(step.Entries))
	for _, entry := range step.Entries {
		size += len(entry)
		digest.Write(entry)
	}
	step.After = string(digest.Sum(nil))
	fingerprintsByMachine[weak.Make(m)], fingerprintsByState[m.describeState()] = step.After, step.After
	if _, isRepeated := recordedSizes[step.After]; isRepeated || !isKnown || size > maxRecordedSize || m.GetSummary().Index > maxRecordedIndex {
		return
	}
	recordedSizes[step.After] = size
	if err := getEncoder().Encode(step); err != nil {
		panic(err)
	}
}

func (m *Machine) Apply(entries []Entry) (Applied, error) {
	step := recordedStep{Before: m.getFingerprint()}
	for _, entry := range entries {
		encoded, _ := entry.Data.MarshalVT()
		step.Entries = append(step.Entries, encoded)
	}
	defer m.recordStep(step)
	return m.unrecordedApply(entries)
}

func (m *Machine) Restore(restore Restore, hash [32]byte) (int, error) {
	step := recordedStep{Before: m.getFingerprint(), LastCorrectTime: int64(restore.LastCorrectTime), PresentTime: int64(restore.PresentTime)}
	step.Admin, _ = restore.Admin.MarshalVT()
	defer m.recordStep(step)
	return m.unrecordedRestore(restore, hash)
}
