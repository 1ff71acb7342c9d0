package server

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/version"
	"polaris.example/grantd/internal/wire"
)

// getStatus adds what belongs to the process and its machine to the Backend's status.
func (s *Server) getStatus() *pb.GetStatusResponse {
	status := s.backend.GetStatus()
	status.Version = version.Get()
	status.ServerCertificateExpiresAt = timestamppb.New(s.trust.certificate.Load().Leaf.NotAfter)
	// During a rotation, the old authority may expire.
	authority := slices.MaxFunc(s.trust.authorities.Load().certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	status.CaCertificateExpiresAt = timestamppb.New(authority.NotAfter)
	var fileSystem unix.Statfs_t
	if unix.Statfs(s.dataDirectory, &fileSystem) == nil {
		// As in df, reserved blocks count neither as used nor as available.
		status.DiskAvailableBytes = fileSystem.Bavail * uint64(fileSystem.Bsize)
		status.DiskSizeBytes = status.DiskAvailableBytes + (fileSystem.Blocks-fileSystem.Bfree)*uint64(fileSystem.Bsize)
	}
	return status
}

// logReadiness logs a change of readiness, or of the reason for its absence.
func (s *Server) logReadiness(failure *apierror.Error) {
	message := "ready"
	if failure != nil {
		message = failure.Message
	}
	if message == s.loggedReadiness {
		return
	}
	s.loggedReadiness = message
	if failure == nil {
		s.logger.Info("ready")
	} else {
		s.logger.Warn("not ready", "reason", failure.Reason, "error", failure.Message)
	}
}

// LoadCaller returns the caller that a Server with caFile would take the certificate chain in certFile for.
func LoadCaller(caFile, certFile string) (*wire.Caller, error) {
	trusted, trustedError := pki.LoadCertificates(caFile)
	chain, chainError := pki.LoadCertificates(certFile)
	if err := cmp.Or(trustedError, chainError); err != nil {
		return nil, err
	}
	caller, _, failure := newAuthorities(trusted, nil).verifyChain(chain)
	if failure != nil {
		return nil, fmt.Errorf("%s: %s", certFile, failure.Message)
	}
	return caller, nil
}
