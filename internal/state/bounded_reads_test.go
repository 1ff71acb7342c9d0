package state_test

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// The bounds of a read of one record, of a page that follows its size, and of one that may examine maxExaminedGrants.
const (
	pointReadStepCount  = constantStepCount
	pageReadStepCount   = 200 * queries.DefaultPageSize
	searchReadStepCount = 40 * tables.MaxExaminedGrants
)

type boundedRead struct {
	method, caller, request string
	maxStepCount            int
}

var boundedReads = []boundedRead{
	{"ExplainCheck", "job", `subject: "job" action: "write" resource: "docs/a"`, searchReadStepCount},
	{"ExplainCheck", "wide", `subject: "wide" action: "read" resource: "docs/a"`, searchReadStepCount},
	{"ExplainCheck", "churned", `subject: "churned" action: "read" resource: "docs/a"`, searchReadStepCount},
	{"ExportAudit", "auditor", ``, searchReadStepCount},
	{"GetGrant", "user0", `grant_id: "GROUP_GRANT"`, pointReadStepCount},
	{"GetRequest", "user1", `request_id: "REQUEST_WITHOUT_SETS"`, pointReadStepCount},
	// The read of a pending request decodes the action sets of its entitlement, to omit the actions that they have lost.
	{"GetRequest", "user1", `request_id: "REQUEST0"`, pointReadStepCount + decodedSetsStepCount},
	{"ListActionSets", "job", ``, pageReadStepCount},
	{"ListActions", "grantee", `subject: "grantee" resource: "docs/a"`, searchReadStepCount},
	{"ListOwnedItems", "admin", ``, pageReadStepCount},
	{"ListConditions", "job", ``, pageReadStepCount},
	{"ListDenyRules", "admin", ``, pageReadStepCount},
	{"ListDirectoryEntries", "scim", `kind: GROUP`, pageReadStepCount},
	{"FindRetries", "admin", `writes {revoke {operation_id: "01941f29-7c00-7a3b-9c4d-5e6f708192a3"}}`, 100},
	{"MeasureAddedBytes", "admin", `writes {request_access {operation_id: "01941f29-7c00-7a3b-9c4d-5e6f708192a3"}}`, 100},
	{"ListEntitlements", "wide", ``, searchReadStepCount},
	{"ListGrants", "job", ``, pageReadStepCount},
	{"ListGrants", "auditor", `issuer: "nobody"`, searchReadStepCount},
	{"ListGroups", "auditor", ``, pageReadStepCount},
	{"ListMemberships", "churned", ``, searchReadStepCount},
	{"ListPeople", "auditor", ``, pageReadStepCount},
	{"ListQuotas", "auditor", ``, pageReadStepCount},
	{"ListRequests", "wide", `scope: APPROVABLE`, searchReadStepCount},
	{"ListResources", "wide", `subject: "wide" action: "read"`, pageReadStepCount},
	{"ListResources", "job", `subject: "job" action: "read"`, searchReadStepCount},
	{"ListRevokedCertificates", "auditor", ``, pointReadStepCount},
	{"ListRoles", "auditor", ``, pointReadStepCount},
	{"ListSubjects", "auditor", `action: "read" resource: "docs/b"`, pageReadStepCount},
	{"ListSuspendedSubjects", "auditor", ``, pointReadStepCount},
	{"QueryAudit", "user0", ``, searchReadStepCount},
	{"WhoAmI", "job", ``, pointReadStepCount},
}

// runRead returns the steps of the read, and its error.
func (s *expensiveState) runRead(read boundedRead, yield func(isExpensive bool) error) (int, error) {
	snapshot := s.OpenTables()
	reader := queries.NewReader(snapshot, auditlog.NoArchive{}, &queries.Histories{})
	reader.SetYield(yield)
	method := reflect.ValueOf(reader).MethodByName(read.method)
	request := reflect.New(method.Type().In(1).Elem())
	testutil.RequireNoError(s, prototext.Unmarshal([]byte(s.expandPlaceholders(read.request)), request.Interface().(proto.Message)))
	arguments := []reflect.Value{reflect.ValueOf(statetest.NewCaller(read.caller)), request, reflect.ValueOf(s.GetInterval())}
	err, _ := method.Call(arguments[:method.Type().NumIn()])[1].Interface().(error)
	return snapshot.Meter.GetStepCount(), err
}

func TestEveryQueryDeclaresABound(t *testing.T) {
	for method := range reflect.TypeFor[*queries.Reader]().Methods() {
		isQuery := method.Type.NumIn() > 1 && method.Type.In(1) == reflect.TypeFor[*wire.Caller]()
		if isQuery && !slices.ContainsFunc(boundedReads, func(read boundedRead) bool { return read.method == method.Name }) {
			t.Errorf("%s has no row in boundedReads", method.Name)
		}
	}
}

func TestEveryQueryStaysWithinItsBoundAndStopsAtAFailedYield(t *testing.T) {
	errCanceled := apierror.New(apierror.Overloaded, "the yield failed")
	runOnExpensiveStates(t, func(s *expensiveState) {
		for _, read := range boundedReads {
			yieldCount := 0
			stepCount, err := s.runRead(read, func(bool) error {
				yieldCount++
				return nil
			})
			if err != nil || stepCount > read.maxStepCount || yieldCount < stepCount/(3*metering.StepsPerSlice) {
				s.Errorf("%v took %d steps and yielded %d times, with the error %v", read, stepCount, yieldCount, err)
			}
			for failedIndex := range yieldCount {
				remainingCount := failedIndex
				stepCount, err = s.runRead(read, func(bool) error {
					remainingCount--
					if remainingCount < 0 {
						return errCanceled
					}
					return nil
				})
				if apierror.From(err) != errCanceled || stepCount > 3*metering.StepsPerSlice*(failedIndex+1) {
					s.Errorf("%v took %d steps and returned %v, expected to stop at yield %d with its error", read, stepCount, err, failedIndex)
				}
			}
		}
	})
}
