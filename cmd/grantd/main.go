// Command grantd is the replica, the witness, the client and the development
// cluster of the grantd permission service.
package main

import (
	"os"

	// Supplies Mozilla's authorities to sign-in and the webhook where the system has none, as in the container image.
	_ "golang.org/x/crypto/x509roots/fallback"

	"polaris.example/grantd/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
