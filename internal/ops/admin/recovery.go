package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state/migration"
)

// consentMethod is the call with which the operator lets a cold start proceed.
type consentMethod func(*client.Client, context.Context) error

// sendConsent asks every target, because one consent is enough and only one may accept the caller.
func sendConsent(ctx context.Context, clientConfig client.Config, targets []Target, method consentMethod) error {
	return selectConsentError(callEachNode(clientConfig, targets, func(_ int, node *client.Client) error { return method(node, ctx) }))
}

// selectConsentError returns nil if any node accepted. Otherwise it prefers a refusal to a failure that can be retried.
func selectConsentError(failures []error) error {
	if slices.Contains(failures, nil) {
		return nil
	}
	refusalIndex := slices.IndexFunc(failures, func(err error) bool { return !client.AsError(err).IsRetryable() })
	return failures[max(refusalIndex, 0)]
}

// sendConsentWithCertificate presents credentials instead of the operator's own, to target alone.
func (c *Cluster) sendConsentWithCertificate(
	ctx context.Context,
	credentials config.Credentials,
	target Target,
	method consentMethod,
) error {
	recoverer, err := c.copyWithCredentials(credentials)
	if err != nil {
		return err
	}
	return sendConsent(ctx, recoverer.Config, []Target{target}, method)
}

// copyWithCredentials returns a Cluster without a Client, whose Config presents credentials.
func (c *Cluster) copyWithCredentials(credentials config.Credentials) (*Cluster, error) {
	if c.Config.Plaintext {
		return nil, errors.New("this command signs in with a new certificate, so it cannot run with --plaintext")
	}
	certificate, err := tls.LoadX509KeyPair(credentials.CertFile, credentials.KeyFile)
	if err != nil {
		return nil, err
	}
	clientConfig := c.Config
	clientConfig.GetToken = nil
	clientConfig.TLSConfig = c.Config.TLSConfig.Clone()
	clientConfig.TLSConfig.Certificates = []tls.Certificate{certificate}
	clientConfig.TLSConfig.GetClientCertificate = nil
	return &Cluster{Config: clientConfig}, nil
}

// ConfirmDisks states that no machine was restored. It fails unless a node waits for that, and at a second first boot.
func (c *Cluster) ConfirmDisks(ctx context.Context) error {
	reports := c.CollectTargetStatuses(ctx)
	index := slices.IndexFunc(reports, func(report StatusReport) bool { return report.Status.GetDisksUnverified() })
	if index < 0 {
		return explainMissingWait(reports)
	}
	if slices.ContainsFunc(reports, func(report StatusReport) bool { return report.Status.GetWaitingFor() == recovery.WaitingForFirstBoot }) {
		if err := c.Files.CheckNotFounded(); err != nil {
			return err
		}
	}
	// The operator's own certificate may be a recovery certificate of another CA.
	if sendConsent(ctx, c.Config, c.Targets, (*client.Client).ConfirmDisks) == nil {
		return nil
	}
	subject := reports[index].Status.GetRecoverySubject()
	err := c.Files.UseTemporaryCredentials(subject, func(credentials config.Credentials) error {
		return c.sendConsentWithCertificate(ctx, credentials, reports[index].Target, (*client.Client).ConfirmDisks)
	})
	if err != nil {
		return fmt.Errorf("confirm the disks with a new certificate for %q: %w", subject, err)
	}
	return nil
}

// explainMissingWait returns the error for reports of which none waits for the confirmation of the disks.
func explainMissingWait(reports []StatusReport) error {
	if len(reports) > 0 && !slices.ContainsFunc(reports, func(report StatusReport) bool { return report.Err == nil }) {
		return fmt.Errorf("no node gives its status; between accept-data-loss and accept-grants, "+
			"that needs the recovery certificate in --cert-file and --key-file: %w", reports[0].Err)
	}
	return errors.New(`no node waits for the confirmation of the disks; see "grantd status"`)
}

