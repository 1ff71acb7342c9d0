package logarchive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/fstest"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire/frame"
)

const startIndex = 15

// newSources returns one source for each list of file contents.
func newSources(directories ...[][]byte) (sources []Source) {
	for number, contents := range directories {
		files := fstest.MapFS{}
		for sequence, content := range contents {
			files["log/"+fmt.Sprintf(fileNameFormat, sequence, 0)] = &fstest.MapFile{Data: content}
		}
		sources = append(sources, Source{files, fmt.Sprint("source", number)})
	}
	return sources
}

func newQuery(end *End) Query {
	return Query{ClusterID: "cluster", Start: newHistory(0).GetPosition(startIndex), Floor: startIndex, IsTrusted: isTrusted, End: end}
}

// readChainEnd hashes the entries that chain yields.
func readChainEnd(t *testing.T, chain *Chain) storage.Position {
	position := chain.Start
	for segment, err := range chain.ReadSegments() {
		testutil.RequireNoError(t, err)
		for _, entry := range segment.Entries {
			position = position.ChainEntry(entry)
		}
	}
	testutil.RequireEqual(t, "last entry read", position, chain.End)
	return position
}

func TestFindChain(t *testing.T) {
	type files = [][]byte
	main, fork, earlyFork, foreign, retired := newHistory(0), newHistory(25), newHistory(5), newHistory(1), newHistory(0)
	abandoned, oldForeign, forged := earlyFork, foreign, fork
	earlyFork.floorOffset, abandoned.floorOffset, oldForeign.floorOffset = 100, -100, -100
	foreign.signer, oldForeign.signer = newSigner("foreign", 1), newSigner("foreign", 1)
	retired.signer, forged.signer = untrustedSigner, untrustedSigner
	torn := main.encodeFile(10, 20, 30)
	torn = torn[:len(torn)-1]
	for name, test := range map[string]struct {
		directories []files
		end         string
		expected    storage.Position
		fragments   []string
	}{
		"no file":                  {expected: main.GetPosition(startIndex)},
		"archive before the state": {directories: []files{{main.encodeFile(0, 10)}}, expected: main.GetPosition(startIndex)},
		"gap before the state":     {directories: []files{{main.encodeFile(0, 5), main.encodeFile(10, 20)}}, expected: main.GetPosition(20)},
		"gap at the state": {
			directories: []files{{main.encodeFile(20, 30)}}, fragments: []string{"entries 16 to 20 are missing", "applies none"},
		},
		"gap": {
			directories: []files{{main.encodeFile(10, 20), main.encodeFile(30, 40)}},
			fragments:   []string{"entries 21 to 30 are missing", "--log-end " + main.GetPosition(20).String()},
		},
		"accepted gap": {
			directories: []files{{main.encodeFile(10, 20), main.encodeFile(30, 40)}}, end: "18", expected: main.GetPosition(18),
		},
		"end after a gap": {directories: []files{{main.encodeFile(30, 40)}}, end: "35", fragments: []string{"entries 16 to 30 are missing"}},
		"gap that another voter fills": {
			directories: []files{{main.encodeFile(10, 20), main.encodeFile(30, 40)}, {main.encodeFile(17, 33)}}, expected: main.GetPosition(40),
		},
		"fork": {
			directories: []files{{main.encodeFile(10, 30)}, {fork.encodeFile(20, 40)}},
			fragments:   []string{"has a fork", main.GetPosition(30).String(), fork.GetPosition(40).String()},
		},
		"ambiguous end": {
			directories: []files{{main.encodeFile(10, 30), fork.encodeFile(20, 40)}}, end: "30", fragments: []string{"needs a hash"},
		},
		"selected branch": {
			directories: []files{{main.encodeFile(10, 30), fork.encodeFile(20, 40)}},
			end:         fork.GetPosition(30).String(), expected: fork.GetPosition(30),
		},
		"branch without its start": {
			directories: []files{{main.encodeFile(10, 30), fork.encodeFile(28, 40)}}, fragments: []string{"another entry at that index"},
		},
		"later history with lower indexes": {
			directories: []files{{main.encodeFile(0, 30), earlyFork.encodeFile(4, 8)}},
			fragments:   []string{"does not contain the state's last entry"},
		},
		"history abandoned before the state": {
			directories: []files{{abandoned.encodeFile(0, 50), main.encodeFile(4, 30)}}, expected: main.GetPosition(30),
		},
		"foreign cluster": {
			directories: []files{{foreign.encodeFile(0, 30)}}, fragments: []string{`cluster "foreign"`, "does not contain"},
		},
		"older foreign cluster": {directories: []files{{oldForeign.encodeFile(0, 30)}}, fragments: []string{`is of cluster "foreign"`}},
		"torn end":              {directories: []files{{torn}}, fragments: []string{"damaged in segment 2", main.GetPosition(20).String()}},
		"torn before a restart": {directories: []files{{torn, main.encodeFile(20, 25)}}, expected: main.GetPosition(25)},
		"unreadable last file": {
			directories: []files{{main.encodeFile(10, 20), make([]byte, 99)}}, fragments: []string{"damaged at its end"},
		},
		"removed segment": {
			directories: []files{{slices.Concat(main.encodeFile(10, 20), main.encodeFile(25, 30))}},
			fragments:   []string{"it follows entry 25:"},
		},
		"retired key before a trusted one": {
			directories: []files{{retired.encodeFile(10, 20), main.encodeFile(20, 30)}, {retired.encodeFile(0, 30)}}, expected: main.GetPosition(30),
		},
		"forged end": {
			directories: []files{{slices.Concat(main.encodeFile(10, 20), forged.encodeFile(20, 30))}}, fragments: []string{"may be forged"},
		},
		"forged branch that an end selects": {
			directories: []files{{main.encodeFile(10, 26), forged.encodeFile(20, 30)}}, end: "28", fragments: []string{"may be forged"},
		},
		"end before the state":  {end: "14", fragments: []string{"use an earlier backup"}},
		"end after the archive": {directories: []files{{main.encodeFile(10, 20)}}, end: "21", fragments: []string{"no entry with index 21"}},
	} {
		t.Run(name, func(t *testing.T) {
			end, _ := ParseEnd(test.end)
			chain, err := FindChain(newSources(test.directories...), newQuery(end))
			if requireErrorText(t, err, test.fragments...); test.fragments == nil {
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "end", readChainEnd(t, chain), test.expected)
			}
		})
	}
}

