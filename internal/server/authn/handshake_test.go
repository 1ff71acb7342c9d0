package authn

import (
	"context"
	"net"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/admission"
)

func TestDisconnectionIsDetectedBehindUnreadInput(t *testing.T) {
	sockets := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer sockets.Close()
	client := requireValue(net.Dial("tcp", sockets.Addr().String()))
	accepted := requireValue((&Authenticator{}).NewListener(sockets, 2).acceptConnection(t.Context()))
	defer accepted.Close()
	requireValue(client.Write([]byte("hello")))
	testutil.RequireEqual(t, "disconnection of an open socket", isDisconnected(accepted.Conn), false)
	testutil.RequireNoError(t, client.Close())
	testutil.WaitUntil(t, 30*time.Second, "the disconnection is detected", func() bool { return isDisconnected(accepted.Conn) })
}

func TestHandshakeWaitsForThePacerAfterAnAbandonedCheck(t *testing.T) {
	sockets := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer sockets.Close()
	authenticator := &Authenticator{Trust: &TrustStore{}, Admission: admission.NewController(1, 1<<30)}
	testutil.RequireNoError(t, requireValue(net.Dial("tcp", sockets.Addr().String())).Close())
	accepted := requireValue(authenticator.NewListener(sockets, 2).acceptConnection(t.Context()))
	defer accepted.Close()
	accepted.markAuthenticated("service:a")
	testutil.WaitUntil(t, 30*time.Second, "the disconnection is detected", func() bool { return isDisconnected(accepted.Conn) })
	accepted.ObserveAnswer()
	accepted.listener.reconnects.isInInterval = true
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	testutil.RequireEqual(t, "the error of the handshake", accepted.admitHandshake(ctx), context.DeadlineExceeded)
}
