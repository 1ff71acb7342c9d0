package deployment

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
)

// A rotation of the certificate authority has three steps: BeginAuthorityRotation, ActivateAuthority
// and RetireAuthority. The key files that exist say which is next. Each step can be repeated
// after an interruption. journal/decisions/certificate-authority.md has the reasoning.
const (
	nextKeyFileName     = "ca-next.key"
	previousKeyFileName = "ca-previous.key"
	// retiredFileName lists the retired authorities, so that a cluster that lost data can retire them again.
	retiredFileName = "ca-retired.crt"
)

// findAuthority returns nil if the key file is absent or ca.crt lacks its certificate.
func (d Deployment) findAuthority(keyFileName string) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(d.GetCAPath(), d.joinPath(keyFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pki.ErrNoAuthority) {
		return nil, nil
	}
	return authority, err
}

// authoritySet is the authorities whose keys the directory has. next and previous may be nil.
type authoritySet struct{ issuing, next, previous *pki.Authority }

func (d Deployment) loadAuthoritySet() (authoritySet, error) {
	issuing, issuingError := d.loadAuthority()
	next, nextError := d.findAuthority(nextKeyFileName)
	previous, previousError := d.findAuthority(previousKeyFileName)
	return authoritySet{issuing, next, previous}, cmp.Or(issuingError, nextError, previousError)
}

// GetAuthorityStates returns "issuing", "next" or "previous" by fingerprint.
func (d Deployment) GetAuthorityStates() (map[string]string, error) {
	set, err := d.loadAuthoritySet()
	states := map[string]string{}
	for state, authority := range map[string]*pki.Authority{"issuing": set.issuing, "next": set.next, "previous": set.previous} {
		if authority != nil {
			states[pki.GetFingerprint(authority.Certificate)] = state
		}
	}
	return states, err
}

// BeginAuthorityRotation creates the next authority and appends it to ca.crt. The present one continues to issue.
func (d Deployment) BeginAuthorityRotation() error {
	set, setError := d.loadAuthoritySet()
	base, templateError := d.loadTemplate()
	switch err := cmp.Or(setError, templateError); {
	case err != nil:
		return err
	case set.next != nil:
		return errors.New(`a rotation is unfinished: install ca.crt on every node, and run "authority activate"`)
	case set.previous != nil:
		return errors.New(`a rotation is unfinished: replace the certificates of the previous authority, and run "authority retire"`)
	}
	// Some verifiers select an issuer by its name alone.
	next, err := pki.NewAuthority(fmt.Sprintf("%s%s %s", pki.AuthorityNamePrefix, base.ClusterID, time.Now().UTC().Format("20060102T150405Z")))
	if err != nil {
		return err
	}
	if err := d.removeFile(nextKeyFileName); err != nil {
		return err
	}
	if err := pki.WriteKey(d.joinPath(nextKeyFileName), next.Key); err != nil {
		return err
	}
	// By default only the issuer of a node's server certificate may name subjects, and that changes during the rotation.
	return d.updateTrusted(func(trusted []pki.TrustedAuthority) []pki.TrustedAuthority {
		position := slices.IndexFunc(trusted, func(a pki.TrustedAuthority) bool { return a.Certificate.Equal(set.issuing.Certificate) })
		trusted[position].ApplyOwnDefaults()
		successor := trusted[position]
		successor.Certificate = next.Certificate
		return append(trusted, successor)
	})
}

