package logarchive

import (
	"io/fs"
	"path"
	"slices"
	"strings"
)

// The directory of "grantd backup follow" has one subdirectory for each generation, which is a backup and the log after it.
const (
	// GenerationPrefix precedes the zero-padded number in the name of that subdirectory.
	GenerationPrefix = "generation-"
	// BackupName is the name of a generation's backup file.
	BackupName = "grantd.backup"
)

// isDamageBounded reports whether the intact files of its source show that damaged has no entry after theirs.
func isDamageBounded(damaged *file, intact []*file) bool {
	directory := path.Dir(damaged.path)
	_, lastIndex, isPart := ParsePartName(damaged.path)
	return slices.ContainsFunc(intact, func(f *file) bool {
		wholeName, _, _ := ParsePartName(f.path)
		switch {
		case path.Dir(f.path) != directory:
			return false
		case lastIndex != 0:
			// Parts overlap after a restart of their writer, so their lexical order is not that of their last entries.
			return f.last.Index >= lastIndex
		default:
			// A file's parts follow it in lexical order, but can end before it.
			return f.path > damaged.path && (isPart || wholeName != damaged.path)
		}
	}) || isSupersededGeneration(directory, intact)
}

// isSupersededGeneration reports whether directory is a generation, and a later one has a backup and one of the files intact.
// A generation gets its backup only once its log has reached the end of the previous generation's.
func isSupersededGeneration(directory string, intact []*file) bool {
	parent, name := path.Split(directory)
	if !strings.HasPrefix(name, GenerationPrefix) {
		return false
	}
	checkedDirectory := directory
	for _, f := range intact {
		laterDirectory := path.Dir(f.path)
		laterParent, laterName := path.Split(laterDirectory)
		if laterDirectory <= checkedDirectory || laterParent != parent || !strings.HasPrefix(laterName, GenerationPrefix) {
			continue
		}
		if _, err := fs.Stat(f.source.FS, path.Join(laterDirectory, BackupName)); err == nil {
			return true
		}
		checkedDirectory = laterDirectory
	}
	return false
}
