package backup

import (
	"errors"
	"fmt"
	"path/filepath"

	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
)

var errNoAuditArchive = errors.New(`it has no audit segment; expected the directory or the bucket of "grantd backup follow"`)

// OpenAuditCopy opens the audit archive in a directory or a bucket of Follow, or in a data directory.
func OpenAuditCopy(text string) (*auditarchive.Copy, error) {
	location, err := objectstore.ParseLocation(text)
	if err != nil {
		return nil, err
	}
	return openAuditCopy(location)
}

func openAuditCopy(location objectstore.Location) (*auditarchive.Copy, error) {
	if filepath.Base(location.String()) != auditarchive.DirectoryName {
		location = location.Join(auditarchive.DirectoryName)
	}
	exists, err := location.HasFile(".")
	if err != nil {
		return nil, err
	}
	if exists {
		if opened, err := auditarchive.OpenCopy(location, location.String()); err != nil || !opened.IsEmpty() {
			return opened, err
		}
	}
	return nil, fmt.Errorf("archive %s: %w", location, errNoAuditArchive)
}
