package authn

import "polaris.example/grantd/internal/model/apierror"

// maxAnonymousCalls bounds the open calls of a connection on which nobody has authenticated.
const maxAnonymousCalls = 16

var errTooManyAnonymousCalls = apierror.New(apierror.Overloaded,
	"too many anonymous calls on this connection; the limit is %d", maxAnonymousCalls)

// RunAnonymousCall runs a handler that needs no credential.
func (c *Connection) RunAnonymousCall(handler func() error) error {
	if !c.isAnonymous.Load() {
		return handler()
	}
	defer c.anonymousCallCount.Add(-1)
	if c.anonymousCallCount.Add(1) > maxAnonymousCalls {
		return errTooManyAnonymousCalls
	}
	return handler()
}
