// Package backup creates, verifies and restores backups, and keeps a copy of the cluster's log on another machine.
//
// A restore applies the archived log to a backup before any node starts. Apply is deterministic, so the result is the
// lost cluster's state at the archive's last entry. Revocations after that entry are lost. A restore therefore founds a new
// cluster, in which all grants are suspended and only one certificate is accepted until an operator resumes service.
//
// docs/backup.md has the procedure, docs/contributing/formats.md the file formats, and
// journal/decisions/disaster-recovery.md and log-archive.md the reasoning.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// A backup file starts with signedMagic, or with unsignedMagic if version 0.4.0 or earlier wrote it.
	unsignedMagic = "grantd backup 1\n"
	signedMagic   = "grantd backup 2\n"
	// signatureContext precedes the signed digest, so that no other signature by a peer key is valid here.
	signatureContext = "grantd backup\x00"
	maxHeaderSize    = 4 << 10
	bufferSize       = 256 << 10
)

// writeBackup writes the magic line, a header, what writeBody writes, the SHA-256 of all that,
// and a signature of that digest. A file for which writeBody fails has no digest and is never accepted.
func writeBackup(writer io.Writer, signer logarchive.Signer, hasLogTail bool, writeBody func(io.Writer) error) error {
	header, err := (&wire.BackupHeader{
		ClusterId: signer.ClusterID, Node: signer.Node, ProgramVersion: version.Get(), HasLogTail: hasLogTail, SignerKey: signer.GetPublicKey(),
	}).MarshalVT()
	if err != nil {
		return err
	}
	buffered, digest := bufio.NewWriterSize(writer, bufferSize), sha256.New()
	hashed := io.MultiWriter(buffered, digest)
	// Flush returns any error of buffered.
	_, _ = io.WriteString(hashed, signedMagic)
	_ = frame.Write(hashed, header)
	if err := writeBody(hashed); err != nil {
		return err
	}
	_, _ = buffered.Write(digest.Sum(nil))
	_, _ = buffered.Write(ed25519.Sign(signer.Key, digest.Sum([]byte(signatureContext))))
	return buffered.Flush()
}

// backupFile is an open backup whose digest and signature are verified. Whether its signer is trusted is not.
type backupFile struct {
	// header.SignerKey is empty exactly if the file is unsigned.
	header *wire.BackupHeader
	// body is the content after the header.
	body io.Reader
	// verifyBody reads the rest of body, and fails if the file has changed since its digest was verified.
	verifyBody func() error
}

// readBackupFile verifies the digest of file first, so that nothing damaged is parsed.
func readBackupFile(file objectstore.File) (*backupFile, error) {
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	magic, trailer := make([]byte, len(signedMagic)), make([]byte, sha256.Size+ed25519.SignatureSize)
	if _, err := file.ReadAt(magic, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(magic) != signedMagic && string(magic) != unsignedMagic {
		return nil, fmt.Errorf("it does not start with %q, so it is not a backup that this version reads", signedMagic)
	}
	if string(magic) == unsignedMagic {
		trailer = trailer[:sha256.Size]
	}
	hashedSize := max(information.Size()-int64(len(trailer)), int64(len(magic)))
	_, trailerError := file.ReadAt(trailer, hashedSize)
	if trailerError != nil && !errors.Is(trailerError, io.EOF) {
		return nil, trailerError
	}
	statedDigest, signature := trailer[:sha256.Size], trailer[sha256.Size:]
	openContent := func() (*bufio.Reader, func() error) {
		digest := sha256.New()
		// Sequential reads take a single request to an object store.
		_, seekError := file.Seek(0, io.SeekStart)
		content := bufio.NewReaderSize(io.TeeReader(io.LimitReader(file, hashedSize), digest), bufferSize)
		return content, func() error {
			_, err := io.Copy(io.Discard, content)
			if err = cmp.Or(seekError, err); err == nil && (trailerError != nil || !bytes.Equal(statedDigest, digest.Sum(nil))) {
				err = errors.New("it is truncated or damaged: its SHA-256 digest does not match")
			}
			return err
		}
	}
	_, verifyDigest := openContent()
	if err := verifyDigest(); err != nil {
		return nil, err
	}
	content, verifyDigest := openContent()
	header := &wire.BackupHeader{}
	_, _ = content.Discard(len(magic)) // The next read returns any error.
	encoded, err := frame.Read(content, nil, maxHeaderSize)
	if err == nil {
		err = header.UnmarshalVT(encoded)
	}
	if err == nil {
		err = verifySignature(header.SignerKey, statedDigest, signature)
	}
	return &backupFile{header, content, verifyDigest}, err
}

// verifySignature also accepts an empty publicKey with an empty signature.
func verifySignature(publicKey, digest, signature []byte) error {
	if len(publicKey)+len(signature) == 0 ||
		len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, append([]byte(signatureContext), digest...), signature) {
		return nil
	}
	return errors.New("its signature is invalid, so it was modified after a node wrote it")
}

// CreateFile durably creates path, with mode 0600, from what write writes. The
// file appears only once it is complete and Verify accepts it, and never replaces another.
func CreateFile(path string, write func(io.Writer) error) (description Description, err error) {
	if _, err := os.Lstat(path); err == nil {
		return description, fmt.Errorf("refusing to overwrite %s", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return description, err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return description, err
	}
	report, err := Verify(Input{BackupPath: file.Name()}, "")
	if err != nil {
		return description, err
	}
	// Unlike a rename, a link fails if a concurrent backup has taken the path.
	if err := os.Link(file.Name(), path); err != nil {
		return description, err
	}
	return report.Description, durable.SyncDirectory(filepath.Dir(path))
}
