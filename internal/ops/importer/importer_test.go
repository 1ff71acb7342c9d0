package importer

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// fakeWriter answers each write with the reason that is its resource, or with success for "ok".
type fakeWriter struct {
	mutex    sync.Mutex
	requests []*pb.GrantRequest
}

func (w *fakeWriter) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	response := &pb.BatchWriteResponse{}
	for _, write := range request.Writes {
		result := &pb.WriteResult{}
		if reason := write.GetGrant().Resource; reason != "ok" {
			result.Error = apierror.New(reason, "refused").ToProto()
		}
		w.requests, response.Results = append(w.requests, write.GetGrant()), append(response.Results, result)
	}
	return response, nil
}

func runImport(t *testing.T, rows string) (summary Summary, errorLines []int, writer *fakeWriter, err error) {
	importer := &Importer{
		Now:            time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC),
		ReportError:    func(line int, _ error) { errorLines = append(errorLines, line) },
		ReportProgress: func(int) {},
	}
	if err := importer.Validate(t.Context(), strings.NewReader(cleanHeader+rows), func(Request) error { return nil }); err != nil {
		t.Fatal(err)
	}
	writer = &fakeWriter{}
	err = importer.Send(t.Context(), strings.NewReader(cleanHeader+rows), writer)
	return importer.GetSummary(), errorLines, writer, err
}

func TestEachRowIsCountedOnceAndCarriesTheLastExpiry(t *testing.T) {
	const createdCount = 2*batchRowCount + 1
	summary, errorLines, writer, err := runImport(t, strings.Repeat("a,ok,read,2030-01-01Z\n", createdCount)+
		"a,ALREADY_IMPORTED,read,2040-01-01Z\na,SUBJECT_REVOKED,read,2030-01-01Z\na,ok,read,2029-01-01Z\na,ok,,2030-01-01Z\n")
	expected := Summary{
		RowCount:             createdCount + 4,
		CreatedCount:         createdCount,
		AlreadyImportedCount: 1,
		RefusedCount:         1,
		ExpiredCount:         1,
		InvalidCount:         1,
	}
	if err != nil || summary != expected || fmt.Sprint(errorLines) != fmt.Sprint([]int{createdCount + 5, createdCount + 3}) {
		t.Errorf("got %+v, errors at lines %v and %v; expected %+v", summary, errorLines, err, expected)
	}
	for _, request := range writer.requests {
		if request.OperationId != "" || request.ImportOptions.LastExpiresAt.AsTime().Year() != 2040 {
			t.Fatalf("sent %v", request)
		}
	}
}

func TestFailureThatIsNotAboutARowStopsTheImport(t *testing.T) {
	const rowCount = 3 * minPendingRowCount
	for _, reason := range []string{apierror.PermissionDenied, apierror.OutcomeUnknown} {
		summary, errorLines, writer, err := runImport(t, strings.Repeat("a,"+reason+",read,2030-01-01T00:00:00Z\n", rowCount))
		if apierror.From(err).Reason != reason || summary.UnsentCount != rowCount || len(errorLines) != 0 || len(writer.requests) == rowCount {
			t.Errorf("%s: got %+v and %v after %d writes", reason, summary, err, len(writer.requests))
		}
	}
}
