package pebblekv

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire/frame"
)

// Import implements kv.Volume.
func (v *Volume) Import(name string, reader io.Reader) error {
	return v.ImportWithPreview(name, reader, nil)
}

// ImportWithPreview implements kv.PreviewVolume.
func (v *Volume) ImportWithPreview(name string, reader io.Reader, preview func(kv.SizedReader)) error {
	if err := v.checkAbsent(name); err != nil {
		return err
	}
	path := v.newTemporaryPath()
	image := &imageImport{
		target:  &store{volume: v, name: name, profile: kv.ProfileState, files: &checksumFS{FS: v.options.FS, directory: path}},
		preview: preview, arrivals: map[string]chan struct{}{}, ended: make(chan struct{}),
	}
	err := image.readFiles(reader)
	close(image.ended)
	image.previewRun.Wait()
	if err == nil {
		err = v.renameDurably(path, v.getPath(name))
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = fmt.Errorf("%w: %w", kv.ErrNoSpace, err)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("import store %q: %w", name, err), v.options.FS.RemoveAll(path))
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.importedFiles = image.target.files.renameDirectory(v.getPath(name))
	return nil
}

func (v *Volume) checkAbsent(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.checkUnused(name); err != nil {
		return err
	}
	if _, err := v.options.FS.Stat(v.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("store %q already exists", name), err)
	}
	return nil
}

// imageImport writes the files of an image to the temporary directory of target.
type imageImport struct {
	target *store
	// preview is nil once it has started.
	preview    func(kv.SizedReader)
	previewRun sync.WaitGroup
	// arrivals has a channel for each announced table that is not yet complete, which is closed once it is.
	arrivals map[string]chan struct{}
	// ended is closed when no further file will arrive.
	ended chan struct{}
}

func (i *imageImport) readFiles(reader io.Reader) error {
	files := i.target.files
	if err := files.MkdirAll(files.directory, 0o700); err != nil {
		return err
	}
	buffer := make([]byte, imageChunkSize)
	for range maxImageFileCount {
		encodedName, err := frame.Read(reader, nil, maxFileNameSize)
		name := string(encodedName)
		switch {
		case err != nil:
			return err
		case name == "" && len(i.arrivals) > 0:
			return fmt.Errorf("the image lacks %d of the tables that it has announced", len(i.arrivals))
		case name == "":
			return i.target.volume.syncDirectory(files.directory)
		case !fileNamePattern.MatchString(name):
			return fmt.Errorf("file name %q is not that of a database file", name)
		}
		if err := i.readFile(reader, name, buffer); err != nil {
			return err
		}
	}
	return fmt.Errorf("image has more than %d files", maxImageFileCount)
}

func (i *imageImport) readFile(reader io.Reader, name string, buffer []byte) error {
	chunk, err := frame.Read(reader, buffer, imageChunkSize)
	if err != nil {
		return err
	}
	arrival, isAnnounced := i.arrivals[name]
	if len(chunk) == 0 && strings.HasSuffix(name, tableSuffix) {
		if !isAnnounced {
			i.arrivals[name] = make(chan struct{})
		}
		return nil
	}
	if isAnnounced {
		// The files that are no tables precede the first table.
		i.startPreview()
	}
	files := i.target.files
	file, err := files.Create(files.PathJoin(files.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: importSyncSize})
	for len(chunk) > 0 && err == nil {
		if _, err = file.Write(chunk); err == nil {
			chunk, err = frame.Read(reader, buffer, imageChunkSize)
		}
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil && isAnnounced {
		close(arrival)
		delete(i.arrivals, name)
	}
	return err
}

// startPreview ignores errors, because they recur when the complete store is opened.
func (i *imageImport) startPreview() {
	preview := i.preview
	if i.preview = nil; preview == nil {
		return
	}
	options := i.target.newInspectionOptions()
	options.FS = arrivingFS{FS: i.target.files, arrivals: maps.Clone(i.arrivals), ended: i.ended}
	options.DisableConsistencyCheck = true // It needs the size of each table.
	options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {}
	i.previewRun.Go(func() {
		if db, err := pebble.Open(i.target.files.directory, options); err == nil {
			preview(databaseReader{db})
			_ = db.Close()
		}
	})
}

// arrivingFS shows the directory of an import with all of its announced tables. Opening one blocks until it has arrived.
type arrivingFS struct {
	vfs.FS
	arrivals map[string]chan struct{}
	ended    chan struct{}
}

func (fs arrivingFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(names, maps.Keys(fs.arrivals))))), err
}

func (fs arrivingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(path, tableSuffix) {
		return fs.FS.Open(path, options...)
	}
	arrival := fs.arrivals[fs.PathBase(path)]
	select {
	case <-arrival:
	case <-fs.ended:
	}
	select {
	case <-arrival:
		return fs.FS.Open(path, options...)
	default:
		return nil, fmt.Errorf("the import ended without table %s", fs.PathBase(path))
	}
}
