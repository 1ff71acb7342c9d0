package cli

import (
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueRemovalOfAMisspelledSubjectSucceeds(t *testing.T) {
	api := startFakeAPI(t)
	api.setAddresses(t, (&fakeNode{fakeAPI: api}).startServer(t))
	testutil.ExpectFailure(t, "exit code 0", func() error {
		var output strings.Builder
		if Run([]string{"revoke-subject", "user:alcie"}, strings.NewReader(""), &output, &output) == 0 {
			return fmt.Errorf("exit code 0 with the output %q", &output)
		}
		return nil
	})
}
