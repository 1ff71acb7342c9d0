package model

// The limits of one request of a session stream.
const (
	MaxSessionRegistrationCount = 10_000
	MaxSessionRequestBytes      = 2 << 20
)
