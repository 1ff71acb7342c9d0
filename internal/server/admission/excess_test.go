package admission

import (
	"context"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestOneCallersExcessRefusesNoOtherCaller(t *testing.T) {
	const capacity = 16 << 20
	c := NewController(1, capacity)
	excessive, _ := c.StartRequest("user:a", Bulk)
	testutil.RequireEqual(t, "the excess is refused", excessive.AddMemory(2*capacity) != nil, true)
	for _, test := range []struct {
		subject    string
		class      Class
		isAdmitted bool
	}{{"user:a", Bulk, false}, {"user:a", Urgent, true}, {"user:b", Bulk, true}, {"user:b", Check, true}} {
		request, err := c.StartRequest(test.subject, test.class)
		testutil.RequireEqual(t, "the admission of "+test.subject, err == nil, test.isAdmitted)
		testutil.RequireEqual(t, "a large reservation is refused", request.ReserveMemory(t.Context(), 1<<20, false) != nil, true)
		request.Finish()
	}
	excessive.Finish()
	testutil.RequireEqual(t, "the used bytes", c.GetUsedBytes(), 0)
	testutil.RequireEqual(t, "the excess", c.memory.excessBytes, 0)
}

func TestDerivedMemoryDoesNotWaitForTheCallersMessages(t *testing.T) {
	const capacity, messageBytes = 64 << 20, 4 << 20
	c := NewController(1, capacity)
	var requests [2]Request
	for index := range requests {
		requests[index], _ = c.StartRequest("user:a", Bulk)
		testutil.RequireEqual(t, "the error of a message", requests[index].ReserveMemory(t.Context(), messageBytes, false), nil)
	}
	testutil.RequireEqual(t, "the error of the first", requests[0].ReserveDerivedMemory(t.Context(), 4*messageBytes), nil)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireEqual(t, "the second must wait", requests[1].ReserveDerivedMemory(canceled, 4*messageBytes) != nil, true)
	requests[0].ReleaseMemory()
	testutil.RequireEqual(t, "the error of the second", requests[1].ReserveDerivedMemory(t.Context(), 4*messageBytes), nil)
	requests[0].Finish()
	requests[1].Finish()
	testutil.RequireEqual(t, "the used bytes", c.GetUsedBytes(), 0)
}
