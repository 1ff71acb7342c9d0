package server

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"math"
	"math/big"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire"
)

func getYearStart(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }

// issueCertificate signs template, valid between the starts of two years. A zero issuer makes it self-signed.
func issueCertificate(issuer pki.KeyPair, template x509.Certificate, firstYear, lastYear int) pki.KeyPair {
	publicKey, key, _ := ed25519.GenerateKey(rand.Reader)
	template.SerialNumber, template.BasicConstraintsValid = big.NewInt(0x0abc), true
	template.NotBefore, template.NotAfter = getYearStart(firstYear), getYearStart(lastYear)
	if issuer.Key == nil {
		issuer = pki.KeyPair{Certificate: &template, Key: key}
	}
	encoded := requireValue(x509.CreateCertificate(rand.Reader, &template, issuer.Certificate, publicKey, issuer.Key))
	return pki.KeyPair{Certificate: requireValue(x509.ParseCertificate(encoded)), Key: key}
}

func newTemplate(commonName string, isCA bool) x509.Certificate {
	return x509.Certificate{Subject: pkix.Name{CommonName: commonName}, IsCA: isCA}
}

func listServices(t *testing.T, client *testClient) (string, error) {
	stream := requireValue(reflectionpb.NewServerReflectionClient(client.connection).ServerReflectionInfo(t.Context()))
	_ = stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}})
	response, err := stream.Recv()
	_ = stream.CloseSend()
	return response.String(), err
}

func TestUntrustedCallersGetUnauthenticated(t *testing.T) {
	f := startFixture(t)
	for name, client := range map[string]*testClient{
		"no certificate":     f.newClientWithChain(),
		"other authority":    f.newClientWithChain(requireValue(requireValue(pki.NewAuthority("test")).IssueClient("admin", time.Hour))),
		"server certificate": f.newClientWithChain(requireValue(f.authority.IssueServer())),
		"no subject":         f.newClientWithChain(issueCertificate(f.authority.KeyPair, newTemplate("", false), 2000, 2200)),
	} {
		t.Run(name, func(t *testing.T) {
			for _, route := range []string{"POST /v1/check", "POST /v1/grant", "GET /v1/status", "GET /metrics"} {
				method, path, _ := strings.Cut(route, " ")
				statusCode, body := client.sendHTTP(method, path, strings.NewReader(plainCheck))
				if statusCode != http.StatusUnauthorized || parseErrorBody(t, body).GetCode() != "UNAUTHENTICATED" {
					t.Errorf("%s: %d %s", route, statusCode, body)
				}
			}
			_, err := client.Check(t.Context(), newCheckRequest("allowed/x"))
			requireReason(t, err, apierror.Unauthenticated)
			_, err = openStream(t, client).Recv()
			requireReason(t, err, apierror.Unauthenticated)
			_, err = listServices(t, client)
			requireReason(t, err, apierror.Unauthenticated)
		})
	}
}

