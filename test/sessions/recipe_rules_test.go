//go:build integration

package sessions

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// startElevatedHost returns a host on which alice has one grant.
func startElevatedHost(t *testing.T, action, resource string, postgresqlFlags ...string) (*fixture, *host, *pb.Grant) {
	harness.RunInParallel(t)
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	f.query = client.Query{Subject: engineerSubject, Action: action, Resource: resource}
	return f, f.startHost("a", postgresqlFlags...), f.grantAccess(time.Hour)
}

func TestSSHKeepsTheRulesOfTheHost(t *testing.T) {
	_, h, _ := startElevatedHost(t, "login", "ssh/web1")
	h.startSSH("alice", "echo from $SSH_CLIENT").requireExit(0, "from 127.0.0.1 ")
	h.startSSH("root", "true").requireExit(255, "access denied")
	const lastSetting = "internal-sftp\n"
	for _, test := range []struct {
		file, old, replacement string
		exitCode               int
		output                 string
	}{
		{"ssh/sshd_config", "", "DenyUsers alice@127.0.0.1\n", 255, "Permission denied"},
		{"ssh/sshd_config", "", "DenyUsers alice@127.0.0.2\n", 0, "admitted"},
		{"ssh/sshd_config", "", "AllowUsers bob alice@127.0.0.2\n", 255, "Permission denied"},
		{"ssh/sshd_config", "", "AllowUsers alice@127.0.0.1\nPermitRootLogin no\n", 0, "admitted"},
		{"ssh/sshd_config", lastSetting, lastSetting + "Match Address 127.0.0.1\nForceCommand echo forced\n", 0, "forced"},
		{"ssh/keys", "", `from="127.0.0.1" `, 0, "admitted"},
		{"ssh/keys", "", `from="!127.0.0.1,*" `, 255, "Permission denied"},
		// With these, sshd would admit without asking.
		{"ssh/sshd_config", "UsePAM yes", "UsePAM no", 255, "Connection"},
		{"pam.d/sshd", "", "#", 255, "Connection"},
		{"pam.d/sshd", "", "account sufficient pam_permit.so\n", 255, "Connection"},
		{"grantd/session.env", "asmith)", "alice)", 255, "access denied"},
	} {
		t.Logf("%s with %q", test.file, test.replacement)
		restoreFile := h.editFile(test.file, test.old, test.replacement)
		h.startSSH("alice", "echo admitted").requireExit(test.exitCode, test.output)
		restoreFile()
	}
}

func TestSSHRefusesAnAccountThatCanStartProcessesElsewhere(t *testing.T) {
	_, h, _ := startElevatedHost(t, "login", "ssh/web1")
	const program, systemctl = "#!/bin/sh\n", "#!/bin/sh\n[ $5 = user@61001.service ] && cat /etc/load-state\n"
	// Each step adds one file to those of the earlier steps.
	for _, step := range []struct{ file, content, refusal string }{
		{"etc/cron.deny", "bob\nalice\n", ""},
		{"bin/crontab", program, ""},
		{"etc/cron.deny", "alice2\n", "may use cron"},
		{"etc/cron.allow", "bob\n alice \n", "may use cron"},
		{"etc/cron.allow", "alice2\n", ""},
		{"etc/at.deny", "alice\n", ""},
		{"bin/at", program, ""},
		{"etc/at.deny", "", "may use at"},
		{"etc/at.allow", "", ""},
		{"bin/systemctl", systemctl, ""},
		{"etc/run-systemd/system/unit", "", "may use systemd-run --user"},
		{"etc/load-state", "loaded\n", "may use systemd-run --user"},
		{"etc/load-state", "masked\n", ""},
		{"etc/group", "tty:*:5:\ndocker:*:900:bob\n", ""},
		{"etc/group", "tty:*:5:\ndocker:*:900:bob,alice\n", "the group docker"},
	} {
		t.Logf("%s with %q", step.file, step.content)
		path := filepath.Join(h.directory, step.file)
		harness.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		harness.RequireNoError(t, os.WriteFile(path, []byte(step.content), 0o755))
		if login := h.startSSH("alice", "echo admitted"); step.refusal == "" {
			login.requireExit(0, "admitted")
		} else {
			login.requireExit(255, step.refusal)
		}
	}
}

