package condition

import (
	"errors"
	"math"
	"reflect"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"polaris.example/grantd/internal/model"
)

const isAfterFunction, isBeforeFunction, isWithinFunction = "isAfter", "isBefore", "isWithin"

var intervalType = cel.OpaqueType("DecisionInterval")

// intervalValue is the variable "now". A test whose value differs within the interval gives an error,
// which CEL's logical operators treat as unknown. A negation can therefore not turn such a test into an allow.
type intervalValue struct {
	model.Interval
	// [notBefore, expiresAt) is the period in which the tests so far keep their values.
	notBefore, expiresAt model.Time
	isUncertain          bool
}

// testAfter returns whether the whole interval is at or after instant.
func (v *intervalValue) testAfter(instant model.Time) ref.Val {
	switch {
	case v.Earliest >= instant:
		v.notBefore = max(v.notBefore, instant)
		return types.True
	case v.Latest < instant:
		v.expiresAt = min(v.expiresAt, instant)
		return types.False
	default:
		v.isUncertain = true
		return types.NewErr("the clock's interval contains %s", instant)
	}
}

func (v *intervalValue) testBefore(instant model.Time) ref.Val {
	result := v.testAfter(instant)
	if isAfter, isKnown := result.(types.Bool); isKnown {
		return !isAfter
	}
	return result
}

func (v *intervalValue) testWithin(distance time.Duration, instant model.Time) ref.Val {
	if result := v.testBefore(instant.Add(distance)); result != types.True {
		return result
	}
	return v.testAfter(instant.Add(-distance))
}

func declareTimeTests() []cel.EnvOption {
	// The last argument of each test is a time.
	declareTest := func(name string, test func(*intervalValue, model.Time, []ref.Val) ref.Val, parameters ...*cel.Type) cel.EnvOption {
		return cel.Function(name, cel.MemberOverload("interval_"+name, parameters, cel.BoolType,
			cel.FunctionBinding(func(arguments ...ref.Val) ref.Val {
				instant, isTime := convertToTime(arguments[len(arguments)-1])
				if !isTime {
					return types.NewErr("%s needs a timestamp, an RFC 3339 string or Unix seconds", name)
				}
				return test(arguments[0].(*intervalValue), instant, arguments)
			})))
	}
	return []cel.EnvOption{
		declareTest(isAfterFunction, func(now *intervalValue, instant model.Time, _ []ref.Val) ref.Val {
			return now.testAfter(instant)
		}, intervalType, cel.DynType),
		declareTest(isBeforeFunction, func(now *intervalValue, instant model.Time, _ []ref.Val) ref.Val {
			return now.testBefore(instant)
		}, intervalType, cel.DynType),
		declareTest(isWithinFunction, func(now *intervalValue, instant model.Time, arguments []ref.Val) ref.Val {
			return now.testWithin(arguments[1].(types.Duration).Duration, instant)
		}, intervalType, cel.DurationType, cel.DynType),
	}
}

func convertToTime(value ref.Val) (model.Time, bool) {
	var fraction float64
	if seconds, isDouble := value.(types.Double); isDouble {
		_, fraction = math.Modf(float64(seconds))
		value = seconds.ConvertToType(types.IntType)
	}
	timestamp, isTimestamp := value.ConvertToType(types.TimestampType).(types.Timestamp)
	return model.NewTime(timestamp.Time).Add(time.Duration(fraction * float64(time.Second))), isTimestamp
}

func (*intervalValue) Type() ref.Type { return intervalType }
func (v *intervalValue) Value() any   { return v }

func (*intervalValue) Equal(ref.Val) ref.Val { return types.NoSuchOverloadErr() }

func (*intervalValue) ConvertToType(ref.Type) ref.Val { return types.NoSuchOverloadErr() }

func (*intervalValue) ConvertToNative(reflect.Type) (any, error) { return nil, errors.ErrUnsupported }
