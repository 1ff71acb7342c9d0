package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/integration/console"
	"polaris.example/grantd/internal/integration/webhook"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/service"
)

// readSecretFile returns the text at path without a byte order mark or surrounding white space. field names the setting.
func readSecretFile(field, path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", field, err)
	}
	text, err := unicode.UTF8BOM.NewDecoder().String(string(content))
	return strings.TrimSpace(text), err
}

// startWebhook starts nothing without settings.Webhook. stop waits for the sender.
func startWebhook(
	ctx context.Context,
	api *server.Server,
	replica service.Replica,
	settings *config.Config,
	logger *slog.Logger,
) (stop func(), _ error) {
	if settings.Webhook == nil {
		return func() {}, nil
	}
	endpoint, urlErr := readSecretFile("webhook.url_file", settings.Webhook.URLFile)
	secret, secretErr := readSecretFile("webhook.secret_file", settings.Webhook.SecretFile)
	if err := errors.Join(urlErr, secretErr); err != nil {
		return nil, err
	}
	if config.ValidateSecureURL("", endpoint) != nil {
		// That error would put the URL into the log.
		return nil, errors.New("webhook.url_file must hold an https URL, or an http URL of a loopback address")
	}
	options := webhook.Options{URL: endpoint, Secret: secret, Node: settings.Node, Logger: logger}
	if settings.OIDC != nil {
		options.RequestsURL = settings.OIDC.ConsoleURL + console.Path + "requests/"
	}
	sender, err := webhook.NewSender(replica, options)
	if err != nil {
		return nil, fmt.Errorf("webhook.secret_file: %w", err)
	}
	api.API.Metrics.AddGauge("grantd_webhook_consecutive_failures", "Failed attempts of the webhook since this node's last delivery.",
		func() float64 { return float64(sender.GetFailureCount()) })
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { sender.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}, nil
}
