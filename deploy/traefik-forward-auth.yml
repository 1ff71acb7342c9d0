# Guards an application with grantd. This is a dynamic configuration for Traefik 3.7 or later.
# See docs/integrations/proxies.md. It needs a random GRANTD_TRAEFIK_SECRET in the environment, and these static options:
#
#   --providers.file.filename=/etc/traefik/traefik-forward-auth.yml
#   --entryPoints.web.address=127.0.0.1:8080
#   --entryPoints.grantd.address=127.0.0.1:8081
#   --entryPoints.grantd.forwardedHeaders.trustedIPs=127.0.0.1
#   --entryPoints.grantd.forwardedHeaders.notAppendXForwardedFor=true

http:
  routers:
    wiki:
      entryPoints: [web]
      rule: PathPrefix(`/`)
      # Put a middleware that changes the path after grantd.
      middlewares: [authenticate, grantd]
      service: wiki
    # forwardAuth has one address and no retry, so it calls this router, which fails over.
    # Whoever passes it can query decisions, so it requires a secret. Traefik evaluates the next two lines.
    # {{ if lt (len (env "GRANTD_TRAEFIK_SECRET")) 16 }}{{ fail "GRANTD_TRAEFIK_SECRET must have at least 16 random characters" }}{{ end }}
    # {{ $secret := env "GRANTD_TRAEFIK_SECRET" | sha256sum }}
    grantd:
      entryPoints: [grantd]
      rule: Path(`/v1/forward-auth`) && Header(`Authorization`, `Basic {{ print "traefik:" $secret | b64enc }}`)
      middlewares: [remove-secret]
      service: grantd

  middlewares:
    authenticate:
      basicAuth:
        usersFile: /etc/traefik/grantd/users
        # This replaces any value that the client sent.
        headerField: X-User
    grantd:
      forwardAuth:
        address: "http://traefik:{{ $secret }}@127.0.0.1:8081/v1/forward-auth?resource_prefix=wiki&subject_header=X-User&subject_prefix=user:"
        # With true, X-Forwarded-Method and X-Forwarded-Uri are the client's whenever the entry
        # point trusts the sender, such as a load balancer that passes them on.
        trustForwardHeader: false
        # The client's other headers must not reach grantd, least of all Authorization.
        authRequestHeaders: [X-User]
        authResponseHeaders: [Grantd-Grant-Id]
        maxResponseBodySize: 65536
    remove-secret:
      headers:
        # The entry point grantd sets X-Real-Ip to Traefik's own address. X-Forwarded-For has the client's.
        customRequestHeaders: {Authorization: "", X-Real-Ip: ""}

  services:
    wiki:
      loadBalancer:
        servers: [{url: "http://wiki.example:8000"}]
    grantd:
      failover:
        service: grantd-1
        fallback: grantd-2
        errors: {status: ["502-504"]}
    grantd-1:
      loadBalancer:
        serversTransport: grantd
        servers: [{url: "https://grantd-1.example:7401"}]
        # No timeout below covers the TLS handshake, for which a paused replica would make each request wait 10 s.
        healthCheck: {path: /healthz, interval: 1100ms, timeout: 1s}
    grantd-2:
      loadBalancer:
        serversTransport: grantd
        servers: [{url: "https://grantd-2.example:7401"}]

  serversTransports:
    grantd:
      serverName: grantd
      rootCAs: [/etc/traefik/grantd/ca.crt]
      certificates: [{certFile: /etc/traefik/grantd/checker.crt, keyFile: /etc/traefik/grantd/checker.key}]
      forwardingTimeouts: {dialTimeout: 1s, responseHeaderTimeout: 1s}
