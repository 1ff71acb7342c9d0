package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"polaris.example/grantd/internal/server/metrics"
)

// These limits bound what anonymous clients of the metrics address can take from the agent's checks.
const (
	maxScrapeConnectionCount = 32
	maxScrapesPerSecond      = 10
	maxScrapeHeaderBytes     = 8 << 10
	scrapeTimeout            = 10 * time.Second
)

// StartMetricsServer serves GET /metrics, and nothing else, to anonymous clients on the TCP address.
func StartMetricsServer(ctx context.Context, address string, registry *metrics.Registry, logger *slog.Logger) (stop func(), err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", registry.NewHandler())
	limiter := rate.NewLimiter(maxScrapesPerSecond, maxScrapesPerSecond)
	httpServer := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if limiter.Wait(request.Context()) != nil {
				panic(http.ErrAbortHandler) // The client has disconnected.
			}
			routes.ServeHTTP(writer, request)
		}),
		ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout, MaxHeaderBytes: maxScrapeHeaderBytes,
		DisableGeneralOptionsHandler: true, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	// An idle connection would occupy one of maxScrapeConnectionCount.
	httpServer.SetKeepAlivesEnabled(false)
	logger.Info("serving metrics", "address", listener.Addr().String())
	go func() {
		if err := httpServer.Serve(netutil.LimitListener(listener, maxScrapeConnectionCount)); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the metrics server has stopped", "error", err)
		}
	}()
	return func() { _ = httpServer.Close() }, nil
}
