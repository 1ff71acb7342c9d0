package trust

import (
	"bytes"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const (
	// MaxReportedAuthorityCount limits ReportNodeKeysRequest.AuthorityKeys.
	MaxReportedAuthorityCount = 256
	// maxRefusedAuthorityCount limits the authorities that no voter has in its CA file. The record forgets the oldest.
	// From cluster format 6, retired authorities do not count, and it forgets only those whose certificates have expired.
	maxRefusedAuthorityCount = 256
)

// FindAuthority returns the authority whose public key has keyFingerprint, or nil.
func FindAuthority(record *pb.TrustRecord, keyFingerprint []byte) *pb.TrustRecord_Authority {
	return findElement(record.GetAuthorities(), func(authority *pb.TrustRecord_Authority) bool {
		return bytes.Equal(authority.GetKeyFingerprint(), keyFingerprint)
	})
}

func findOrAddAuthority(next *pb.TrustRecord, keyFingerprint []byte) *pb.TrustRecord_Authority {
	authority := FindAuthority(next, keyFingerprint)
	if authority == nil {
		authority = &pb.TrustRecord_Authority{KeyFingerprint: keyFingerprint, State: pb.TrustRecord_Authority_TRUSTED}
		next.Authorities = append(next.Authorities, authority)
	}
	return authority
}

// ListAuthorityKeys returns the key fingerprints of the authorities that have state.
func ListAuthorityKeys(record *pb.TrustRecord, state pb.TrustRecord_Authority_State) (keyFingerprints [][]byte) {
	for _, authority := range record.GetAuthorities() {
		if authority.GetState() == state {
			keyFingerprints = append(keyFingerprints, authority.GetKeyFingerprint())
		}
	}
	return keyFingerprints
}

// RetireAuthority gives the authority its final state.
// keepsRetired is whether the cluster format has the rule RetirementsAreKept.
func RetireAuthority(next *pb.TrustRecord, keyFingerprint []byte, keepsRetired bool) {
	authority := findOrAddAuthority(next, keyFingerprint)
	authority.State, authority.ListedBy, authority.RemovedBy = pb.TrustRecord_Authority_RETIRED, nil, nil
	evictRefusedAuthorities(next, model.MinTime, keepsRetired)
}

// setVoterAuthorities records that the CA file of voter has exactly the authorities of keyFingerprints.
func setVoterAuthorities(next *pb.TrustRecord, voter string, keyFingerprints [][]byte, keepsRemovals bool) {
	for _, keyFingerprint := range keyFingerprints {
		findOrAddAuthority(next, keyFingerprint)
	}
	var voters []string
	for _, node := range next.Nodes {
		if node.Voter {
			voters = append(voters, node.Name)
		}
	}
	for _, authority := range next.Authorities {
		if authority.State != pb.TrustRecord_Authority_RETIRED {
			countVote(authority, voters, voter, ContainsKey(keyFingerprints, authority.KeyFingerprint), keepsRemovals)
		}
	}
}

// countVote changes the state of authority once a majority of voters agrees. It then discards the opposing votes,
// because a voter that was down must not later form a majority with restored ones by a vote from before the change.
// For the same reason, a voter counts toward trusting a removed authority again only after its file has lacked that authority.
func countVote(authority *pb.TrustRecord_Authority, voters []string, voter string, isListed, keepsRemovals bool) {
	wasListed := slices.Contains(authority.ListedBy, voter) || slices.Contains(authority.RemovedBy, voter)
	// setVote also drops the names of another cluster, from whose backup this one was restored.
	setVote := func(votes []string, hasVote bool) []string {
		return slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
			if name == voter {
				return !hasVote
			}
			return !slices.Contains(votes, name)
		})
	}
	majority := len(voters)/2 + 1
	if authority.State == pb.TrustRecord_Authority_REMOVED {
		// A promotion leaves fewer removals than a majority too, but only with the names of this cluster.
		isOtherName := func(name string) bool { return !slices.Contains(voters, name) }
		mayBeRestored := !keepsRemovals || slices.ContainsFunc(authority.RemovedBy, isOtherName)
		if authority.RemovedBy = setVote(authority.RemovedBy, wasListed || !isListed); mayBeRestored && len(authority.RemovedBy) < majority {
			// Another cluster removed the authority, so none of these voters has a file from before that.
			authority.RemovedBy = slices.Clone(voters)
		}
		authority.ListedBy = setVote(authority.ListedBy, isListed && slices.Contains(authority.RemovedBy, voter))
		if len(authority.ListedBy) >= majority {
			authority.State, authority.RemovedBy = pb.TrustRecord_Authority_TRUSTED, nil
		}
		return
	}
	authority.ListedBy = setVote(authority.ListedBy, isListed)
	authority.RemovedBy = setVote(authority.RemovedBy, wasListed && !isListed)
	if len(authority.RemovedBy) >= majority || len(authority.ListedBy) == 0 {
		authority.RemovedBy = slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return slices.Contains(authority.ListedBy, name) })
		authority.State, authority.ListedBy = pb.TrustRecord_Authority_REMOVED, nil
	}
}

// raiseAuthorityExpiries follows setVoterAuthorities. An expiry never decreases, because a restored file can have any earlier certificate.
func raiseAuthorityExpiries(next *pb.TrustRecord, report *pb.ReportNodeKeysRequest) {
	for index, expiresAt := range report.GetAuthorityExpiries() {
		authority := FindAuthority(next, report.AuthorityKeys[index])
		if authority.ExpiresAt == nil || expiresAt.AsTime().After(authority.ExpiresAt.AsTime()) {
			authority.ExpiresAt = expiresAt
		}
	}
}

func evictRefusedAuthorities(next *pb.TrustRecord, floor model.Time, keepsRetired bool) {
	refusedCount := 0
	for index, authority := range slices.Backward(next.Authorities) {
		if len(authority.ListedBy) > 0 || keepsRetired && authority.State == pb.TrustRecord_Authority_RETIRED {
			continue
		}
		hasExpired := authority.ExpiresAt != nil && model.TimeFromProto(authority.ExpiresAt) < floor
		if refusedCount++; refusedCount > maxRefusedAuthorityCount && (hasExpired || !keepsRetired) {
			next.Authorities = slices.Delete(next.Authorities, index, index+1)
		}
	}
}
