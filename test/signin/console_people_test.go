//go:build integration

package signin

import (
	"fmt"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/base/testutil"
)

func testPeople(s *consoleSession) {
	name, revision := newUniqueName(), 0
	putUser := func(isActive bool) {
		const format = `{"put_directory_entry": {"entry": {"kind": "USER", "entry_id": %q, "name": %[1]q, "target": %[1]q, ` +
			`"active": %t, "revision": %d}}}`
		path := filepath.Join(s.t.TempDir(), "writes.jsonl")
		testutil.RequireNoError(s.t, os.WriteFile(path, fmt.Appendf(nil, format, name, isActive, revision), 0o600))
		s.runAsAdmin(s.t, "batch", path)
		revision++
	}
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.runAsAdmin(s.t, "role", "add", name, "auditor")
	putUser(true)
	s.openPage("subject?subject=" + name)
	s.clickAndLoad(`a[href*="subject/link"]`)
	s.submitValues("other_subject", "certificate:"+name)
	s.waitForText("#summary", "certificate:"+name)
	for _, step := range []struct {
		path, notice  string
		expectedCount int
	}{{"returning", "Rights restored", 1}, {"new-hire", "Rights deleted", 0}} {
		putUser(false)
		putUser(true)
		s.openPage("subject?subject=" + name)
		s.requirePage("subject-unconfirmed", "Dormant roles")
		s.clickAndLoad(`a[href*="subject/` + step.path + `"]`)
		s.requirePage("subject-"+step.path, name, "auditor")
		s.submitValues()
		s.waitForText(".notice", step.notice)
		s.waitForCount(`a[href*="subject/returning"]`, 0)
		s.waitForCount("#summary .chip", step.expectedCount)
		s.waitForCount("#other-subjects", step.expectedCount)
	}
}