// AcceptDataLoss lets a cold start proceed. The operator's own certificate must be the recovery certificate.
func (c *Cluster) AcceptDataLoss(ctx context.Context) error {
	return sendConsent(ctx, c.Config, c.Targets, c.sendAcceptance)
}

// sendAcceptance includes the directory's trust record, so that the loss undoes no change of keys that a command has seen.
func (c *Cluster) sendAcceptance(node *client.Client, ctx context.Context) error { //nolint:revive // It is a consentMethod.
	record, clusterID, err := c.Files.LoadTrustRecordAndClusterID()
	if err != nil {
		return err
	}
	err = node.AcceptDataLossWithRecord(ctx, &pb.AcceptDataLossRequest{TrustRecord: record, ClusterId: clusterID})
	// A node before version 0.6.0 refuses both fields.
	if err != nil && client.AsError(err).Reason == client.ReasonInvalidArgument && strings.Contains(err.Error(), "unknown field number ") {
		return node.AcceptDataLossWithRecord(ctx, &pb.AcceptDataLossRequest{})
	}
	return err
}

// AcceptDataLossWithNewCertificate writes the certificate that one waiting replica requires to pathPrefix, and presents it there.
// It continues an earlier attempt whose certificate is at pathPrefix.
func (c *Cluster) AcceptDataLossWithNewCertificate(ctx context.Context, pathPrefix string) error {
	reports := c.CollectTargetStatuses(ctx)
	certificates, err := pki.LoadCertificates(pathPrefix + ".crt")
	if err == nil && strings.HasPrefix(certificates[0].Subject.CommonName, recovery.SubjectPrefix) {
		return c.repeatAcceptance(ctx, reports, pathPrefix, certificates[0])
	}
	return c.startAcceptance(ctx, reports, pathPrefix)
}

var errNoDataLoss = errors.New(`no node reports a cold start that waits for the acceptance of data loss; see "grantd status"`)

func hasRecoverySubject(report StatusReport) bool { return report.Status.GetRecoverySubject() != "" }

func (c *Cluster) startAcceptance(ctx context.Context, reports []StatusReport, pathPrefix string) error {
	index := slices.IndexFunc(reports, hasRecoverySubject)
	if index < 0 {
		return errNoDataLoss
	}
	credentials, err := c.Files.IssueCredentials(reports[index].Status.GetRecoverySubject(), deployment.DefaultCertificateLifetime, pathPrefix)
	if err != nil {
		return err
	}
	if err := c.sendConsentWithCertificate(ctx, credentials, reports[index].Target, c.sendAcceptance); err != nil {
		return removeRefusedCredentials(credentials, err)
	}
	return c.finishAcceptance(ctx, credentials, reports[index])
}

// repeatAcceptance handles the certificate of an attempt whose outcome is unknown.
func (c *Cluster) repeatAcceptance(ctx context.Context, reports []StatusReport, pathPrefix string, earlier *x509.Certificate) error {
	credentials := config.Credentials{CertFile: pathPrefix + ".crt", KeyFile: pathPrefix + ".key"}
	recoverer, err := c.copyWithCredentials(credentials)
	if err != nil {
		return err
	}
	for _, report := range recoverer.collectStatuses(ctx, c.Targets) {
		switch {
		case report.Status.GetQuarantined() && isServing(report.Status):
			// Only the accepted certificate gets this status.
			return nil
		case report.Status.GetRecoverySubject() == earlier.Subject.CommonName:
			if err := c.sendConsentWithCertificate(ctx, credentials, report.Target, c.sendAcceptance); err != nil {
				return err
			}
			return c.finishAcceptance(ctx, credentials, report)
		}
	}
	if !slices.ContainsFunc(reports, hasRecoverySubject) {
		return errNoDataLoss
	}
	// A delayed consent can still take effect, so its certificate is kept.
	earlierPrefix := pathPrefix + "-" + earlier.SerialNumber.Text(16)
	if err := renameCredentials(pathPrefix, earlierPrefix); err != nil {
		return err
	}
	err = c.startAcceptance(ctx, reports, pathPrefix)
	if _, statError := os.Stat(credentials.CertFile); errors.Is(statError, fs.ErrNotExist) {
		return errors.Join(err, renameCredentials(earlierPrefix, pathPrefix))
	}
	return err
}

