package logarchive

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

const (
	finalDamageProblem = "is damaged at its end, so it may have had later entries"
	// maxSearchCount bounds the repetitions of a search during which parts are deleted.
	maxSearchCount = 5
)

// End is an operator's choice of the last entry to apply.
type End struct {
	Index uint64
	// HashPrefix is in hexadecimal. It is needed only if two histories have an entry at Index.
	HashPrefix string
	// Time, if set, selects the entry before the first one that raised the time floor above it.
	// A nonzero Index then selects the history, and ends it if that entry is earlier.
	Time model.Time
}

// ParseEnd parses "INDEX" or "INDEX:HASH_PREFIX", which is the form of storage.Position in messages.
func ParseEnd(text string) (*End, error) {
	digits, hashPrefix, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), ":")
	index, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || strings.Trim(hashPrefix, "0123456789abcdef") != "" {
		return nil, fmt.Errorf("the log's end is %q, expected INDEX or INDEX:HASH, such as 42:9f86d081", text)
	}
	return &End{Index: index, HashPrefix: hashPrefix}, nil
}

func (e *End) matchesPosition(p storage.Position) bool {
	return p.Index == e.Index && strings.HasPrefix(hex.EncodeToString(p.Hash[:]), e.HashPrefix)
}

// Query describes the state that an archive is to continue.
type Query struct {
	ClusterID string
	Start     storage.Position
	Floor     model.Time
	// FloorLowering is that of the state, and can be nil.
	FloorLowering *wire.FloorLowering
	IsTrusted     TrustFunc
	// End, if set, accepts the loss of everything else in the archive.
	End *End
}

// Chain is a verified sequence of archived entries without a gap.
type Chain struct {
	// Start precedes the first entry. It equals End if the chain is empty.
	Start, End storage.Position
	// ClusterID is the ID of the cluster that archived End.
	ClusterID string
	// files are in log order, and can overlap.
	files []*file
}

// FindChain returns the entries in sources that continue query.Start. Without query.End, it fails if the
// sources show that a later entry exists: after a gap, after damage, or in another history that is not older than the state.
func FindChain(sources []Source, query Query) (*Chain, error) {
	for attemptCount := 1; ; attemptCount++ {
		s := search{Query: query}
		chain, err := s.findChain(sources)
		if attemptCount == maxSearchCount || !slices.ContainsFunc(s.files, func(f *file) bool { return f.isDeleted.Load() }) {
			return chain, err
		}
	}
}

func (s *search) findChain(sources []Source) (*Chain, error) {
	query := s.Query
	filesBySource := make([][]*file, len(sources))
	for index, source := range sources {
		files, err := scanSource(source, query.IsTrusted)
		if err != nil {
			return nil, err
		}
		filesBySource[index] = s.addFiles(files)
	}
	if lowering := findLastLowering(s.files); s.followsLowering(lowering) {
		s.FloorLowering = lowering
	}
	selectChain := s.selectOnlyChain
	if query.End != nil && query.End.Time != 0 {
		selectChain = s.selectChainByTime
	} else if query.End != nil {
		selectChain = s.selectChainByEnd
	}
	chain, err := selectChain()
	if err != nil {
		return nil, err
	}
	for _, files := range filesBySource {
		files = slices.DeleteFunc(files, (*file).hasOnlyRestore)
		if len(files) > 0 && !slices.ContainsFunc(files, func(f *file) bool {
			return f.lastHeader.ClusterId == query.ClusterID || chain.HasClusterID(f.lastHeader.ClusterId)
		}) && !s.isLaterCluster(files[0].lastHeader.ClusterId) {
			return nil, fmt.Errorf("the archive %s is of cluster %q, and does not continue the state of cluster %q",
				files[0].source.Name, files[len(files)-1].lastHeader.ClusterId, query.ClusterID)
		}
	}
	return chain, chain.checkSigner()
}

// isLaterCluster reports whether the hashes lead from the state to the first file of clusterID, which s.End can exclude from the chain.
func (s *search) isLaterCluster(clusterID string) bool {
	files := slices.DeleteFunc(slices.Clone(s.files), func(f *file) bool { return f.lastHeader.ClusterId != clusterID })
	first := slices.MinFunc(files, func(x, y *file) int { return cmp.Compare(x.last.Index, y.last.Index) })
	_, err := s.traceChain(first.last)
	return s.End != nil && err == nil
}

