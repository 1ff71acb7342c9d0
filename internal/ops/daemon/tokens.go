package daemon

import (
	"context"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/oidc"
)

// startVerifiers makes the server of options accept the tokens of verifiers, and keeps their keys current until ctx ends.
// getTimeBounds is nil in the check process.
func startVerifiers(
	ctx context.Context, verifiers oidc.VerifierSet, dataDirectory string, getTimeBounds func() model.TimeBounds, options *server.Options,
) {
	for _, verifier := range verifiers {
		verifier.UseKeyCache(dataDirectory, getTimeBounds)
		go verifier.Run(ctx)
	}
	if len(verifiers) > 0 {
		options.VerifyToken = verifiers.VerifyToken
	}
}