// ActivateAuthority makes the next authority the one that issues, and renews the admin's
// certificate with it. statuses has one element for each node, all of which must trust it.
func (d Deployment) ActivateAuthority(statuses []*pb.GetStatusResponse) error {
	set, err := d.loadAuthoritySet()
	if err != nil {
		return err
	}
	if set.next == nil {
		return fmt.Errorf(`%s has no next authority: run "authority rotate" first`, d)
	}
	var problems []error
	for _, status := range statuses {
		if findAuthorityStatus(status, set.next.Certificate) == nil {
			problems = append(
				problems,
				fmt.Errorf("node %q does not trust the next authority: copy %s over its own", status.GetNode(), d.GetNodeCAPath()),
			)
		}
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	if err := d.renewAdminCertificate(set.next); err != nil {
		return err
	}
	if err := d.removeFile(previousKeyFileName); err != nil {
		return err
	}
	if err := os.Link(d.joinPath(caKeyFileName), d.joinPath(previousKeyFileName)); err != nil {
		return err
	}
	return durable.RenameFile(d.joinPath(nextKeyFileName), d.joinPath(caKeyFileName))
}

// renewAdminCertificate writes new files and then names them in cluster.json, so that
// no reader sees the certificate of one pair with the key of another.
func (d Deployment) renewAdminCertificate(authority *pki.Authority) error {
	resolved, err := config.LoadDescription(d.GetDescriptionPath())
	if err != nil {
		return err
	}
	chain, err := pki.LoadCertificates(resolved.Admin.CertFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pair, err := authority.IssueClient(chain[0].Subject.CommonName, DefaultCertificateLifetime, chain[0].Subject.Organization...)
	if err != nil {
		return err
	}
	var description config.Description
	if err := config.ReadJSON(d.GetDescriptionPath(), &description); err != nil {
		return err
	}
	description.Admin = getCredentialFiles(filepath.Join(clientsDirectoryName, "admin-"+pki.GetFingerprint(pair.Certificate)[:8]))
	if err := pair.Write(d.joinPath(description.Admin.CertFile), d.joinPath(description.Admin.KeyFile)); err != nil {
		return err
	}
	return config.WriteJSON(d.GetDescriptionPath(), description)
}

// RetireAuthority passes the previous authority to retire, which makes the cluster refuse it. It then removes the
// authority from ca.crt, and deletes its key. statuses has one element for each node. None may have a server
// certificate of that authority, or have seen one of its callers within minIdleDuration.
func (d Deployment) RetireAuthority(statuses []*pb.GetStatusResponse, minIdleDuration time.Duration, retire RetireFunc) error {
	set, err := d.loadAuthoritySet()
	if err != nil {
		return err
	}
	// With a next authority, an interrupted activation has left the issuing key under both names.
	if set.next != nil || checkAbsent(d.joinPath(previousKeyFileName)) == nil {
		return fmt.Errorf(`%s has no previous authority: run "authority rotate" and "authority activate" first`, d)
	}
	if set.previous != nil {
		if err := d.retireUnused(set.previous.Certificate, statuses, minIdleDuration, retire); err != nil {
			return err
		}
	}
	return d.removeFile(previousKeyFileName)
}

// RetireFunc makes the cluster refuse an authority.
type RetireFunc func(authority *x509.Certificate) error

// RetireOtherAuthority is RetireAuthority for the authority in certFile. The directory need not be the output of init.
func (d Deployment) RetireOtherAuthority(certFile string, statuses []*pb.GetStatusResponse,
	minIdleDuration time.Duration, retire RetireFunc,
) error {
	certificates, err := pki.LoadCertificates(certFile)
	if err != nil {
		return err
	}
	if len(certificates) != 1 || !certificates[0].IsCA {
		return fmt.Errorf("%s has %d certificates, expected exactly one, of a certificate authority", certFile, len(certificates))
	}
	if issuing, err := d.loadAuthority(); err == nil && issuing.Certificate.Equal(certificates[0]) {
		return fmt.Errorf(`%s is the authority that issues: run "authority rotate" to replace it`, certFile)
	}
	// Without their own retirement, the subordinates would be trusted again once the root has left ca_file.
	authorities := listWithSubordinates(certificates[0], statuses)
	for _, authority := range authorities {
		if err := checkUnusedAtAllNodes(authority, statuses, minIdleDuration); err != nil {
			return err
		}
	}
	for _, authority := range authorities {
		if err := d.retireUnused(authority, statuses, minIdleDuration, retire); err != nil {
			return err
		}
	}
	return nil
}

func (d Deployment) retireUnused(authority *x509.Certificate, statuses []*pb.GetStatusResponse,
	minIdleDuration time.Duration, retire RetireFunc,
) error {
	retired, err := d.ListRetiredAuthorities()
	if err := errors.Join(err, checkUnusedAtAllNodes(authority, statuses, minIdleDuration)); err != nil {
		return err
	}
	if err := retire(authority); err != nil || !d.HasTemplate() {
		return err
	}
	retired = append(slices.DeleteFunc(retired, authority.Equal), authority)
	if err := config.ReplaceFile(d.joinPath(retiredFileName), pki.EncodeCertificates(retired...), 0o644); err != nil {
		return err
	}
	return d.updateTrusted(func(trusted []pki.TrustedAuthority) []pki.TrustedAuthority {
		return slices.DeleteFunc(trusted, func(a pki.TrustedAuthority) bool { return a.Certificate.Equal(authority) })
	})
}

// ListRetiredAuthorities returns the authorities that were retired with this directory.
func (d Deployment) ListRetiredAuthorities() ([]*x509.Certificate, error) {
	retired, err := pki.LoadCertificates(d.joinPath(retiredFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return retired, err
}

func checkUnusedAtAllNodes(authority *x509.Certificate, statuses []*pb.GetStatusResponse, minIdleDuration time.Duration) (err error) {
	for _, status := range statuses {
		err = errors.Join(err, checkUnused(status.GetNode(), findAuthorityStatus(status, authority), minIdleDuration))
	}
	return err
}

func checkUnused(node string, usage *pb.AuthorityStatus, minIdleDuration time.Duration) error {
	idleDuration := usage.GetIdleDuration().AsDuration().Truncate(time.Second)
	switch {
	case usage.GetIssuedServerCertificate():
		return fmt.Errorf(`the authority issued the server certificate of node %q: run "node rotate %s --keys tls"`, node, node)
	case usage == nil || usage.GetRetired() || idleDuration >= minIdleDuration:
		return nil
	case usage.GetLastCaller() != "":
		return fmt.Errorf("%q called node %q with a certificate of the authority %s ago, and --min-idle is %s",
			usage.GetLastCaller(), node, idleDuration, minIdleDuration)
	default:
		return fmt.Errorf("node %q shows the authority as idle for %s, and --min-idle is %s", node, idleDuration, minIdleDuration)
	}
}

// findAuthorityStatus returns nil if the node does not trust authority.
func findAuthorityStatus(status *pb.GetStatusResponse, authority *x509.Certificate) *pb.AuthorityStatus {
	for _, candidate := range status.GetAuthorities() {
		if candidate.GetFingerprint() == pki.GetFingerprint(authority) {
			return candidate
		}
	}
	return nil
}

func (d Deployment) updateTrusted(update func([]pki.TrustedAuthority) []pki.TrustedAuthority) error {
	trusted, err := pki.LoadAuthorities(d.GetCAPath())
	if err != nil {
		return err
	}
	return config.ReplaceFile(d.GetCAPath(), pki.EncodeAuthorities(update(trusted)...), 0o644)
}

// removeFile succeeds if the file is absent.
func (d Deployment) removeFile(name string) error {
	return durable.RemoveFileIfPresent(d.joinPath(name))
}