func renameCredentials(oldPrefix, newPrefix string) error {
	return errors.Join(durable.RenameFile(oldPrefix+".crt", newPrefix+".crt"), durable.RenameFile(oldPrefix+".key", newPrefix+".key"))
}

func (c *Cluster) finishAcceptance(ctx context.Context, credentials config.Credentials, consenting StatusReport) error {
	// After the cold start, only this certificate can read a status.
	recoverer, err := c.copyWithCredentials(credentials)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, coldStartTimeout)
	defer cancel()
	if !recoverer.waitForColdStart(ctx, consenting) {
		if ctx.Err() != nil {
			return fmt.Errorf("node %q has not completed the cold start; keep %s and its key, and repeat the command: %w",
				consenting.GetName(), credentials.CertFile, ctx.Err())
		}
		failure := fmt.Errorf("node %q restarted before the cold start, and lost the consent; repeat the command", consenting.GetName())
		return errors.Join(failure, os.Remove(credentials.CertFile), os.Remove(credentials.KeyFile))
	}
	return nil
}

const (
	// coldStartTimeout covers the restart of a replica.
	coldStartTimeout      = time.Minute
	coldStartPollInterval = 100 * time.Millisecond
)

// waitForColdStart waits until the node of consenting, which holds the consent only in memory, has a new Raft ID.
// It returns false if that node asks for another certificate first, or ctx ends.
func (c *Cluster) waitForColdStart(ctx context.Context, consenting StatusReport) bool {
	for ; ctx.Err() == nil; time.Sleep(coldStartPollInterval) {
		status := c.collectStatuses(ctx, []Target{consenting.Target})[0].Status
		if raftID := status.GetRaftId(); raftID != "" && raftID != consenting.Status.GetRaftId() {
			return true
		}
		if subject := status.GetRecoverySubject(); subject != "" && subject != consenting.Status.GetRecoverySubject() {
			return false
		}
	}
	return false
}

// removeRefusedCredentials deletes the recovery certificate only if failure proves that the
// loss was not accepted, because after an acceptance the cluster admits no other caller.
func removeRefusedCredentials(credentials config.Credentials, failure error) error {
	switch client.AsError(failure).Reason {
	case client.ReasonFailedPrecondition, client.ReasonPermissionDenied, client.ReasonUnauthenticated:
		return errors.Join(failure, os.Remove(credentials.CertFile), os.Remove(credentials.KeyFile))
	default:
		return fmt.Errorf(
			"%w\nThe loss may have been accepted, so keep %s and %s until \"grantd status\" shows otherwise",
			failure,
			credentials.CertFile,
			credentials.KeyFile,
		)
	}
}

// AcceptGrants reinstates what a recovery with data loss suspended. It first retires the
// authorities that the deployment directory lists as retired, because those writes may be lost.
// It sets request.RevocationsRepeated, so VerifyReplay or the operator's waiver must precede it.
func (c *Cluster) AcceptGrants(ctx context.Context, request *pb.AcceptGrantsRequest) (*pb.WriteResult, error) {
	retired, err := c.Files.ListRetiredAuthorities()
	if err != nil {
		return nil, err
	}
	for _, authority := range retired {
		if err := c.sendRetirement(ctx, authority, nil); err != nil {
			return nil, err
		}
	}
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil {
		return nil, err
	}
	request.RevocationsRepeated = status.GetClusterFormat() >= uint32(migration.Format4)
	return c.Client.AcceptGrants(ctx, request)
}
