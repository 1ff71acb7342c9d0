package objectstore

import (
	"errors"
	"io"
	"io/fs"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// remoteFile implements File. It replaces minio.Object, whose Read after a ReadAt and a Seek returns wrong bytes.
type remoteFile struct {
	location Location
	offset   int64
	// body is nil until a Read. It continues at offset.
	body io.ReadCloser
}

func (f *remoteFile) Stat() (fs.FileInfo, error) {
	l := f.location
	stall := startStallTimer(l.stallTimeout)
	defer stall.endRequest()
	information, err := l.client.StatObject(stall.ctx, l.bucket, l.path, minio.StatObjectOptions{})
	return newObjectInformation(information), l.wrapError("open", ".", stall.pauseTimer(err))
}

// requestRange requests the bytes from first to last. A last of 0 after a positive first is the end of the object.
func (f *remoteFile) requestRange(first, last int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if first > 0 || last > 0 {
		if err := options.SetRange(first, last); err != nil {
			return nil, err
		}
	}
	l := f.location
	stall := startStallTimer(l.stallTimeout)
	body, _, _, err := minio.Core{Client: l.client}.GetObject(stall.ctx, l.bucket, l.path, options)
	if err == nil {
		_ = stall.pauseTimer(nil) // The first read returns that error.
		return responseBody{body, stall, l}, nil
	}
	defer stall.endRequest()
	if (first > 0 || last > 0) && minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, io.EOF
	}
	return nil, l.wrapError("read", ".", stall.pauseTimer(err))
}

// responseBody runs stall only during a Read, so the time that its reader takes does not count.
type responseBody struct {
	io.ReadCloser
	stall    *stallTimer
	location Location
}

func (b responseBody) Read(buffer []byte) (int, error) {
	b.stall.restartTimer()
	count, err := b.ReadCloser.Read(buffer)
	if err = b.stall.pauseTimer(err); errors.Is(err, io.EOF) {
		return count, io.EOF
	}
	return count, b.location.wrapError("read", ".", err)
}

func (b responseBody) Close() error {
	defer b.stall.endRequest()
	return b.ReadCloser.Close()
}

func (f *remoteFile) Read(buffer []byte) (count int, err error) {
	if f.body == nil {
		if f.body, err = f.requestRange(f.offset, 0); err != nil {
			return 0, err
		}
	}
	count, err = f.body.Read(buffer)
	f.offset += int64(count)
	return count, err
}

func (f *remoteFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	body, err := f.requestRange(offset, offset+int64(len(buffer))-1)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, int64(len(buffer))))
	if err == nil && len(content) < len(buffer) {
		err = io.EOF
	}
	return copy(buffer, content), err
}

// Seek supports only io.SeekStart.
func (f *remoteFile) Seek(offset int64, whence int) (int64, error) {
	if whence != io.SeekStart {
		return f.offset, errors.ErrUnsupported
	}
	f.offset = offset
	return offset, f.Close()
}

func (f *remoteFile) Close() error {
	body := f.body
	if f.body = nil; body == nil {
		return nil
	}
	return body.Close()
}
