package cli

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestAmbiguousInputSendsNothing(t *testing.T) {
	api := startFakeAPI(t)
	for expected, arguments := range map[string][]string{
		`already "alice"`:           {"grant", "--subject", "alice", "--subject", "bob", "read", "a", "--ttl", "1m"},
		"operand 1 is empty":        {"batch", ""},
		"empty element":             {"grant", "alice", "read,", "a", "--ttl", "1m"},
		"line break":                {"grant", "alice", "read\nwrite", "a", "--ttl", "1m"},
		"--reason has no value":     {"grant", "alice", "read", "a", "--ttl", "1m", "--reason", "--delegation-depth=1"},
		"decimal number without":    {"grant", "alice", "read", "a", "--ttl", "1m", "--delegation-depth", "010"},
		`"--action" flag: must not`: {"request", "e", "incident", "--action", ""},
	} {
		requireCommand(t, `{"grant": {"subject": "alice"}}`, arguments, 2, expected)
		if request := api.swapLastWrite(nil); request != nil {
			t.Errorf("%q sent %v", arguments, request)
		}
	}
}

func TestUnambiguousInputIsAccepted(t *testing.T) {
	api := startFakeAPI(t)
	for reason, reasonArguments := range map[string][]string{"": {"--reason", ""}, "--json": {"--reason=--json"}} {
		arguments := strings.Fields("grant --subject -h --action read --action write a --ttl 1m --ttl 1m --operation-id id")
		requireCommand(t, "", append(arguments, reasonArguments...), 0)
		expected := &pb.GrantRequest{
			OperationId: "id", Subject: "-h", Actions: []string{"read", "write"}, Resource: "a", Ttl: durationpb.New(60e9), Reason: reason,
		}
		if request := api.swapLastWrite(nil); !proto.Equal(request, expected) {
			t.Errorf("sent %v, expected %v", request, expected)
		}
	}
}

func TestHashIsAcceptedAsTablesAndJSONPrintIt(t *testing.T) {
	hash := sha256.Sum256(nil)
	for _, text := range []string{hex.EncodeToString(hash[:]), base64.StdEncoding.EncodeToString(hash[:])} {
		for _, name := range []string{"last-hash", "previous-hash"} {
			flag := newAuditVerifyCommand().Flag(name)
			if err := flag.Value.Set(text); err != nil || flag.Value.String() != hex.EncodeToString(hash[:]) {
				t.Errorf("--%s %s is read as %s, with the error %v", name, text, flag.Value, err)
			}
		}
	}
}
