package accesscontrol

import (
	"cmp"
	"fmt"
	"math/big"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/removals"
)

const (
	hexadecimalPrefix = "0x"
	// maxSerialNumberDigits is the 20 octets that RFC 5280 allows, in hexadecimal.
	maxSerialNumberDigits = 40
	// maxFormat2SerialNumberBytes fits those octets with separators.
	maxFormat2SerialNumberBytes = 64
	// maxSerialNumberBytes lets every serial number that format 2 accepts take the prefix.
	maxSerialNumberBytes = maxFormat2SerialNumberBytes + len(hexadecimalPrefix)
)

// ParseSerialNumber returns the form of wire.Caller.CertificateSerial. It accepts
// the forms that certificate tools print: either case, leading zeros, colons, "0x".
func ParseSerialNumber(text string) (string, *apierror.Error) {
	if failure := model.ValidateText("serial_number", text, maxSerialNumberBytes); failure != nil {
		return "", failure
	}
	digits := strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(text), hexadecimalPrefix), ":", "")
	number, isValid := new(big.Int).SetString(digits, 16)
	if !isValid || number.Sign() < 0 {
		return "", apierror.NewInvalid("serial_number", "%s is not a hexadecimal number", model.Quote(text))
	}
	return number.Text(16), nil
}

type revokeCertificateOperation struct{ *pb.RevokeCertificateRequest }

// NewRevokeCertificate returns the operation of Write.RevokeCertificate.
func NewRevokeCertificate(request *pb.RevokeCertificateRequest) execution.Operation {
	return revokeCertificateOperation{request}
}

// parseRevokedName returns the name that the policy stores.
func (o revokeCertificateOperation) parseRevokedName() (string, *apierror.Error) {
	serialNumber, failure := ParseSerialNumber(o.GetSerialNumber())
	if failure != nil || o.GetIssuerKeyFingerprint() == "" {
		return serialNumber, failure
	}
	fingerprint, failure := parseKeyFingerprint("issuer_key_fingerprint", o.IssuerKeyFingerprint)
	return access.QualifySerialNumber(serialNumber, fingerprint), failure
}

func (o revokeCertificateOperation) ValidateRequest() *apierror.Error {
	_, failure := o.parseRevokedName()
	return failure
}

// ValidateProposal refuses what is most likely a decimal number or a fingerprint, which would revoke nothing.
// An authority can ignore RFC 5280, so hexadecimalPrefix lifts the limit.
func (o revokeCertificateOperation) ValidateProposal() *apierror.Error {
	digits, _ := ParseSerialNumber(o.SerialNumber)
	if len(digits) <= maxSerialNumberDigits || strings.HasPrefix(strings.ToLower(o.SerialNumber), hexadecimalPrefix) {
		return nil
	}
	advice := `"openssl x509 -noout -serial" prints the right one; if it is this long, prefix it with 0x`
	if number, isDecimal := new(big.Int).SetString(o.SerialNumber, 10); isDecimal {
		advice = "if it is decimal, give " + hexadecimalPrefix + number.Text(16)
	}
	return apierror.NewInvalid("serial_number", "has %d digits, and a certificate's has at most %d hexadecimal digits; %s",
		len(digits), maxSerialNumberDigits, advice)
}

func (o revokeCertificateOperation) FindFormat3Feature() string {
	if len(o.SerialNumber) > maxFormat2SerialNumberBytes {
		return fmt.Sprintf("a serial_number of over %d bytes", maxFormat2SerialNumberBytes)
	}
	return ""
}

func (o revokeCertificateOperation) FindFormat4Feature() string {
	if o.IssuerKeyFingerprint != "" {
		return "issuer_key_fingerprint"
	}
	return ""
}

func (o revokeCertificateOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	serialNumber, failure := o.parseRevokedName()
	if refusal := cmp.Or(failure, e.Authorize(access.RevokeCertificate, access.Cluster)); refusal != nil {
		return refusal
	}
	e.RecordRemoval(&pb.Removal{Matched: !e.Summary.Access.IsCertificateRevoked(serialNumber)})
	e.Policy.RevokeCertificate(serialNumber)
	return nil
}

func (o revokeCertificateOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	serialNumber, _ := ParseSerialNumber(o.GetSerialNumber())
	if !removal.Matched {
		return removals.DescribeNoMatch("serial number %s was already revoked", serialNumber)
	}
	return removals.DescribeMatch(removal, "revoked the hexadecimal serial number %s; the cluster cannot tell whether a certificate has it",
		serialNumber)
}
