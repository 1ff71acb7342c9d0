package statetest

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

func NewTimestamp(sinceStart time.Duration) *timestamppb.Timestamp {
	return StartTime.Add(sinceStart).ToProto()
}
