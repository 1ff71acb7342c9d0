package cli

import (
	"github.com/spf13/cobra"
)

func newOperationIDCommand() *cobra.Command { return &cobra.Command{Use: "operation-id"} }
