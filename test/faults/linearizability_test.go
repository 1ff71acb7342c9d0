package faults

import (
	"fmt"
	"math"
	"testing"

	"github.com/anishathalye/porcupine"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/test/harness"
)

type operationKind int

const (
	checkKind operationKind = iota
	grantKind
	revokeKind
)

type keyInput struct {
	key  int
	kind operationKind
}

// keyOutput is the response to a check, or the ID of a new grant. The ID is empty if the grant's outcome is unknown.
type keyOutput struct {
	reason  pb.Reason
	grantID string
}

// hotKeyModel specifies one key whose writer revokes each grant before it issues
// the next. The state is the response that a check must get. The model uses no
// log index, so it shares nothing with the server or with package history.
var hotKeyModel = porcupine.Model{
	Init: func() any { return keyOutput{reason: pb.Reason_NO_GRANT} },
	Step: func(state, input, output any) (bool, any) {
		expected, actual := state.(keyOutput), output.(keyOutput)
		switch input.(keyInput).kind {
		case grantKind:
			return true, keyOutput{pb.Reason_ALLOWED, actual.grantID}
		case revokeKind:
			return true, keyOutput{reason: pb.Reason_REVOKED}
		default:
			return actual.reason == expected.reason && (expected.grantID == "" || actual.grantID == expected.grantID), state
		}
	},
}

// checkLinearizability also returns an error if the search times out.
func checkLinearizability(operations []porcupine.Operation) error {
	var operationsByKey [hotKeyCount][]porcupine.Operation
	for _, operation := range operations {
		key := operation.Input.(keyInput).key
		operationsByKey[key] = append(operationsByKey[key], operation)
	}
	for key, keyOperations := range operationsByKey {
		if result := porcupine.CheckOperationsTimeout(hotKeyModel, keyOperations, harness.Timeout); result != porcupine.Ok {
			return fmt.Errorf("the Porcupine verdict on the %d operations of %s is %s", len(keyOperations), getHotSubject(key), result)
		}
	}
	return nil
}

func TestHotKeyModelAcceptsOnlyLinearizableHistories(t *testing.T) {
	type operations = []porcupine.Operation
	newOperation := func(start, end int64, kind operationKind, reason pb.Reason, grantID string) porcupine.Operation {
		return porcupine.Operation{Call: start, Return: end, Input: keyInput{kind: kind}, Output: keyOutput{reason, grantID}}
	}
	newCheck := func(start int64, reason pb.Reason, grantID string) porcupine.Operation {
		return newOperation(start, start+1, checkKind, reason, grantID)
	}
	const allowed, revoked, noGrant = pb.Reason_ALLOWED, pb.Reason_REVOKED, pb.Reason_NO_GRANT
	grant, revoke := newOperation(10, 20, grantKind, 0, "first"), newOperation(30, 40, revokeKind, 0, "")
	secondGrant, unknownRevoke := newOperation(50, 60, grantKind, 0, "second"), newOperation(30, math.MaxInt64, revokeKind, 0, "")
	for _, test := range []struct {
		name           string
		operations     operations
		isLinearizable bool
	}{
		{"sequential calls", operations{newCheck(0, noGrant, ""), grant, newCheck(25, allowed, "first"), revoke, newCheck(45, revoked, "first")}, true},
		{"allow, then denial, during a revoke", operations{grant, revoke, newCheck(32, allowed, "first"), newCheck(35, revoked, "first")}, true},
		{"late effect of an unknown revoke", operations{grant, unknownRevoke, newCheck(70, allowed, "first"), newCheck(80, revoked, "first")}, true},
		{"allow after an acknowledged revoke", operations{grant, revoke, newCheck(45, allowed, "first")}, false},
		{"denial, then allow, during a revoke", operations{grant, revoke, newCheck(32, revoked, "first"), newCheck(35, allowed, "first")}, false},
		{"undone effect of an unknown revoke", operations{grant, unknownRevoke, newCheck(70, revoked, "first"), newCheck(80, allowed, "first")}, false},
		{"miss of an acknowledged grant", operations{grant, newCheck(25, noGrant, "")}, false},
		{"denial without a revoke", operations{grant, newCheck(25, revoked, "first"), revoke}, false},
		{"allow by a resurrected grant", operations{grant, revoke, secondGrant, newCheck(65, allowed, "first")}, false},
	} {
		if err := checkLinearizability(test.operations); (err == nil) != test.isLinearizable {
			t.Errorf("%s: the error is %v, expected linearizable: %t", test.name, err, test.isLinearizable)
		}
	}
}