func TestSSHChecksEveryAuthenticationMethod(t *testing.T) {
	f, h, grant := startElevatedHost(t, "login", "ssh/web1")
	startShell := func(method string) *program {
		return startProgram(t, "env", "SSH_ASKPASS_REQUIRE=force", "SSH_ASKPASS="+filepath.Join(h.directory, "askpass"),
			"ssh", "-F", filepath.Join(h.directory, "ssh_config"), "-p", h.sshPort, "-o", "BatchMode=no", "-o", "PreferredAuthentications="+method,
			"alice@127.0.0.1", "echo admitted; sleep 120")
	}
	shellsByMethod := map[string]*program{}
	for _, method := range []string{"publickey", "password", "keyboard-interactive"} {
		shellsByMethod[method] = startShell(method)
		shellsByMethod[method].waitForLine("admitted")
	}
	f.revokeGrant(grant)
	for method, shell := range shellsByMethod {
		shell.requireExit(255, "")
		startShell(method).requireExit(255, "")
	}
}

func TestBackgroundJobOutlivesLogoutAndEndsWithTheAccess(t *testing.T) {
	f, h, grant := startElevatedHost(t, "login", "ssh/web1")
	marker := filepath.Join(h.directory, "job")
	h.startSSH("alice", "setsid nohup sh -c 'sleep 120; :' "+marker+" >/dev/null 2>&1 &").requireExit(0, "")
	time.Sleep(settleDuration)
	if len(harness.ListClusterProcesses(t, marker)) == 0 {
		t.Fatal("the job has ended at the logout")
	}
	f.revokeGrant(grant)
	harness.WaitUntil(t, func() error {
		if ids := harness.ListClusterProcesses(t, marker); len(ids) > 0 {
			return fmt.Errorf("processes %v have outlived the access", ids)
		}
		return nil
	})
}

func TestPostgreSQLGrantOpensOneDatabase(t *testing.T) {
	f, h, grant := startElevatedHost(t, "connect", "db/orders")
	for settings, refusal := range map[string]string{
		"dbname=payroll":                      "PAM authentication failed",
		"dbname=orders replication=database":  "PAM authentication failed",
		"dbname=payroll replication=database": "PAM authentication failed",
		"dbname=postgres":                     "pg_hba.conf rejects",
		"dbname=orders replication=true":      "pg_hba.conf rejects",
		"dbname=template1":                    "pg_hba.conf rejects",
	} {
		h.startPSQLWithSettings("user=alice "+settings, "SHOW port").requireExit(2, refusal)
	}
	f.query.Resource = "db/payroll"
	f.grantAccess(time.Hour)
	// A cancellation signals the backend's process group, which must neither end the session nor stop its enforcement.
	orders := h.startPSQL("alice", "SELECT pg_cancel_backend(pg_backend_pid())", "SELECT 'open', pg_sleep(1)", "SELECT pg_sleep(120)")
	orders.waitForLine("open")
	f.revokeGrant(grant)
	orders.requireExit(2, "terminating connection")
	h.startPSQLWithSettings("user=alice dbname=payroll", "SELECT current_database()").requireExit(0, "payroll")
}

func TestSSHUnitsAreValid(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"systemd-analyze", "verify", "--recursive-errors=no"}
	for _, name := range []string{"grantd-ssh.socket", "grantd-ssh@.service"} {
		content, err := os.ReadFile("../../deploy/sessions/" + name)
		harness.RequireNoError(t, err)
		// verify requires the program to exist.
		unit := strings.ReplaceAll(string(content), "/usr/local/bin/grantd-ssh", harness.GetExecutable(t))
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(unit), 0o644))
		arguments = append(arguments, filepath.Join(directory, name))
	}
	startProgram(t, arguments...).requireExit(0, "")
}

func TestPostgreSQLAdmitsOnlyOnceTheSessionRuns(t *testing.T) {
	_, h, _ := startElevatedHost(t, "connect", "db/orders")
	// The host loses the cluster just before the session's first check.
	h.editFile("grantd/session.env", "", `grantd() { if [ "$1" = exec ]; then sleep 2; return 75; fi; command grantd "$@"; }`+"\n")
	h.startPSQL("alice", "SELECT 1").requireExit(2, "PAM authentication failed")
}

