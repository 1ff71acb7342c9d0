package client

import "time"

// callerClock is the source of one stream's caller_nanos. Time daemons slew readClock by up to 10%, so
// a replica that relies on the caller's clock gets the hardware's rate, which costs a system call.
type callerClock struct {
	// readUnslewed is nil until followUnslewedClock. offset then keeps the values continuous.
	readUnslewed func() time.Duration
	offset       time.Duration
}

// followUnslewedClock continues from readClock at the rate of read. Later calls have no effect.
func (c *callerClock) followUnslewedClock(read func() time.Duration) {
	if c.readUnslewed == nil {
		// In this order, a delay between the two reads cannot hide time from the replica.
		unslewed := read()
		c.readUnslewed, c.offset = read, readClock()-unslewed
	}
}

// getStamp must directly follow the call of readClock that has returned now.
func (c *callerClock) getStamp(now time.Duration) time.Duration {
	if c.readUnslewed == nil {
		return now
	}
	return c.readUnslewed() + c.offset
}