// search is the state of FindChain.
type search struct {
	Query
	// files have at least one intact segment.
	files []*file
	// damage lists every unreadable part of a file. finalDamage lists those that can hide the newest entries.
	damage, finalDamage []error
}

// addFiles takes the files of one source in lexical order, and returns those with an intact segment.
func (s *search) addFiles(files []*file) (intact []*file) {
	intact = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.lastHeader == nil })
	for _, f := range slices.Backward(files) {
		if f.damage != nil {
			if s.damage = append(s.damage, f.damage); !isDamageBounded(f, intact) {
				s.finalDamage = append(s.finalDamage, f.damage)
			}
		}
	}
	s.files = append(s.files, intact...)
	return intact
}

// listTips returns one file for each entry that no file continues, and that may be later than the state.
func (s *search) listTips() (tips []*file) {
	for _, f := range s.files {
		// A restore entry without a successor founded no cluster.
		if f.hasOnlyRestore() || s.precedesState(f) {
			continue
		}
		if !s.isContinued(f.last) && !slices.ContainsFunc(tips, func(tip *file) bool { return tip.last == f.last }) {
			tips = append(tips, f)
		}
	}
	return tips
}

// precedesState reports whether f ends at or before the state, or is of a history that was abandoned before it.
// A floor falls only if a restore lowers it.
func (s *search) precedesState(f *file) bool {
	if f.lastHeader.GetFloorLowering().GetLoweredUnixNanos() > s.FloorLowering.GetLoweredUnixNanos() {
		return false
	}
	return f.getFloor() < s.Floor || f.getFloor() == s.Floor && f.last.Index < s.Start.Index || f.last == s.Start ||
		f.lastHeader.ClusterId != s.ClusterID && f.precedesLowering(s.FloorLowering)
}

// followsLowering reports whether the state lacks lowering because it is of a later restore, and not of the wrong time.
// That requires the restore entry of the state's cluster, and a first segment after it whose floor follows lowering.
func (s *search) followsLowering(lowering *wire.FloorLowering) bool {
	if lowering.GetLoweredUnixNanos() <= s.FloorLowering.GetLoweredUnixNanos() || isInFuture(s.Floor) {
		return false
	}
	files := slices.DeleteFunc(slices.Clone(s.files), func(f *file) bool { return f.lastHeader.ClusterId != s.ClusterID })
	if slices.ContainsFunc(files, func(f *file) bool { return f.precedesLowering(lowering) }) {
		return false
	}
	return slices.ContainsFunc(files, func(restore *file) bool {
		return restore.hasOnlyRestore() && slices.ContainsFunc(files, func(f *file) bool {
			return f.previous == restore.last && f.firstFloor > model.Time(lowering.GetLoweredUnixNanos())
		})
	})
}

// findLastLowering returns nil if no element of files has one.
func findLastLowering(files []*file) (last *wire.FloorLowering) {
	for _, f := range files {
		if lowering := f.lastHeader.GetFloorLowering(); lowering.GetLoweredUnixNanos() > last.GetLoweredUnixNanos() {
			last = lowering
		}
	}
	return last
}

func (s *search) isContinued(p storage.Position) bool {
	// The first search reads no file.
	return slices.ContainsFunc(s.files, func(f *file) bool { return f.previous == p && (!f.hasOnlyRestore() || s.isContinued(f.last)) }) ||
		slices.ContainsFunc(s.files, func(f *file) bool { return f.previous != p && f.last.Index > p.Index && f.containsPosition(p) })
}

