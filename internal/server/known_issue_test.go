package server

import (
	"fmt"
	"net/http"
)

// expectStatusToBeRefused sends a token, which a server without Options.VerifyToken ignores.
func (c *testClient) expectStatusToBeRefused() error {
	if statusCode, _ := c.sendHTTP(http.MethodGet, "/v1/status", nil, "Authorization", "Bearer token"); statusCode != http.StatusUnauthorized {
		return fmt.Errorf("got status %d, expected 401", statusCode)
	}
	return nil
}
