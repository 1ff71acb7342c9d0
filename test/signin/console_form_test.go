package signin

import (
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

// newUniqueName returns a name for subjects and entitlements that no other test on the same cluster uses.
func newUniqueName() string { return "n" + client.NewOperationID()[24:] }

// listRequests returns the access requests of subject, oldest first.
func (f *fixture) listRequests(t *testing.T, subject string) []*pb.AccessRequest {
	t.Helper()
	response, err := f.dialElevation(t, subject).ListRequests(harness.NewContext(t), &pb.ListRequestsRequest{})
	harness.RequireNoError(t, err)
	return response.GetRequests()
}

func (f *fixture) dialElevation(t *testing.T, subject string) pb.ElevationServiceClient {
	credentials, err := f.cluster.IssueCredentials(subject)
	harness.RequireNoError(t, err)
	return pb.NewElevationServiceClient(harness.DialGRPC(t, f.cluster, "a1", credentials))
}

// requestForm is the request form of a break-glass entitlement that only subject may request.
type requestForm struct {
	*httpSession
	values url.Values
}

func openRequestForm(t *testing.T) *requestForm {
	form, name := &requestForm{httpSession: startHTTPSession(t, harness.GetSharedCluster(t))}, newUniqueName()
	form.runAsAdmin(t, "entitlement", "create", name, "read,write", "db/**", "--requester", form.subject, "--break-glass")
	form.values = url.Values{"entitlement": {name}, "justification": {"incident"}}
	form.readHiddenFields(form.sendRequest(form.getDevURL(0, "request?entitlement="+name), nil, nil))
	return form
}

func (f *fixture) getDevURL(nodeIndex int, relativePath string) string {
	return "http://" + f.cluster.Nodes[nodeIndex].ConsoleAddress + "/console/" + relativePath
}

func (f *requestForm) readHiddenFields(page string) {
	f.t.Helper()
	for _, name := range []string{"csrf_token", "operation_id"} {
		f.values.Set(name, findMatch(f.t, `name="`+name+`" value="(.+?)"`, page))
	}
}

// submitForm expects the response to contain fragments, and the subject to have requestCount requests afterward.
func (f *requestForm) submitForm(requestCount int, fragments ...string) string {
	f.t.Helper()
	page := f.sendRequest(f.getDevURL(0, "request"), f.values, nil)
	if requests := f.listRequests(f.t, f.subject); len(requests) != requestCount {
		f.t.Fatalf("got %d requests, expected %d", len(requests), requestCount)
	}
	requireText(f.t, page, fragments...)
	return page
}

func TestFormOfAnyAgeCreatesOneGrant(t *testing.T) {
	for _, age := range []time.Duration{0, 5 * time.Minute, 6 * time.Minute, 59 * time.Minute} {
		t.Run(age.String(), func(t *testing.T) {
			form := openRequestForm(t)
			form.values.Set("operation_id", client.NewOperationIDAt(time.Now().Add(-age)))
			var group sync.WaitGroup
			for nodeIndex := range form.cluster.Nodes {
				group.Go(func() { form.sendRequest(form.getDevURL(nodeIndex, "request"), form.values, nil) })
			}
			group.Wait()
			form.submitForm(1, "Access granted")
		})
	}
}

func TestFormOutsideTheRetryWindowIsShownAgainAndNotSent(t *testing.T) {
	form := openRequestForm(t)
	form.values.Set("operation_id", client.NewOperationIDAt(time.Now().Add(-61*time.Minute)))
	form.submitForm(0, "RETRY_WINDOW_CLOSED")
	form.readHiddenFields(form.submitForm(0, "Nothing was sent now", `value="incident"`))
	form.submitForm(1, "Access granted")
}

func TestRepeatedFormDoesNotReportARevokedGrantAsWorking(t *testing.T) {
	form := openRequestForm(t)
	form.submitForm(1, "Access granted")
	form.runAsAdmin(t, "revoke", form.listRequests(t, form.subject)[0].GetGrantId())
	form.readHiddenFields(form.submitForm(1, "already sent", "revoked"))
	form.submitForm(2, "Access granted")
}

func TestCorrectedFormIsARetryAfterReloadingTheRefusal(t *testing.T) {
	form := openRequestForm(t)
	refusedID := form.values.Get("operation_id")
	for requestCount := range 2 {
		form.values.Set("operation_id", refusedID)
		form.values.Set("ttl", "2h")
		form.readHiddenFields(form.submitForm(requestCount, "Duration: 2h is more"))
		form.values.Set("ttl", "5m")
		form.submitForm(1, "Access granted")
	}
	form.values.Set("ttl", "6m")
	form.submitForm(1, "already sent with other values")
}

func TestBlankFieldDoesNotRequestTheWholeEntitlement(t *testing.T) {
	form := openRequestForm(t)
	for _, field := range [][2]string{{"actions", " , "}, {"actions", ""}, {"resource", " "}, {"resource", ""}, {"ttl", " "}} {
		form.values.Set(field[0], field[1])
		findMatch(t, `(name="`+field[0]+`"[^>]* aria-invalid)`, form.submitForm(0, ": must not be empty"))
		form.values.Del(field[0])
	}
}

func TestBookmarkedFormGetsANewOperationID(t *testing.T) {
	form := openRequestForm(t)
	expiredID := client.NewOperationIDAt(time.Now().Add(-24 * time.Hour))
	page := form.sendRequest(form.getDevURL(0, "request?operation_id="+expiredID+"&entitlement="+form.values.Get("entitlement")), nil, nil)
	if strings.Contains(page, expiredID) {
		t.Fatalf("the form has the operation ID of the URL:\n%s", page)
	}
	form.readHiddenFields(page)
	form.submitForm(1, "Access granted")
}

func TestConsoleShowsGroupsAndActionSets(t *testing.T) {
	f, name := openRequestForm(t), newUniqueName()
	f.runAsAdmin(t, "action-set", "put", name, "get,list")
	f.runAsAdmin(t, "entitlement", "create", name, "--action-set", name, "db/*", "--requester", f.subject, "--break-glass")
	requireText(t, f.sendRequest(f.getDevURL(0, "request?entitlement="+name), nil, nil), `value="get, list"`)
	f.runAsAdmin(t, "group", "create", name)
	f.runAsAdmin(t, "grant", "--group", name, "--action-set", name, name, "--ttl", "1h")
	f.runAsAdmin(t, "role", "add", f.subject, "auditor")
	requireText(t, f.sendRequest(f.getDevURL(0, "grants?resource="+name), nil, nil), "group</span> "+name, "set "+name)
}

func TestEveryPageRefusesBadInputWithoutAServerError(t *testing.T) {
	f := openRequestForm(t)
	paths := strings.Fields(`request approvals grants grants/x lookup explain audit audit.csv subject groups group entitlements action-sets
		requests/x/approve requests/x/deny requests/x/cancel requests/x/extend requests/x/repeat grants/x/revoke subject/suspend
		subject/reinstate subject/revoke groups/create group/delete group/add-member group/remove-member group/add-admin group/remove-admin
		entitlements/create entitlements/edit entitlements/revoke action-sets/create action-sets/edit
		conditions deny-rules deny-rules/create deny-rules/delete
		subject/link subject/returning subject/new-hire`)
	invalid := url.Values{}
	for _, name := range strings.Fields("subject group action resource entitlement name ttl page revision justification parent") {
		invalid.Set(name, "<i id=x>\x00/**/")
	}
	for _, role := range []string{"checker", "admin"} {
		f.runAsAdmin(t, "role", "add", f.subject, role)
		for _, path := range paths {
			for _, query := range []string{"", invalid.Encode()} {
				for _, form := range []url.Values{nil, {"csrf_token": f.values["csrf_token"], "operation_id": {client.NewOperationID()}}} {
					page := f.sendRequest(f.getDevURL(0, path+"?"+query), form, nil)
					if strings.HasPrefix(page, "status 5") || strings.Contains(page, "<i id=x>") || form != nil && !strings.HasPrefix(page, "status 4") {
						t.Errorf("%s?%s as %s with the form %v:\n%s", path, query, role, form, page)
					}
				}
			}
		}
	}
}
