package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print released changes and expiries until interrupted",
		Long:  "Print released changes and expiries until interrupted. With --json, each line is a response with its cursor.",
	}
	cursor := command.Flags().String("cursor", "", "resume after the response with this `cursor`; default the present")
	bindOperands(command)
	command.Annotations = map[string]string{longRunningAnnotation: "true"}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		for response, err := range s.client.Watch(ctx, *cursor) {
			if ctx.Err() != nil {
				break
			}
			if err == nil {
				err = s.printResult(response, func(t *table) {
					for _, event := range response.GetEvents() {
						change := event.GetChange()
						t.addRow(
							formatIndex(event.GetIndex()),
							formatChangeKind(change),
							getChangeID(change),
							formatChangeSubject(change),
							formatChangeTarget(change),
						)
					}
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
