// Command grantd is the replica, the witness, the client and the development
// cluster of the grantd permission service.
package main

import (
	"os"

	"polaris.example/grantd/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
