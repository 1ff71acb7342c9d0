package scim

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestLargeBodiesTakeTurnsAndSmallOnesDoNotWait(t *testing.T) {
	f := newFixture(t)
	padding := `{"x": "` + strings.Repeat("a", maxBodyBytes*3/4)
	sendUser := func(ctx context.Context, body io.Reader) int {
		request, recorder := httptest.NewRequestWithContext(ctx, http.MethodPost, Path+"Users", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		f.handler.ServeHTTP(recorder, request)
		return recorder.Code
	}
	newBody := func(name string) io.Reader { return strings.NewReader(padding + `", "userName": "` + name + `"}`) }
	// The first call precedes the body, and the second follows its decoding.
	hasRun := f.interceptCall(1, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		waiting := newBody("second")
		testutil.RequireEqual(t, "status beside the first body", sendUser(ctx, waiting), http.StatusServiceUnavailable)
		testutil.RequireEqual(t, "unread bytes of the waiting body", waiting.(*strings.Reader).Len(), 0)
		f.createResource("Users", `{"userName": "small"}`)
		return nil
	})
	testutil.RequireEqual(t, "status of the first", sendUser(t.Context(), newBody("first")), http.StatusCreated)
	testutil.RequireEqual(t, "the second was sent meanwhile", hasRun(), true)

	// A body that is still arriving delays no other.
	end := delayedBody{strings.NewReader(`", "userName": "slow"}`), sync.OnceFunc(func() {
		testutil.RequireEqual(t, "status beside a slow body", sendUser(t.Context(), newBody("second")), http.StatusCreated)
	})}
	slow := io.MultiReader(strings.NewReader(padding), end)
	testutil.RequireEqual(t, "status of the slow one", sendUser(t.Context(), slow), http.StatusCreated)
}