// traceChain follows the hashes backward from end. It returns an error if they do not lead to the state.
func (s *search) traceChain(end storage.Position) (*Chain, error) {
	chain := &Chain{Start: s.Start, End: end, ClusterID: s.ClusterID}
	for position := end; position.Index > s.Start.Index; {
		f := s.findFile(position)
		if f == nil {
			if slices.ContainsFunc(s.files, func(f *file) bool { return f.previous.Index < position.Index && position.Index <= f.last.Index }) {
				return nil, fmt.Errorf("it follows entry %s, but the archive has another entry at that index", position)
			}
			return nil, fmt.Errorf("entries %d to %d are missing", s.findLastIndexBefore(position.Index)+1, position.Index)
		}
		chain.files, position = append(chain.files, f), f.previous
	}
	slices.Reverse(chain.files)
	switch {
	case end == s.Start:
	case len(chain.files) == 0 || !chain.files[0].containsPosition(s.Start):
		return nil, fmt.Errorf("it does not contain the state's last entry, %s", s.Start)
	default:
		chain.ClusterID = chain.files[len(chain.files)-1].lastHeader.ClusterId
	}
	return chain, nil
}

// findFile returns a file that has the entry at p, or nil. It prefers one whose signature authenticates p, then one that ends at p.
func (s *search) findFile(p storage.Position) *file {
	for _, isPreferred := range []func(*file) bool{
		func(f *file) bool { return f.trustedIndex == p.Index && f.last == p },
		func(f *file) bool { return f.trustedIndex >= p.Index },
		func(f *file) bool { return f.trustedIndex < p.Index },
	} {
		for _, f := range s.files {
			if isPreferred(f) && f.previous != p && f.containsPosition(p) {
				return f
			}
		}
	}
	return nil
}

func (s *search) findLastIndexBefore(index uint64) uint64 {
	lastIndex := s.Start.Index
	for _, f := range s.files {
		if f.last.Index < index {
			lastIndex = max(lastIndex, f.last.Index)
		}
	}
	return lastIndex
}

// describeHistory tells an operator how to apply the history of f up to end. chain is nil if that is impossible.
func (s *search) describeHistory(f *file, end storage.Position, predicate string) (chain *Chain, description string) {
	description = fmt.Sprintf("a history of cluster %q %s, in %s", f.lastHeader.ClusterId, predicate, f)
	chain, err := s.traceChain(end)
	if err != nil {
		return nil, fmt.Sprintf("%s; it cannot be applied, because %v", description, err)
	}
	return chain, fmt.Sprintf("%s; --log-end %s applies it", description, end)
}

func (s *search) selectOnlyChain() (*Chain, error) {
	tips, descriptions := s.listTips(), s.damage
	chain, _ := s.traceChain(s.Start) // The empty chain always exists.
	connectedCount := 0
	for _, tip := range tips {
		traced, description := s.describeHistory(tip, tip.last, fmt.Sprintf("ends with entry %s at %s", tip.last, tip.getFloor()))
		if descriptions = append(descriptions, errors.New(description)); traced != nil {
			chain, connectedCount = traced, connectedCount+1
		}
	}
	var problem string
	switch {
	case connectedCount > 1:
		problem = "has a fork"
	case connectedCount < len(tips):
		problem = "has later entries that do not continue the state"
	case len(s.finalDamage) > 0:
		problem = finalDamageProblem
	default:
		return chain, nil
	}
	if connectedCount == 0 {
		descriptions = append(descriptions, fmt.Errorf("no entry continues the state; --log-end %s applies none", s.Start))
	}
	return nil, fmt.Errorf("the log archive %s. Use a later backup, add another copy of the archive, "+
		"or accept the loss of the other entries with --log-end:\n%w", problem, errors.Join(descriptions...))
}

func (s *search) selectChainByEnd() (*Chain, error) {
	if s.End.Index < s.Start.Index {
		return nil, fmt.Errorf("--log-end is %d, but the state already includes entry %d; use an earlier backup", s.End.Index, s.Start.Index)
	}
	var chains []*Chain
	var traceError error
	for _, end := range s.listMatchingPositions() {
		if chain, err := s.traceChain(end); err == nil {
			chains = append(chains, chain)
		} else {
			traceError = fmt.Errorf("the history that ends with entry %s cannot be applied, because %w", end, err)
		}
	}
	switch len(chains) {
	case 0:
		return nil, cmp.Or(traceError, fmt.Errorf("the log archive has no entry with index %d and hash prefix %q", s.End.Index, s.End.HashPrefix))
	case 1:
		return chains[0], nil
	default:
		return nil, fmt.Errorf("the log archive has a fork, so --log-end needs a hash: %s or %s", chains[0].End, chains[1].End)
	}
}

