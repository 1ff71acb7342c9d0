package importer

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// validatingWriter refuses the creation of the group of everyone, as a cluster does, and accepts every other write.
type validatingWriter struct{}

func (validatingWriter) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	response := &pb.BatchWriteResponse{}
	for _, write := range request.Writes {
		result := &pb.WriteResult{}
		if write.GetCreateGroup().GetGroup() == model.EveryoneGroup {
			result.Error = apierror.NewInvalid("group", "is the group of everyone").ToProto()
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func TestImportDoesNotCreateTheGroupOfEveryone(t *testing.T) {
	const input = "group,resource,actions,expires_at\n*,docs,read,2030-01-01T00:00:00Z\n"
	importer := &Importer{
		CreateGroups:   true,
		Now:            time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC),
		ReportError:    func(line int, err error) { t.Errorf("line %d: %v", line, err) },
		ReportProgress: func(int) {},
	}
	testutil.RequireNoError(t, importer.Validate(t.Context(), strings.NewReader(input), func(Request) error { return nil }))
	testutil.RequireNoError(t, importer.Send(t.Context(), strings.NewReader(input), validatingWriter{}))
}