func TestChainValidityIsReportedAndNotJudgedByWallClock(t *testing.T) {
	spiffeTemplate := newTemplate("ignored", false)
	spiffeTemplate.URIs = []*url.URL{requireValue(url.Parse("spiffe://polaris.example/billing"))}
	for _, test := range []struct {
		name, subject                           string
		template                                x509.Certificate
		rootYears, intermediateYears, leafYears [2]int
		notBefore, notAfter                     int64
	}{
		{
			"past", "user:a", newTemplate("user:a", false), [2]int{1990, 1999}, [2]int{1991, 1998}, [2]int{1992, 1993},
			getYearStart(1992).UnixNano(), getYearStart(1993).UnixNano(),
		},
		{
			"future with narrower issuers", "user:a", newTemplate("user:a", false), [2]int{2202, 2209}, [2]int{2201, 2205},
			[2]int{2200, 2210}, getYearStart(2202).UnixNano(), getYearStart(2205).UnixNano(),
		},
		{
			"no expiry", "spiffe://polaris.example/billing", spiffeTemplate, [2]int{2000, 9999}, [2]int{2000, 9999}, [2]int{2000, 9999},
			getYearStart(2000).UnixNano(), math.MaxInt64,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			root := issueCertificate(pki.KeyPair{}, newTemplate("root", true), test.rootYears[0], test.rootYears[1])
			intermediate := issueCertificate(root, newTemplate("intermediate", true), test.intermediateYears[0], test.intermediateYears[1])
			leaf := issueCertificate(intermediate, test.template, test.leafYears[0], test.leafYears[1])
			f := newFixture(t)
			f.startServer(f.backend, func(s *Server) {
				testutil.RequireNoError(t, os.Remove(f.options.CAFile))
				if err := pki.WriteCertificate(f.options.CAFile, root.Certificate); err != nil {
					t.Fatal(err)
				}
				requireValue(s.authenticator.Trust.Reload())
			})
			client := f.newClientWithChain(leaf, intermediate)
			expected := &wire.Caller{
				Subject:            test.subject,
				CertificateSerial:  "abc",
				NotBeforeUnixNanos: test.notBefore,
				NotAfterUnixNanos:  test.notAfter,
				IssuedUnixNanos:    getYearStart(test.leafYears[0]).UnixNano(),
			}
			if leafStart := getYearStart(test.leafYears[0]).UnixNano(); leafStart != test.notBefore {
				expected.LeafNotBeforeUnixNanos = &leafStart
			}
			expected.IssuerKeyFingerprints = [][]byte{
				pki.GetKeyFingerprint(intermediate.Certificate), pki.GetKeyFingerprint(root.Certificate),
			}
			client.postJSON("/v1/check", plainCheck)
			if actual := f.backend.lastCaller.Swap(nil); !proto.Equal(actual, expected) {
				t.Errorf("JSON caller = %v, expected %v", actual, expected)
			}
			requireValue(client.Check(t.Context(), newCheckRequest("allowed/x")))
			first := f.backend.lastCaller.Load()
			requireValue(client.Check(t.Context(), newCheckRequest("allowed/x")))
			if !proto.Equal(first, expected) || f.backend.lastCaller.Load() != first {
				t.Errorf("gRPC caller = %v, expected %v computed once", first, expected)
			}
		})
	}
}

func TestSessionsAreNotResumed(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	for range 2 {
		response, err := client.httpClient.Get(client.httpURL + "/healthz")
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		client.httpClient.CloseIdleConnections()
		if response.TLS.DidResume {
			t.Fatal("the server resumed a session, which crypto/tls judges by the wall clock")
		}
	}
}

func TestStatusMetricsAndReflectionJudgeCredentialByFloor(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("service:a")
	if services, err := listServices(t, client); err != nil || !strings.Contains(services, "grantd.v1.PermissionService") {
		t.Errorf("services = %s, error %v", services, err)
	}
	f.backend.floor.Store(time.Now().Add(24 * time.Hour).UnixNano())
	for _, path := range []string{"/v1/status", "/metrics"} {
		if statusCode, body := client.sendHTTP(http.MethodGet, path, nil); statusCode != http.StatusUnauthorized {
			t.Errorf("%s with an expired certificate: %d %.100s", path, statusCode, body)
		}
	}
	_, err := listServices(t, client)
	requireReason(t, err, apierror.Unauthenticated)
}

func TestRotationAppliesToOpenConnections(t *testing.T) {
	f := startFixture(t)
	oldClient := f.newClient("service:old")
	stream := openStream(t, oldClient)
	stream.sendChecks(1, "allowed/x")
	stream.requireResults("1 ALLOWED")

	f.authority = requireValue(pki.NewAuthority("next"))
	f.writeTLSFiles(f.authority)
	testutil.WaitUntil(t, testTimeout, "the files are reloaded", func() bool {
		_, err := f.newClient("service:new").Check(t.Context(), newCheckRequest("allowed/x"))
		return err == nil
	})
	stream.sendChecks(2, "allowed/x")
	_, err := stream.Recv()
	requireReason(t, err, apierror.Unauthenticated)
}

func TestBearerTokenTakesPrecedence(t *testing.T) {
	f := startFixture(t, func(s *Server) {
		s.authenticator.VerifyToken = func(_ context.Context, token string) (*wire.Caller, *apierror.Error) {
			if token != "valid" {
				return nil, apierror.New(apierror.Unauthenticated, "invalid token")
			}
			return &wire.Caller{Subject: "user:token", NotAfterUnixNanos: math.MaxInt64}, nil
		}
	})
	client := f.newClient("service:proxy")
	client.postJSON("/v1/check", plainCheck, "Authorization", "bearer valid")
	if subject := f.backend.lastCaller.Load().GetSubject(); subject != "user:token" {
		t.Errorf("subject = %q, expected that of the token", subject)
	}
	_, err := client.Check(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer other"), newCheckRequest("allowed/x"))
	requireReason(t, err, apierror.Unauthenticated)
}
