package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"polaris.example/grantd/internal/server/httpapi"
)

const (
	statusPath = "/v1/agent-status"
	// identityTimeout bounds the WhoAmI call of a status request.
	identityTimeout = 2 * time.Second
)

// Status describes an agent.
type Status struct {
	// Error is why the agent reaches no ready replica, or why the cluster refuses its credential; empty if it is ready.
	Error string `json:"error"`
	// Subject, Roles and CredentialExpiresAt describe the agent's credential. They are zero after an Error.
	Subject             string    `json:"subject"`
	Roles               []string  `json:"roles"`
	CredentialExpiresAt time.Time `json:"credential_expires_at,omitzero"`
	// HasScope is true if the agent can answer locally.
	HasScope             bool              `json:"has_scope"`
	LocalCheckCount      uint64            `json:"local_check_count"`
	ForwardedCheckCounts map[string]uint64 `json:"forwarded_check_counts"`
	// LocalError is why an agent with a scope forwards all checks now; empty if it does not.
	LocalError string `json:"local_error,omitempty"`
	// Parent is the address of the replica that feeds the scope.
	Parent string `json:"parent,omitempty"`
}

// CanCheckOthers reports whether roles let an agent check other subjects than its own.
func CanCheckOthers(roles []string) bool {
	return slices.Contains(roles, "checker") || slices.Contains(roles, "admin")
}

func (b *backend) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), identityTimeout)
	defer cancel()
	status := Status{HasScope: b.local != nil, LocalCheckCount: b.routes.localCount.Load(), ForwardedCheckCounts: b.routes.getForwardCounts()}
	if err := b.client.GetReadiness(); err != nil {
		status.Error = err.Error()
	} else if identity, err := b.client.WhoAmI(ctx); err != nil {
		status.Error = err.Error()
	} else {
		status.Subject, status.Roles = identity.GetSubject(), identity.GetRoles()
		status.CredentialExpiresAt = identity.GetCredentialExpiresAt().AsTime()
	}
	if b.local != nil {
		localStatus := b.local.GetStatus()
		if status.Parent = localStatus.Parent; localStatus.Err != nil {
			status.LocalError = localStatus.Err.Error()
		}
	}
	return httpapi.WriteJSON(writer, status)
}

// NewTransport returns a transport that sends every request to the agent's HTTP address.
func NewTransport(address Address) *http.Transport {
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return address.Dial(ctx) }}
}

// GetStatus asks the agent that serves HTTP at address.
func GetStatus(ctx context.Context, address Address) (status Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+statusPath, nil)
	if err != nil {
		return status, err
	}
	request.Close = true
	response, err := NewTransport(address).RoundTrip(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return status, err
	}
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("GET %s: %s: %s", statusPath, response.Status, body)
	}
	err = json.Unmarshal(body, &status)
	return status, err
}
