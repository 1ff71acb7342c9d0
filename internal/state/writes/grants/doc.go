// Package grants implements the writes that issue, import, delegate, renew and revoke grants.
package grants
