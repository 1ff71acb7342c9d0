package objectstore

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// File is a local file or an object. Each ReadAt of an object is a request.
type File interface {
	fs.File
	io.ReaderAt
	io.Seeker
}

// Open implements fs.FS for files only. The result implements File. An object is first requested when it is read.
func (l Location) Open(name string) (fs.File, error) {
	if !l.IsRemote() {
		return os.Open(l.Join(name).path)
	}
	return &remoteFile{location: l.Join(name)}, nil
}

// ReadFile implements fs.ReadFileFS, with a single request.
func (l Location) ReadFile(name string) ([]byte, error) {
	file, err := l.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// Stat implements fs.StatFS. A prefix is a directory if it has an object.
func (l Location) Stat(name string) (fs.FileInfo, error) {
	target := l.Join(name)
	if !l.IsRemote() {
		return os.Stat(target.path)
	}
	if entries, err := target.listEntries(1); err != nil || len(entries) > 0 {
		return objectInformation{key: target.path + "/"}, l.wrapError("list", name, err)
	}
	if target.path == "." {
		return nil, l.wrapError("open", name, fs.ErrNotExist)
	}
	return (&remoteFile{location: target}).Stat()
}

// ReadDir implements fs.ReadDirFS. A prefix without an object is an empty directory.
func (l Location) ReadDir(name string) ([]fs.DirEntry, error) {
	if !l.IsRemote() {
		return os.ReadDir(l.Join(name).path)
	}
	entries, err := l.Join(name).listEntries(0)
	slices.SortFunc(entries, func(x, y fs.DirEntry) int { return strings.Compare(x.Name(), y.Name()) })
	return entries, l.wrapError("list", name, err)
}

// listEntries returns at most maxCount entries, or all if that is 0.
func (l Location) listEntries(maxCount int) (entries []fs.DirEntry, err error) {
	options := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(l.path+"/", "./")}
	stall := startStallTimer(l.stallTimeout)
	defer stall.endRequest()
	for object := range l.client.ListObjectsIter(stall.ctx, l.bucket, options) {
		if stall.restartTimer(); object.Err != nil {
			return nil, stall.pauseTimer(object.Err)
		}
		// Some tools create an empty object with the name of a directory.
		if object.Key != options.Prefix {
			if entries = append(entries, fs.FileInfoToDirEntry(newObjectInformation(object))); len(entries) == maxCount {
				break
			}
		}
	}
	// A listing that is canceled between two pages ends without an error.
	return entries, stall.pauseTimer(nil)
}

// HasFile reports whether name exists.
func (l Location) HasFile(name string) (bool, error) {
	_, err := l.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// objectInformation implements fs.FileInfo. The key of a directory ends with a slash.
type objectInformation struct {
	key        string
	sizeBytes  int64
	modifiedAt time.Time
}

func newObjectInformation(object minio.ObjectInfo) objectInformation {
	return objectInformation{object.Key, object.Size, object.LastModified}
}

func (o objectInformation) Name() string       { return path.Base(o.key) }
func (o objectInformation) Size() int64        { return o.sizeBytes }
func (o objectInformation) ModTime() time.Time { return o.modifiedAt }
func (o objectInformation) IsDir() bool        { return strings.HasSuffix(o.key, "/") }
func (objectInformation) Sys() any             { return nil }

func (o objectInformation) Mode() fs.FileMode {
	if o.IsDir() {
		return fs.ModeDir
	}
	return 0
}
