package witness

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

// DeviceConfig identifies one boot of a witness.
type DeviceConfig struct {
	ClusterID, Node string
	BootID          uint64
	// Sign returns a new, non-empty signature of message.
	Sign func(message []byte) []byte
}

// Device produces observations and applies faults to them. It is pure: each method takes
// rawTime, the real CLOCK_MONOTONIC_RAW. It is not safe for concurrent use.
type Device struct {
	config DeviceConfig
	fault  Fault
	// counter is rebased whenever fault changes, so its drift is that of the current fault.
	counter clock.LinearClock
	// last is the latest observation, or nil.
	last *wire.Observation
}

// NewDevice returns a healthy Device whose counter is 0 at rawTime.
func NewDevice(config DeviceConfig, rawTime time.Duration) *Device {
	return &Device{config: config, counter: clock.LinearClock{BaseReference: rawTime, Rate: 1}}
}

// SetFault replaces the fault, which must pass Validate. The counter continues without a
// step, and the signed time loses any error from the previous fault.
func (d *Device) SetFault(fault Fault, rawTime time.Duration) {
	d.fault = fault
	d.counter = d.counter.ChangeRate(rawTime, fault.getRate())
}

// GetCounter returns the counter as a function of rawTime, valid until the next SetFault.
func (d *Device) GetCounter() clock.LinearClock { return d.counter }

// Observe answers nonce. trueTime is the time source's interval at rawTime, read after
// nonce arrived. The result is nil in ModeSilent, and must not be modified.
func (d *Device) Observe(nonce []byte, rawTime time.Duration, trueTime model.Interval) *wire.Observation {
	switch {
	case d.fault.Mode == ModeSilent:
		return nil
	case d.fault.Mode == ModeReplay && d.last != nil:
		return d.last
	case d.fault.Mode == ModeReplay:
		nonce = nil // With nothing to repeat, answer a nonce that was never sent.
	}
	drift := d.counter.GetDrift(rawTime)
	observation := &wire.Observation{
		ClusterId:         d.config.ClusterID,
		Node:              d.config.Node,
		BootId:            d.config.BootID,
		Sequence:          d.last.GetSequence() + 1,
		Nonce:             nonce,
		EarliestUnixNanos: int64(trueTime.Earliest.Add(d.fault.Offset - d.fault.Uncertainty).Add(drift)),
		LatestUnixNanos:   int64(trueTime.Latest.Add(d.fault.Offset + d.fault.Uncertainty).Add(drift)),
		CounterNanos:      int64(d.counter.GetValue(rawTime)),
	}
	if d.fault.Mode == ModeWrongBoot {
		observation.BootId = ^d.config.BootID
	}
	observation.Signature = d.config.Sign(evidence.EncodeSignedFields(observation))
	if d.fault.Mode == ModeBadSignature {
		observation.Signature[0] ^= 1
	}
	d.last = observation
	return observation
}
