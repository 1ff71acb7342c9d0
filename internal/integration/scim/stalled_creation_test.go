package scim

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestStalledCreationUndoesNoDeletion(t *testing.T) {
	const user = `{"userName": "Lee"}`
	f := newFixture(t)
	f.interceptCall(1, func() error {
		f.deleteResource("Users/" + f.createResource("Users", user))
		return nil
	})
	f.expectResponse(http.StatusConflict, http.MethodPost, "Users", user)
	f.expectAuthentication("Lee", false)
	f.createResource("Users", user)
	f.expectAuthentication("Lee", true)
}

// delayedBody runs beforeRead when the handler first reads the body.
type delayedBody struct {
	io.Reader
	beforeRead func()
}

func (b delayedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.Reader.Read(buffer)
}

func TestCreationWithADelayedBodyUndoesNoDeletion(t *testing.T) {
	const user = `{"userName": "Lee"}`
	f := newFixture(t)
	body := delayedBody{strings.NewReader(user), sync.OnceFunc(func() { f.deleteResource("Users/" + f.createResource("Users", user)) })}
	request, recorder := httptest.NewRequestWithContext(f.Context(), http.MethodPost, Path+"Users", body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	f.handler.ServeHTTP(recorder, request)
	testutil.RequireEqual(t, "status", recorder.Code, http.StatusConflict)
	f.expectAuthentication("Lee", false)
}
