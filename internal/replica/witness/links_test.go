package witness

import (
	"testing"
	"time"
	"unsafe"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
)

func TestLayoutFitsThePage(t *testing.T) {
	if size := unsafe.Sizeof(pageLayout{}); size > pageSize {
		t.Errorf("the layout has %d bytes, expected at most %d", size, pageSize)
	}
}

func TestLinksOutliveAClientAndAWitness(t *testing.T) {
	const pause = 50 * time.Millisecond
	options := newOptions(t)
	stopWitness := startWitness(t, options)
	first := requireMark(t, options, "")
	if saved := first.ReadLinks(); saved.Data != nil {
		t.Fatalf("a new page has the links %q, expected none", saved.Data)
	}
	waitForPoll := startPolling(t, first)
	bootID, start := waitForPoll(acceptAnyPoll).BootID, time.Now()
	first.WriteLinks([]byte("links"))
	stopWitness()
	time.Sleep(pause)
	startWitness(t, options)
	waitForPoll(func(poll clock.Poll) bool { return poll.BootID != bootID })
	first.Close()

	second := requireMark(t, options, "")
	saved := second.ReadLinks()
	age, maxAge := saved.Age, time.Since(start)+time.Millisecond
	if string(saved.Data) != "links" || min(age.Host, age.Counter) < pause || max(age.Host, age.Counter) > maxAge ||
		age.WitnessRunTime < 0 || age.WitnessRunTime > maxAge+heartbeatInterval {
		t.Errorf("ReadLinks = %q of age %+v, expected \"links\" of an age from %v to %v", saved.Data, age, pause, maxAge)
	}
}

func TestRunTimeOmitsAStalledOrDeadWitness(t *testing.T) {
	const stall = time.Minute
	stalled := &page{layout: &pageLayout{}}
	for _, rawTime := range []time.Duration{time.Second, 2 * time.Second, 2*time.Second + stall, 3*time.Second + stall} {
		stalled.writeHeartbeat(rawTime)
	}
	if runTime := stalled.readRunTime(); runTime != 3*time.Second {
		t.Errorf("the run time is %v after a stall, expected 3s", runTime)
	}

	options := newOptions(t)
	stopWitness := startWitness(t, options)
	client := requireMark(t, options, "")
	testutil.WaitUntil(t, testTimeout, "the run time advances", func() bool { return client.GetRunTime() > 0 })
	stopWitness()
	// A heartbeat may be under way.
	time.Sleep(heartbeatInterval)
	runTime := client.GetRunTime()
	time.Sleep(2 * heartbeatInterval)
	if progress := client.GetRunTime() - runTime; progress != 0 {
		t.Errorf("the run time advanced by %v without a witness", progress)
	}
}
