package backup

import (
	"path"
	"slices"
	"sync"

	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/logarchive"
)

// objectList has the sizes of the objects that the directory's files can have in the bucket. It is safe for concurrent use.
type objectList struct {
	// loadMutex guards isLoaded.
	loadMutex sync.Mutex
	isLoaded  bool

	mutex       sync.Mutex
	sizesByName map[string]int64
	// wholeNamesByPart has the name of the log file to which each uploaded part belongs.
	wholeNamesByPart map[string]string
	// lastNumbersByName has the index of the last intact entry of a log file, or the last sequence of an intact audit segment.
	lastNumbersByName map[string]uint64
	// processedFiles need no upload, although no object may have their name and size.
	processedFiles map[localFile]bool
}

func newObjectList() *objectList {
	return &objectList{
		sizesByName: map[string]int64{}, wholeNamesByPart: map[string]string{},
		lastNumbersByName: map[string]uint64{}, processedFiles: map[localFile]bool{},
	}
}

func (l *objectList) findSize(name string) (sizeBytes int64, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizeBytes, exists = l.sizesByName[name]
	return sizeBytes, exists
}

func (l *objectList) setSize(name string, sizeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sizesByName[name] = sizeBytes
	if wholeName, _, isPart := logarchive.ParsePartName(name); isPart {
		l.wholeNamesByPart[name] = wholeName
	}
}

func (l *objectList) deleteName(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.sizesByName, name)
	delete(l.wholeNamesByPart, name)
	delete(l.lastNumbersByName, name)
}

func (l *objectList) listReplacedParts() (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, wholeName := range l.wholeNamesByPart {
		if _, exists := l.sizesByName[wholeName]; exists {
			names = append(names, name)
		}
	}
	return names
}

// findLastNumber returns what setLastNumber has stored for name. For an absent object it returns 0, which is then known.
func (l *objectList) findLastNumber(name string) (number uint64, isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, exists := l.sizesByName[name]
	number, isKnown = l.lastNumbersByName[name]
	return number, isKnown || !exists
}

func (l *objectList) setLastNumber(name string, number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastNumbersByName[name] = number
}

func (l *objectList) isProcessed(file localFile) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.processedFiles[file]
}

func (l *objectList) markProcessed(file localFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.processedFiles[file] = true
}

func (l *objectList) clearProcessed() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.processedFiles)
}

// listAuditSequences returns the first sequence of each audit segment, in ascending order.
func (l *objectList) listAuditSequences() (sequences []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name := range l.sizesByName {
		if directory, base := path.Split(name); directory == auditarchive.DirectoryName+"/" {
			if sequence := auditarchive.ParseSegmentName(base); sequence != 0 {
				sequences = append(sequences, sequence)
			}
		}
	}
	slices.Sort(sequences)
	return sequences
}
