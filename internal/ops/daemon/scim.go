package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/integration/scim"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/service"
)

// startSCIM does nothing if settings is nil. What it starts stops when ctx ends.
func startSCIM(ctx context.Context, api *server.Server, replica service.Replica, settings *config.SCIM, logger *slog.Logger) error {
	if settings == nil {
		return nil
	}
	tokens, err := readSecretFile("scim.token_file", settings.TokenFile)
	if err != nil {
		return err
	}
	handler, err := scim.NewHandler(api.API.NewLocalConnection, scim.Options{
		Tokens: strings.Fields(tokens), SubjectPrefix: settings.SubjectPrefix,
		UsesExternalID:  settings.SubjectAttribute == config.SubjectFromExternalID,
		GetArrivalIndex: scim.StartArrivalTracker(ctx, func() uint64 { return replica.GetSummary().Index }).GetArrivalIndex,
	})
	if err != nil {
		return fmt.Errorf("scim.token_file: %w", err)
	}
	api.HTTP.HandlePages(scim.Path, handler)
	if settings.Listen == "" {
		return nil
	}
	listener, err := scim.OpenListener(settings.Listen, settings.CertFile, settings.KeyFile)
	if err != nil {
		return err
	}
	api.API.Metrics.AddGauge("grantd_scim_certificate_expiry_timestamp_seconds", "The Unix time at which scim.cert_file expires.",
		func() float64 { return float64(listener.GetCertificateExpiry().Unix()) })
	go listener.Serve(ctx, handler, logger)
	return nil
}
