package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/test/harness"
)

func TestImportResumesWithoutDuplicatesOrRevivals(t *testing.T) {
	directory := harness.GetSharedCluster(t).Directory
	// The shared cluster can outlive one run of this test.
	prefix := "import:" + filepath.Base(filepath.Dir(t.TempDir())) + ":"
	runImport := func(content string, exitCode int, expected importer.Summary, flags ...string) (stderr string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "grants")
		harness.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "PREFIX", prefix)), 0o600))
		result := harness.RunCommand(t, append([]string{"import", path, "--json", "--directory", directory}, flags...)...)
		var summary importer.Summary
		if err := json.Unmarshal([]byte(result.Stdout), &summary); err != nil || summary != expected || result.ExitCode != exitCode {
			t.Fatalf("got %+v, expected exit code %d and %+v", result, exitCode, expected)
		}
		return result.Stderr
	}
	expectReason := func(name, expected string) (grantID string) {
		t.Helper()
		var decision struct {
			Reason  string
			GrantID string `json:"grant_id"`
		}
		result := harness.RunCommand(t, "check", prefix+name, "read", "db/orders", "--json", "--directory", directory)
		if err := json.Unmarshal([]byte(result.Stdout), &decision); err != nil || decision.Reason != expected {
			t.Fatalf("%s: got %+v, expected %s", name, result, expected)
		}
		return decision.GrantID
	}

	// What an interrupted import leaves behind is an import of some of the rows.
	const firstRows = "Subject;Resource;Actions;Expires At\r\nPREFIXalice;db/**;read,write;31.12.2099 " +
		"UTC\r\nPREFIXbob;db/**;read;31.12.2099 UTC\r\n" +
		"PREFIXexpired;db/**;read;31.12.2001 UTC\r\nPREFIXinvalid;/db;read;31.12.2099 UTC\r\n"
	unsent := importer.Summary{RowCount: 4, InvalidCount: 1, ExpiredCount: 1, UnsentCount: 2}
	runImport(firstRows, 1, unsent, "--dry-run", "--skip-invalid")
	if stderr := runImport(firstRows, 1, unsent); !strings.Contains(stderr, `line 5: resource: "/db"`) {
		t.Errorf("the errors are %q", stderr)
	}
	expectReason("alice", "NO_GRANT")
	runImport(firstRows, 1, importer.Summary{RowCount: 4, InvalidCount: 1, ExpiredCount: 1, CreatedCount: 2}, "--skip-invalid")
	harness.RequireCommand(t, "revoke", expectReason("alice", "ALLOWED"), "--directory", directory)
	harness.RequireCommand(t, "revoke-subject", prefix+"carol", "--allow-unknown", "--directory", directory)

	var allRows strings.Builder
	for name, actions := range map[string]string{"alice": "write,read", "bob": "read", "carol": "read", "dave": "read"} {
		fmt.Fprintf(
			&allRows,
			`{"subject": "PREFIX%s", "resource": "db/**", "actions": %q, "expires_at": "2099-12-31T01:00:00+01:00"}`+"\n",
			name,
			actions,
		)
	}
	runImport(allRows.String(), 1, importer.Summary{RowCount: 4, CreatedCount: 1, AlreadyImportedCount: 2, RefusedCount: 1})
	for name, reason := range map[string]string{"alice": "REVOKED", "bob": "ALLOWED", "carol": "NO_GRANT", "dave": "ALLOWED"} {
		expectReason(name, reason)
	}
	runImport(allRows.String(), 0, importer.Summary{RowCount: 4, CreatedCount: 1, AlreadyImportedCount: 3}, "--include-revoked-subjects")

	const ambiguousRows = ",subject,resource,actions,expires_at\n0,PREFIXerin,db/**,read,2128020115\n" +
		"#1,PREFIXfrank,db/**,read,2099-12-31Z\n2,PREFIXgrace,none,read,2099-12-31Z\n"
	runImport(ambiguousRows, 1, importer.Summary{RowCount: 3, InvalidCount: 3}, "--skip-invalid")
	runImport(ambiguousRows, 0, importer.Summary{RowCount: 2, CreatedCount: 2},
		"--unix-times", "--comment-rows", "skip", "--allow-name", "none")
	expectReason("erin", "ALLOWED")
	expectReason("frank", "NO_GRANT")
}
