package cli

import (
	"fmt"
	"io"
)

// Run executes a command line and returns the process exit code.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.Execute(); err != nil {
		fmt.Fprintln(stderr, "grantd:", err)
		return 2
	}
	return 0
}
