package webhook

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	minSecretBytes   = 24
	maxResponseBytes = 256
)

// endpoint posts messages with a Standard Webhooks signature.
type endpoint struct {
	url    string
	signer *standardwebhooks.Webhook
	client *http.Client
}

func newEndpoint(endpointURL, secret string) (*endpoint, error) {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	if err != nil || len(key) < minSecretBytes {
		return nil, fmt.Errorf("expected at least %d bytes in base64, as from `openssl rand -base64 32`", minSecretBytes)
	}
	signer, err := standardwebhooks.NewWebhookRaw(key)
	// A redirect would send a signed message to a host that the operator did not name.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	// A timeout does not close an HTTP/2 connection, so every retry would wait on one that has fallen silent.
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	return &endpoint{endpointURL, signer, &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: refuseRedirect}}, err
}

// postMessage succeeds for a 2xx status. Its error does not contain the URL.
func (e *endpoint) postMessage(ctx context.Context, id string, now time.Time, content message) (retryAfter time.Duration, _ error) {
	request, err := e.newSignedRequest(ctx, id, now, content)
	if err != nil {
		return 0, err
	}
	response, err := e.client.Do(request)
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = failure.Err
	}
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // Only the status decides.
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return min(time.Duration(seconds)*time.Second, maxRetryDelay), fmt.Errorf("the endpoint answered %d: %q", response.StatusCode, body)
}

func (e *endpoint) newSignedRequest(ctx context.Context, id string, now time.Time, content message) (*http.Request, error) {
	body, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	signature, err := e.signer.Sign(id, now, body)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return request, nil
}
