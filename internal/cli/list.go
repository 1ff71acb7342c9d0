package cli

import (
	"bufio"
	"cmp"
	"context"
	"iter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/server/codec"
)

// listPageSize is the largest that the API admits.
const listPageSize = 1000

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get GRANT_ID", Short: "Show one grant"}
	request := &pb.GetGrantRequest{}
	command.Flags().StringVar(&request.GrantId, "grant-id", "", "the `ID` of the grant")
	bindOperands(command, "grant-id")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.GetGrant(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) { t.addGrantFields(response.GetGrant()) })
	})
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the grants that match every given filter"}
	request, flags := &pb.ListGrantsRequest{PageSize: listPageSize}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "only grants of this `subject`")
	flags.StringVar(&request.Group, "group", "", "only grants of the group with this `name`")
	flags.StringVar(&request.Resource, "resource", "", "only grants whose resource is exactly this `pattern`")
	flags.StringVar(&request.ParentGrantId, "parent", "", "only grants delegated from the grant with this `ID`")
	flags.StringVar(&request.ActionSet, "action-set", "", "only grants that refer to the action set with this `name`")
	flags.StringVar(&request.Issuer, "issued-by", "", "only grants that this `subject` issued, delegated or approved last")
	flags.BoolVar(&request.IncludeInherited, "include-inherited", false, "also list the grants of the groups that --subject or --group is in")
	flags.BoolVar(&request.IncludeInactive, "include-inactive", false, "also list revoked and expired grants that are still retained")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		return printItems(s.printer, "grants", s.client.ListAllGrants(ctx, request), (*table).addGrantHeader, (*table).addGrantRow)
	})
}

// printItems streams the items of all pages as a table, or as the JSON array named field.
func printItems[Item proto.Message](
	p printer,
	field string,
	items iter.Seq2[Item, error],
	addHeader func(*table),
	addRow func(*table, Item),
) error {
	if p.isJSON {
		return printItemsJSON(p, field, items)
	}
	t := p.newTable()
	addHeader(t)
	for item, err := range items {
		if err != nil || t.err != nil {
			return cmp.Or(err, t.err)
		}
		addRow(t, item)
	}
	return t.flushRows()
}

// printItemsJSON streams all pages as one object, which an error leaves incomplete.
func printItemsJSON[Item proto.Message](p printer, field string, items iter.Seq2[Item, error]) error {
	output := bufio.NewWriter(p.output)
	buffer, separator := []byte(`{"`+field+`":[`), ""
	for item, err := range items {
		if err == nil {
			buffer, err = codec.JSON{}.Append(append(buffer, separator...), item)
		}
		if err == nil {
			_, err = output.Write(buffer)
		}
		if err != nil {
			return err
		}
		buffer, separator = buffer[:0], ","
	}
	_, err := output.Write(append(buffer, "]}\n"...))
	return cmp.Or(err, output.Flush())
}