func TestSSHRefusesAnotherPAMServiceInAMatchBlock(t *testing.T) {
	_, h, _ := startElevatedHost(t, "login", "ssh/web1")
	// OpenSSH has the setting from version 9.8. This wrapper makes an earlier one name a file that has it.
	const wrapper = "#!/bin/sh\n[ $1 != -T ] || echo 'debug2: load_server_config: filename /etc/ssh/match' >&2\nexec $REAL_SSHD \"$@\"\n"
	harness.RequireNoError(t, os.WriteFile(filepath.Join(h.directory, "bin", "wrapper"), []byte(wrapper), 0o755))
	h.editFile("grantd/session.env", " SSHD=", " SSHD=/usr/local/bin/wrapper REAL_SSHD=")
	for setting, exitCode := range map[string]int{"PAMServiceName sshd": 0, "PAMServiceName sshd-internal": 255, "pamservicename=a": 255} {
		content := "Match Address 127.0.0.0/8\n\t" + setting + "\n"
		harness.RequireNoError(t, os.WriteFile(filepath.Join(h.directory, "etc", "ssh", "match"), []byte(content), 0o644))
		h.startSSH("alice", "true").requireExit(exitCode, "")
	}
}

// The other rules of the host's /etc/pam.d/other admit everyone.
func TestPostgreSQLRefusesADatabaseWithoutItsPAMFile(t *testing.T) {
	_, h, _ := startElevatedHost(t, "connect", "db/orders")
	prefix := filepath.Join(h.directory, "etc", "pam.d", "grantd-postgresql-")
	harness.RequireNoError(t, os.Rename(prefix+"payroll", prefix+"Payroll"))
	h.startPSQLWithSettings("user=alice dbname=payroll", "SELECT 1").requireExit(2, "PAM authentication failed")
	for _, insertedText := range []string{"#", "auth sufficient pam_permit.so\n", "@include common-auth\n"} {
		restoreFile := h.editFile("pam.d/other", "", insertedText)
		h.startPSQL("alice", "SELECT 1").requireExit(2, "PAM authentication failed")
		restoreFile()
	}
	h.editFile("pam.d/other", "auth ", "# A comment.\n\n  auth\t ")
	h.startPSQL("alice", "SELECT current_database()").requireExit(0, "orders")
}

// Such a server adopts the recipe's processes, and restarts if one ends by a signal or with a code above 1.
func TestPostgreSQLAsProcessOneSurvivesTheEndOfASession(t *testing.T) {
	f, h, grant := startElevatedHost(t, "connect", "db/orders", "--pid", "--fork", "--mount-proc")
	f.query.Resource = "db/payroll"
	otherGrant := f.grantAccess(time.Hour)
	other := h.startPSQLWithSettings("user=alice dbname=payroll", `\warn connected`, "SELECT pg_sleep(120)")
	other.waitForLine("connected")
	h.startPSQL("alice", "SELECT 1").requireExit(0, "")
	h.startPSQL("alice", "SELECT pg_terminate_backend(pg_backend_pid())").requireExit(2, "administrator command")
	restoreFile := h.editFile("grantd/session.env", "", `grantd() { timeout --foreground -s KILL 2 grantd "$@"; }`+"\n")
	h.startPSQL("alice", "SELECT pg_sleep(120)").requireExit(2, "")
	restoreFile()
	revoked := h.startPSQL("alice", `\warn connected`, "SELECT pg_sleep(120)")
	revoked.waitForLine("connected")
	f.revokeGrant(grant)
	revoked.requireExit(2, "administrator command")
	h.startPSQL("alice", "SELECT 1").requireExit(2, "PAM authentication failed")
	time.Sleep(settleDuration)
	f.revokeGrant(otherGrant)
	other.requireExit(2, "administrator command")
}

func TestPostgreSQLRefusesIfOneOfItsPAMRulesIsMissing(t *testing.T) {
	_, h, _ := startElevatedHost(t, "connect", "db/orders")
	isAdmitted := func() bool {
		return h.startPSQLWithSettings("user=alice dbname=payroll", "SELECT 1").command.Wait() == nil
	}
	restoreFallback := h.editFile("pam.d/other", "auth [", "# auth [")
	testutil.RequireEqual(t, "admission without the fallback rule", isAdmitted(), false)
	restoreFallback()
	testutil.RequireNoError(t, os.Remove(filepath.Join(h.directory, "etc", "pam.d", "grantd-postgresql-payroll")))
	testutil.RequireEqual(t, "admission without the database's file", isAdmitted(), false)
	t.Run("known issue: both are missing", func(t *testing.T) {
		h.editFile("pam.d/other", "auth [", "# auth [")
		testutil.ExpectFailure(t, "without a grant", func() error {
			if isAdmitted() {
				return errors.New("PostgreSQL has admitted alice without a grant")
			}
			return nil
		})
	})
}
