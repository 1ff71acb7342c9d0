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
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
)

// A rotation of the certificate authority has three steps: BeginAuthorityRotation, ActivateAuthority
// and RetireAuthority. The key files that exist say which is next. Each step can be repeated
// after an interruption. journal/certificate-authority.md has the reasoning.
const (
	nextKeyFileName     = "ca-next.key"
	previousKeyFileName = "ca-previous.key"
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
	next, err := pki.NewAuthority(fmt.Sprintf("grantd %s %s", base.ClusterID, time.Now().UTC().Format("20060102T150405Z")))
	if err != nil {
		return err
	}
	if err := d.removeFile(nextKeyFileName); err != nil {
		return err
	}
	if err := pki.WriteKey(d.joinPath(nextKeyFileName), next.Key); err != nil {
		return err
	}
	return d.updateTrusted(func(trusted []*x509.Certificate) []*x509.Certificate { return append(trusted, next.Certificate) })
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
		if findAuthorityStatus(status, set.next) == nil {
			problems = append(problems, fmt.Errorf("node %q does not trust the next authority: copy %s over its own", status.GetNode(), d.GetCAPath()))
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
	return os.Rename(d.joinPath(nextKeyFileName), d.joinPath(caKeyFileName))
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

// RetireAuthority removes the previous authority from ca.crt, and deletes its key. statuses has one element for each
// node. None may have a server certificate of that authority, or have seen one of its callers within minIdleDuration.
func (d Deployment) RetireAuthority(statuses []*pb.GetStatusResponse, minIdleDuration time.Duration) error {
	set, err := d.loadAuthoritySet()
	if err != nil {
		return err
	}
	// With a next authority, an interrupted activation has left the issuing key under both names.
	if set.next != nil || checkAbsent(d.joinPath(previousKeyFileName)) == nil {
		return fmt.Errorf(`%s has no previous authority: run "authority rotate" and "authority activate" first`, d)
	}
	if set.previous != nil {
		var problems []error
		for _, status := range statuses {
			problems = append(problems, checkUnused(status.GetNode(), findAuthorityStatus(status, set.previous), minIdleDuration))
		}
		if err := errors.Join(problems...); err != nil {
			return err
		}
		if err := d.updateTrusted(func(trusted []*x509.Certificate) []*x509.Certificate {
			return slices.DeleteFunc(trusted, set.previous.Certificate.Equal)
		}); err != nil {
			return err
		}
	}
	return d.removeFile(previousKeyFileName)
}

func checkUnused(node string, usage *pb.AuthorityStatus, minIdleDuration time.Duration) error {
	idleDuration := usage.GetIdleDuration().AsDuration().Truncate(time.Second)
	switch {
	case usage.GetIssuedServerCertificate():
		return fmt.Errorf(`node %q has a server certificate of the previous authority: run "node rotate %s --keys tls"`, node, node)
	case usage == nil || idleDuration >= minIdleDuration:
		return nil
	case usage.GetLastCaller() != "":
		return fmt.Errorf("%q called node %q with a certificate of the previous authority %s ago, and --min-idle is %s", usage.GetLastCaller(), node, idleDuration, minIdleDuration)
	default:
		return fmt.Errorf("node %q shows the previous authority as idle for %s, and --min-idle is %s", node, idleDuration, minIdleDuration)
	}
}

// findAuthorityStatus returns nil if the node does not trust authority.
func findAuthorityStatus(status *pb.GetStatusResponse, authority *pki.Authority) *pb.AuthorityStatus {
	for _, candidate := range status.GetAuthorities() {
		if candidate.GetFingerprint() == pki.GetFingerprint(authority.Certificate) {
			return candidate
		}
	}
	return nil
}

func (d Deployment) updateTrusted(update func([]*x509.Certificate) []*x509.Certificate) error {
	trusted, err := pki.LoadCertificates(d.GetCAPath())
	if err != nil {
		return err
	}
	return config.ReplaceFile(d.GetCAPath(), pki.EncodeCertificates(update(trusted)...), 0o644)
}

// removeFile succeeds if the file is absent.
func (d Deployment) removeFile(name string) error { return os.RemoveAll(d.joinPath(name)) }
