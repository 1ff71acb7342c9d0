package condition

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// Result is the value of an expression.
type Result struct {
	// Reason is ALLOWED, VALIDITY_UNCERTAIN, CONTEXT_MISSING or CONDITION_FAILED.
	Reason pb.Reason
	// No test of the time that the evaluation made changes its value within [NotBefore, ExpiresAt).
	NotBefore, ExpiresAt model.Time
	// Err is nil if the expression is true or false.
	Err error
}

// evaluation holds the variables of one call of Evaluate.
type evaluation struct {
	checkContext contextValue
	now          intervalValue
}

var evaluationPool = sync.Pool{New: func() any { return &evaluation{} }}

func (e *evaluation) ResolveName(name string) (any, bool) {
	if name == nowVariable {
		return &e.now, true
	}
	return &e.checkContext, name == contextVariable
}

func (*evaluation) Parent() cel.Activation { return nil }

// Evaluate returns ALLOWED only if the expression is true at every time within interval.
func (p *Program) Evaluate(checkContext model.Context, interval model.Interval) Result {
	result := Result{Reason: pb.Reason_CONDITION_FAILED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime}
	if _, result.Err = p.getStepCount(checkContext); result.Err != nil {
		return result
	}
	variables := evaluationPool.Get().(*evaluation)
	variables.checkContext.encoded = checkContext
	variables.now = intervalValue{Interval: interval, notBefore: model.MinTime, expiresAt: model.MaxTime}
	value, _, err := p.compiled.Eval(variables)
	result.NotBefore, result.ExpiresAt, result.Err = variables.now.notBefore, variables.now.expiresAt, err
	switch {
	case err == nil && value == types.True:
		result.Reason = pb.Reason_ALLOWED
	case err == nil && value != types.False:
		result.Err = fmt.Errorf("its value has the type %s, expected bool", value.Type().TypeName())
	case err == nil:
	case strings.HasPrefix(err.Error(), "no such key"): // cel-go exports no type for this error.
		result.Reason = pb.Reason_CONTEXT_MISSING
	case variables.now.isUncertain:
		result.Reason = pb.Reason_VALIDITY_UNCERTAIN
	}
	*variables = evaluation{}
	evaluationPool.Put(variables)
	return result
}

// contextValue is a CEL map that finds a key in the encoded context. Only the operations on the whole map decode it.
type contextValue struct {
	encoded model.Context
	decoded traits.Mapper
	// findCount counts the searches of the encoding. An expression with a loop decodes it once instead.
	findCount int
}

const maxFindCount = 8

func (c *contextValue) Find(key ref.Val) (ref.Val, bool) {
	name, isString := key.(types.String)
	if c.findCount++; !isString || c.findCount > maxFindCount {
		return c.decodeMap().Find(key)
	}
	value := c.encoded.FindValue(string(name))
	if value == nil {
		return nil, false
	}
	return types.DefaultTypeAdapter.NativeToValue(value), true
}

func (c *contextValue) decodeMap() traits.Mapper {
	if c.decoded == nil {
		c.decoded = types.NewJSONStruct(types.DefaultTypeAdapter, cmp.Or(model.OmitReach(c.encoded.ToProto()), &structpb.Struct{}))
	}
	return c.decoded
}

func (c *contextValue) Contains(key ref.Val) ref.Val { return c.decodeMap().Contains(key) }
func (c *contextValue) Get(key ref.Val) ref.Val      { return c.decodeMap().Get(key) }
func (c *contextValue) Iterator() traits.Iterator    { return c.decodeMap().Iterator() }
func (c *contextValue) Size() ref.Val                { return c.decodeMap().Size() }
func (c *contextValue) Equal(other ref.Val) ref.Val  { return c.decodeMap().Equal(other) }
func (c *contextValue) Value() any                   { return c.decodeMap().Value() }
func (*contextValue) Type() ref.Type                 { return types.MapType }

func (c *contextValue) ConvertToType(target ref.Type) ref.Val {
	return c.decodeMap().ConvertToType(target)
}

func (c *contextValue) ConvertToNative(target reflect.Type) (any, error) {
	return c.decodeMap().ConvertToNative(target)
}
