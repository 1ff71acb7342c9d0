package admin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

func TestSelectConsentError(t *testing.T) {
	var unreachable, refusal error = apierror.New(apierror.Unreachable, "no connection"), apierror.New(apierror.PermissionDenied, "refused")
	for _, test := range []struct {
		name     string
		failures []error
		expected error
	}{
		{"one node accepts", []error{refusal, unreachable, nil}, nil},
		{"one node refuses", []error{unreachable, refusal}, refusal},
		{"no node answers", []error{unreachable, unreachable}, unreachable},
	} {
		testutil.RequireEqual(t, test.name, selectConsentError(test.failures), test.expected)
	}
}

func TestRecoveryCertificateIsRemovedOnlyAfterARefusal(t *testing.T) {
	for reason, expectedFileCount := range map[string]int{
		apierror.FailedPrecondition: 0,
		apierror.PermissionDenied:   0,
		apierror.Unauthenticated:    0,
		apierror.OutcomeUnknown:     2,
		apierror.Unreachable:        2,
		apierror.Internal:           2,
	} {
		directory := t.TempDir()
		credentials := config.Credentials{CertFile: filepath.Join(directory, "recovery.crt"), KeyFile: filepath.Join(directory, "recovery.key")}
		testutil.RequireNoError(t, errors.Join(os.WriteFile(credentials.CertFile, nil, 0o600), os.WriteFile(credentials.KeyFile, nil, 0o600)))
		failure := apierror.New(reason, "failed")
		testutil.RequireEqual(t, reason+": the failure is returned", errors.Is(removeRefusedCredentials(credentials, failure), failure), true)
		files, err := os.ReadDir(directory)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, reason+": file count", len(files), expectedFileCount)
	}
}
