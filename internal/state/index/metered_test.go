package index

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// The tests call the methods of Metered through these, which discard the steps.

type discardingCounter struct{}

func (discardingCounter) CountSteps(int) {}

func (x *Index) FindPath(subject, group string, at model.Horizon, interval model.Interval) (model.Path, bool) {
	return x.NewMetered(discardingCounter{}).FindPath(subject, group, at, interval)
}

func (x *Index) ListMemberships(member, group string, at model.Horizon) []model.ID {
	return x.NewMetered(discardingCounter{}).ListMemberships(member, group, at)
}

func (x *Index) CheckMembership(member, group string, at model.Horizon) *apierror.Error {
	return x.NewMetered(discardingCounter{}).CheckMembership(member, group, at)
}