func TestNewestHeaderIsUnknownAfterFinalDamage(t *testing.T) {
	h := newHistory(0)
	intact := h.encodeFile(10, 20, 22)
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		_, err := FindNewestHeader(newSources([][]byte{h.encodeFile(0, 10), damaged})[0])
		requireErrorText(t, err, "is damaged at its end")
		header, err := FindNewestHeader(newSources([][]byte{damaged, h.encodeFile(22, 30)})[0])
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "last index", header.GetLast().GetIndex(), 30)
	}
}

func TestChainOfRandomFilesIsCompleteOrRefused(t *testing.T) {
	h, completeCount := newHistory(0), 0
	for seed := range uint64(200) {
		random, isArchived, lastIndex := rand.New(rand.NewPCG(seed, 0)), make([]bool, 101), uint64(startIndex)
		directories := make([][][]byte, 3)
		for range 8 {
			previous := random.Uint64N(40)
			middle := previous + 1 + random.Uint64N(10)
			last, number := middle+1+random.Uint64N(10), random.IntN(len(directories))
			directories[number], lastIndex = append(directories[number], h.encodeFile(previous, middle, last)), max(lastIndex, last)
			for index := previous + 1; index <= last; index++ {
				isArchived[index] = true
			}
		}
		chain, err := FindChain(newSources(directories...), newQuery(nil))
		if slices.Contains(isArchived[startIndex+1:lastIndex+1], false) {
			requireErrorText(t, err, "are missing")
			continue
		}
		completeCount++
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fmt.Sprint("end of seed ", seed), readChainEnd(t, chain), h.GetPosition(lastIndex))
	}
	if completeCount < 20 || completeCount > 180 {
		t.Errorf("%d of 200 archives were complete, expected at least 20 of each kind", completeCount)
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	intact := newHistory(0).encodeFile(10, 20, 22)
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		_, err := FindChain(newSources([][]byte{damaged}), newQuery(nil))
		requireErrorText(t, err, "is damaged")
	}
}

// splitSegment returns the signature, the header and the compressed entries of an encoded segment.
func splitSegment(t testing.TB, encoded []byte) (signature, header, compressed []byte) {
	reader := bytes.NewReader(encoded)
	signed, err := frame.Read(reader, nil, maxHeaderSize)
	testutil.RequireNoError(t, err)
	compressed, err = frame.Read(reader, nil, maxPayloadSize)
	testutil.RequireNoError(t, err)
	return signed[:64], signed[64:], compressed
}

func TestSignatureCoversTheHeaderAndTheEntries(t *testing.T) {
	signature, header, _ := splitSegment(t, newHistory(0).encodeFile(20, 30))
	_, otherHeader, otherEntries := splitSegment(t, newHistory(25).encodeFile(20, 30))
	for fragment, header := range map[string][]byte{"its signed header states": header, "its signature is invalid": otherHeader} {
		_, err := ReadSegment(bytes.NewReader(frame.Append(frame.Append(nil, signature, header), otherEntries)))
		requireErrorText(t, err, fragment)
	}
}

func TestChainYieldsNoEntryOfAFileThatWasReplaced(t *testing.T) {
	sources := newSources([][]byte{newHistory(0).encodeFile(10, 20, 28, 30)})
	chain, err := FindChain(sources, newQuery(nil))
	testutil.RequireNoError(t, err)
	for _, stored := range sources[0].FS.(fstest.MapFS) {
		stored.Data = newHistory(16).encodeFile(10, 20, 28, 30)
	}
	for _, err = range chain.ReadSegments() {
		break
	}
	requireErrorText(t, err, "has changed")
}

func FuzzReadSegment(f *testing.F) {
	_, header, compressed := splitSegment(f, newHistory(0).encodeFile(20, 23))
	payload, err := getDecoder().DecodeAll(compressed, nil)
	testutil.RequireNoError(f, err)
	f.Add(header, payload)
	f.Add(header, payload[:len(payload)-1])
	f.Add(header[:len(header)/2], []byte{})
	f.Fuzz(func(t *testing.T, header, payload []byte) {
		segment, err := ReadSegment(bytes.NewReader(trustedSigner.encodeFrames(header, payload)))
		if err == nil && (len(segment.Entries) == 0 || segment.Last.Index-segment.Previous.Index != uint64(len(segment.Entries))) {
			t.Fatalf("accepted %d entries from %s to %s", len(segment.Entries), segment.Previous, segment.Last)
		}
	})
}

func FuzzParseEnd(f *testing.F) {
	for _, text := range []string{"42", " 42:9F86D081 ", "42:", ":9f", "-1", "42:xyz"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if end, err := ParseEnd(text); err == nil {
			reparsed, err := ParseEnd(fmt.Sprintf("%d:%s", end.Index, end.HashPrefix))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "end", *reparsed, *end)
		}
	})
}
