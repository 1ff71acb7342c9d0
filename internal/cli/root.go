// Package cli defines the commands of the grantd binary. A command parses flags,
// calls another package and prints the result; it holds no logic of the service.
package cli

import "github.com/spf13/cobra"

// newRootCommand returns the grantd command with all of its subcommands.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "grantd",
		Short:         "Grant, delegate, revoke and check time-limited access",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommandGroup(root, "Permissions:",
		newGrantCommand(), newDelegateCommand(), newRenewCommand(), newRevokeCommand(), newRevokeSubjectCommand(),
		newStoredGroupCommand(), newActionSetCommand(), newDenyRuleCommand(), newConditionCommand(), newBatchCommand(), newImportCommand(),
		newCheckCommand(), newExecCommand(), newSuperviseCommand(), newAdmitCommand(), newExplainCommand(), newGetCommand(), newListCommand(),
		newListSubjectsCommand(), newListResourcesCommand(), newListActionsCommand(), newOperationIDCommand(),
	)
	addCommandGroup(root, "Configuration files:", newApplyCommand(), newTestCommand())
	addCommandGroup(root, "Sign-in:", newLoginCommand(), newLogoutCommand(), newTokenCommand())
	addCommandGroup(root, "Elevated access:",
		newWhoAmICommand(), newEntitlementCommand(), newDirectoryCommand(), newRequestCommand(), newRequestsCommand(),
		newApproveCommand(), newDenyCommand(), newCancelCommand(), newAuditCommand(), newQuotaCommand(), newWatchCommand(),
	)
	addCommandGroup(root, "Administration:",
		newSuspendSubjectCommand(), newReinstateSubjectCommand(), newListSuspendedCommand(), newPersonCommand(),
		newStatusCommand(), newRoleCommand(), newCertificateCommand(), newAuthorityCommand(), newNodeCommand(), newRecoverCommand(),
		newDoctorCommand(), newBackupCommand(),
	)
	root.AddCommand(
		newServeCommand(), newCheckProcessCommand(), newWitnessCommand(), newAgentCommand(),
		newInitCommand(), newHelmValuesCommand(), newPreparePodCommand(), newStorePodKeysCommand(), newWaitForSpareVoterCommand(),
		newKubernetesConfigCommand(), newDevCommand(), newTestServerCommand(),
		newDemoCommand(), newBenchCommand(), newVersionCommand(),
	)
	return root
}

// addCommandGroup adds commands under one heading of the help text.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
