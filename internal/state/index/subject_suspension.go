package index

import (
	"cmp"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
)

// A suspension revokes the subject's own grants, so only the grants to model.EveryoneGroup need to know it.

// These prefixes are control characters, which no subject or action has. A lowercase subject follows the second.
const suspendedSubjectPrefix, suspendedCasesPrefix = "\x0e", "\x0f"

type subjectSuspensionHeader struct {
	// versions is sorted by name, and then from the newest to the oldest. Each holds one use of its name.
	versions sortedList[suspensionVersion]
	// baseIndex is the log index before which the changes are unknown.
	baseIndex atomic.Uint64
}

type suspensionVersion struct {
	index       uint64
	name        reference
	isSuspended bool
}

func compareWithSuspensionVersion(name reference, index uint64) comparison[suspensionVersion] {
	return func(other *suspensionVersion) int {
		return cmp.Or(cmp.Compare(other.name, name), cmp.Compare(index, other.index))
	}
}

// SubjectSuspensionWriter changes the suspensions of subjects in an Index. It belongs to the index's writer.
type SubjectSuspensionWriter struct{ index *Index }

// findSuspensionVersion returns the version of name at index, or the zero value.
func findSuspensionVersion(x *Index, name reference, index uint64) suspensionVersion {
	version := x.subjectSuspensions.versions.findFirst(&x.arena, compareWithSuspensionVersion(name, index))
	if version == nil || version.name != name {
		return suspensionVersion{}
	}
	return *version
}

// SetSubjectSuspension stores the next state of a subject's suspension.
func (w *SubjectSuspensionWriter) SetSubjectSuspension(next model.SubjectSuspension) {
	x := w.index
	if next.Subject == "" {
		x.subjectSuspensions.baseIndex.Store(next.ChangedIndex)
		return
	}
	w.putVersion(suspendedSubjectPrefix+next.Subject, next.IsSuspended, next.ChangedIndex)
	w.putVersion(suspendedCasesPrefix+model.LowercaseASCII(next.Subject), next.CoversAllCases, next.ChangedIndex)
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

func (w *SubjectSuspensionWriter) putVersion(key string, isSuspended bool, index uint64) {
	x := w.index
	versions, hash := &x.subjectSuspensions.versions, x.hasher.hashText(key)
	latest := findSuspensionVersion(x, x.findName(key, hash), index)
	if latest.isSuspended == isSuspended {
		return
	}
	name := latest.name
	if latest.index != index {
		name = x.acquireName(key, hash)
	}
	versions.putElement(&x.arena, compareWithSuspensionVersion(name, index), suspensionVersion{index, name, isSuspended})
	// No reader needs a version before the one at the oldest horizon.
	for oldest := findSuspensionVersion(x, name, x.versions.oldestIndex); oldest.index != 0; {
		replaced := findSuspensionVersion(x, name, oldest.index-1)
		if replaced.name == 0 {
			return
		}
		versions.deleteElement(&x.arena, compareWithSuspensionVersion(name, replaced.index))
		x.releaseName(name)
	}
}

// findSubjectSuspension reports whether subject is suspended at the horizon, and the last index that changed that.
func (r policyReader) findSubjectSuspension(subject string) (isSuspended bool, changedIndex uint64) {
	x := r.index
	if !x.subjectSuspensions.versions.isEmpty() {
		for _, key := range []string{suspendedSubjectPrefix + subject, suspendedCasesPrefix + model.LowercaseASCII(subject)} {
			r.meter.countStep()
			version := findSuspensionVersion(x, x.findName(key, x.hasher.hashText(key)), r.horizon.Index)
			isSuspended, changedIndex = isSuspended || version.isSuspended, max(changedIndex, version.index)
		}
	}
	baseIndex := x.subjectSuspensions.baseIndex.Load()
	r.lacksVersion = r.lacksVersion || baseIndex > r.horizon.Index
	return isSuspended, max(changedIndex, baseIndex)
}

// IsSubjectSuspended reports whether the grants to model.EveryoneGroup exclude subject.
func (s *Snapshot) IsSubjectSuspended(subject string) bool {
	isSuspended, changedIndex := policyReader{&s.reader}.findSubjectSuspension(subject)
	s.changedIndex = max(s.changedIndex, changedIndex)
	return isSuspended
}
