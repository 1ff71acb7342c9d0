//go:build integration

package sim

import "testing"

func TestGroupsUnderFaults(t *testing.T) {
	defer func(previous bool) { *hasGroups = previous }(*hasGroups)
	*hasGroups = true
	totals := runSeeds(t, 1, 3)
	for _, name := range []string{
		"check: ALLOWED", "check: REVOKED", "check: EXPIRED", "check: NO_GRANT",
		"write: remove_member", "write: renew", "write: remove_actions", "write: delegation by a member",
	} {
		if totals["group "+name] == 0 {
			t.Errorf("no seed reached %q", "group "+name)
		}
	}
}

func TestBundlesUnderFaults(t *testing.T) {
	defer func(previous bool) { *hasBundles = previous }(*hasBundles)
	*hasBundles = true
	totals := runSeeds(t, 1, 3)
	for _, name := range []string{"update_entitlement", "approve_request", "elevation, extension=false", "elevation, extension=true"} {
		if totals["group write: "+name] == 0 {
			t.Errorf("no seed reached %q", "group write: "+name)
		}
	}
}
