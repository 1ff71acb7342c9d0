package backup

import (
	"fmt"
	"path/filepath"

	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
)

// OpenAuditCopy opens the audit archive in a directory or a bucket of Follow, or in a data directory.
func OpenAuditCopy(text string) (*auditarchive.Copy, error) {
	location, err := objectstore.ParseLocation(text)
	if err != nil {
		return nil, err
	}
	opened, err := openAuditCopy(location)
	switch {
	case err != nil:
		return nil, err
	case opened != nil && !opened.IsEmpty():
		return opened, nil
	case opened != nil && opened.GetUnavailableCount() > 0:
		return nil, fmt.Errorf("archive %s: all its audit segments are in an archive tier; retrieve them first", location)
	default:
		return nil, fmt.Errorf(`archive %s: it has no audit segment; expected the directory or the bucket of "grantd backup follow"`, location)
	}
}

// openAuditCopy returns nil if location has no audit archive.
func openAuditCopy(location objectstore.Location) (*auditarchive.Copy, error) {
	if filepath.Base(location.String()) != auditarchive.DirectoryName {
		location = location.Join(auditarchive.DirectoryName)
	}
	if exists, err := location.HasFile("."); !exists {
		return nil, err
	}
	return auditarchive.OpenCopy(location, location.String())
}
