package cluster

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

type reportNodeKeysOperation struct{ *pb.ReportNodeKeysRequest }

// NewReportNodeKeys returns the operation of Write.ReportNodeKeys.
func NewReportNodeKeys(request *pb.ReportNodeKeysRequest) execution.Operation {
	return reportNodeKeysOperation{request}
}

func (o reportNodeKeysOperation) ValidateRequest() *apierror.Error {
	return cmp.Or(validation.ValidateName("node", o.GetNode()), trust.ValidateReport(o.ReportNodeKeysRequest))
}

func (o reportNodeKeysOperation) FindFormat6Feature() string {
	if len(o.GetAuthorityExpiries()) > 0 {
		return "the authority_expiries of a report"
	}
	return ""
}

func (o reportNodeKeysOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.ReportNodeKeys, access.Cluster); refusal != nil {
		return refusal
	}
	record := e.Summary.Trust
	if trust.FindNode(record, o.Node) == nil {
		return apierror.NewForField(apierror.NotFound, "node", "there is no node %q", o.Node)
	}
	if admitted := trust.FindMachine(record, o.Node).GetAdmissionGeneration(); admitted > o.ExpectedGeneration {
		return apierror.NewForField(apierror.FailedPrecondition, expectedGenerationField,
			"is %d, but generation %d gave the name %q to another machine", o.ExpectedGeneration, admitted, o.Node)
	}
	keepsRemovals, keepsRetired := e.HasRule(migration.PromotionKeepsAuthorityRemovals), e.HasRule(migration.RetirementsAreKept)
	if next := trust.BeginGeneration(record); trust.ApplyReport(next, o.ReportNodeKeysRequest, e.Summary.Floor, keepsRemovals, keepsRetired) {
		e.Cluster.PutTrustRecord(next)
	}
	return nil
}
