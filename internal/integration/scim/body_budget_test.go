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
	const second = `", "userName": "second"}`
	end := delayedBody{strings.NewReader(`", "userName": "first"}`), sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		testutil.RequireEqual(t, "status beside the first body", sendUser(ctx, strings.NewReader(padding+second)), http.StatusServiceUnavailable)
		f.createResource("Users", `{"userName": "small"}`)
	})}
	testutil.RequireEqual(t, "status of the first", sendUser(t.Context(), io.MultiReader(strings.NewReader(padding), end)), http.StatusCreated)
	testutil.RequireEqual(t, "status after the first", sendUser(t.Context(), strings.NewReader(padding+second)), http.StatusCreated)
}
