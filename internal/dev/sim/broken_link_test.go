//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

var sitePairs = []string{"ab", "bc", "ac"}

func (s scenario) getSiteMachines(site byte) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.name[0] != site })
}

func (s scenario) breakSiteLink(sites string) {
	s.network.partitionMachines(s.getSiteMachines(sites[0]), s.getSiteMachines(sites[1]))
}

// Every voter has a quorum through the third site, but only that site has one without the rebooted voter.
func TestRebootsBesideABrokenSiteLinkStopNoVoter(t *testing.T) {
	for name, options := range map[string]Options{
		"five voters":             {Seed: 1, MayRestoreSnapshots: true},
		"five voters, may freeze": {Seed: 1, MayRestoreSnapshots: true, MayFreeze: true},
		"six voters":              newSixVoterOptions(1),
	} {
		for _, sites := range sitePairs {
			t.Run(fmt.Sprint(name, " without ", sites), func(t *testing.T) {
				s := newScenario(t, options)
				s.breakSiteLink(sites)
				s.runFor(failoverTimeout)
				serving := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.isReady() })
				for _, m := range serving {
					if m.isLeader() {
						continue
					}
					m.bootMachine()
					s.runFor(time.Second)
					s.requireReady(serving...)
					s.runFor(time.Second)
					s.verifyService(serving)
				}
			})
		}
	}
}

// The returning standbys reach only the site without the leader.
func TestStandbysWithoutALinkToTheLeaderReturn(t *testing.T) {
	for _, site := range []byte("abc") {
		for name, startStandby := range map[string]func(*machine){"restart": (*machine).startProcess, "reboot": (*machine).bootMachine} {
			t.Run(fmt.Sprintf("%s of site %c", name, site), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				standbys := s.getSiteMachines(site)
				members := s.reduceWithout(standbys[0].name, standbys[1].name)
				s.runFor(failoverTimeout)
				leader := members[slices.IndexFunc(members, (*machine).isLeader)]
				s.breakSiteLink(string([]byte{site, leader.name[0]}))
				for _, m := range standbys {
					startStandby(m)
				}
				s.requireReady(s.machines...)
				s.requireMemberCount(s.machines, 6)
				s.verifyService(s.machines)
			})
		}
	}
}
