package admission

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestReservationIsGrantedWhenSmallRequestsEnd(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const capacity = 16 << 20
		c := NewController(1, capacity)
		var small []Request
		for c.GetUsedBytes() < capacity-capacity/reserveDivisor {
			request, _ := c.StartRequest(fmt.Sprint(len(small)), Check)
			small = append(small, request)
		}
		time.AfterFunc(time.Second, func() {
			// The last of these releases makes the reservation fit exactly.
			for index := range 1 + (1<<20)/requestBytes {
				small[index].Finish()
			}
		})
		large, _ := c.StartRequest("admin", Urgent)
		defer large.Finish()
		if err := large.ReserveMemory(t.Context(), 1<<20, true); err != nil {
			t.Error(err)
		}
	})
}
