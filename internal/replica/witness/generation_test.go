package witness

import (
	"runtime"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/hostclock"
)

func TestRestoredClientReadsNoClockAndMarksNoNewPage(t *testing.T) {
	options, device := newOptions(t), testutil.NewVMClock(t, true)
	guard, err := hostclock.OpenGenerationGuard(device.Path, false, runtime.Goexit)
	testutil.RequireNoError(t, err)
	client := NewClient(options.SocketPath, hostclock.New(), guard, testLogger)
	defer client.Close()
	client.WriteMark([]byte("old disk"))
	client.ReadClocks()

	device.SignalSnapshot(t)
	startWitness(t, options)
	for name, call := range map[string]func(){
		"ReadClocks": func() { client.ReadClocks() },
		"Attach":     func() { _, _ = client.Attach(t.Context()) },
	} {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			call()
			t.Errorf("%s returned after the generation changed", name)
		}()
		<-ended
	}
	requireMark(t, options, "")
}