func (s *search) listMatchingPositions() (positions []storage.Position) {
	if s.End.matchesPosition(s.Start) {
		return []storage.Position{s.Start}
	}
	for _, f := range s.files {
		if p, exists := f.findPosition(s.End.Index); exists && s.End.matchesPosition(p) && !slices.Contains(positions, p) {
			positions = append(positions, p)
		}
	}
	return positions
}

// HasClusterID reports whether the cluster with clusterID archived a part of the chain.
func (c *Chain) HasClusterID(clusterID string) bool {
	return slices.ContainsFunc(c.files, func(f *file) bool { return f.lastHeader.ClusterId == clusterID })
}

func (c *Chain) containsPosition(p storage.Position) bool {
	if p == c.Start || p == c.End || slices.ContainsFunc(c.files, func(f *file) bool { return f.previous == p }) {
		return true
	}
	// Each file contributes the entries up to the start of the next one.
	for _, f := range slices.Backward(c.files) {
		if f.previous.Index < p.Index {
			return p.Index < c.End.Index && f.containsPosition(p)
		}
	}
	return false
}

// HasRestore reports whether an entry of the chain founds another cluster.
func (c *Chain) HasRestore() bool {
	isInChain := func(index uint64) bool { return c.Start.Index < index && index <= c.End.Index }
	return slices.ContainsFunc(c.files, func(f *file) bool { return slices.ContainsFunc(f.restoreIndexes, isInChain) })
}

// checkSigner requires a trusted signature at or after the chain's end, which authenticates all earlier entries too.
func (c *Chain) checkSigner() error {
	if len(c.files) == 0 {
		return nil
	}
	last := c.files[len(c.files)-1]
	if last.trustedIndex >= c.End.Index {
		return nil
	}
	return fmt.Errorf("%s: %w", last, NewUntrustedSignerError(last.lastHeader.Node, last.lastHeader.SignerKey))
}

// NewUntrustedSignerError refuses a valid signature by publicKey. node is the name that the signer has stated.
func NewUntrustedSignerError(node string, publicKey []byte) error {
	return fmt.Errorf("it is signed as node %q with a key that no present node has, so it may be forged; "+
		"if your own records show that this was a node's peer key, and it was not stolen, pass --trust-key %s",
		node, base64.StdEncoding.EncodeToString(publicKey))
}

// ReadSegments yields the chain's entries in order. An error is the last element.
// A segment's Span can be a part of what its Header describes.
func (c *Chain) ReadSegments() iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		for afterIndex, files := c.Start.Index, c.files; len(files) > 0; {
			lastIndex, remaining := c.End.Index, files[1:]
			if len(remaining) > 0 {
				lastIndex = remaining[0].previous.Index
			}
			for segment, err := range files[0].readVerifiedRange(afterIndex, lastIndex) {
				if isDeletedPart(err) {
					if remaining, err = c.replaceParts(files); err == nil {
						break
					}
				}
				if !yield(segment, err) || err != nil {
					return
				}
				afterIndex = segment.Last.Index
			}
			files = remaining
		}
	}
}

// FindNewestHeader returns the header of the most recent intact segment in source, whoever has signed it.
// It fails if damage can hide a later segment.
func FindNewestHeader(source Source) (*wire.LogSegmentHeader, error) {
	files, err := scanSource(source, nil)
	var s search
	files = slices.DeleteFunc(s.addFiles(files), (*file).hasOnlyRestore)
	if len(s.finalDamage) > 0 {
		return nil, fmt.Errorf("the log archive %s. Use another copy of the archive:\n%w", finalDamageProblem, errors.Join(s.finalDamage...))
	}
	if err != nil || len(files) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the archive %s has no log entry", source.Name))
	}
	lastLowering := findLastLowering(files)
	files = slices.DeleteFunc(files, func(f *file) bool { return f.precedesLowering(lastLowering) })
	return slices.MaxFunc(files, func(x, y *file) int {
		return cmp.Or(cmp.Compare(x.getFloor(), y.getFloor()), cmp.Compare(x.last.Index, y.last.Index))
	}).lastHeader, nil
}
