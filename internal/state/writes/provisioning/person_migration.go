package provisioning

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
)

// MigratePeople makes one person of the earlier users that a shared external ID identifies. It extends no
// suspension, because the admin who made it named one account. It must follow MigrateSuspensions.
func MigratePeople(e *execution.Context) {
	people := e.GetPersonTable()
	for _, users := range people.ListUsersWithSharedExternalIDs() {
		for position, user := range users {
			index := slices.IndexFunc(users[:position], func(other *pb.DirectoryEntry) bool {
				return entity.IdentifiesOnePerson(user.ExternalId, user.Target, other.Target)
			})
			// Each new ID needs a position in the log entry.
			if index < 0 || e.GetPosition() >= model.MaxPosition/4*3 {
				continue
			}
			person, other := people.FindPerson(users[index].Target), people.FindPerson(user.Target)
			if canMergePeople(e, person, other) {
				mergePeople(e, person, other)
				e.AdvancePosition()
				putPerson(e, person, newPersonID(e))
			}
		}
	}
}
