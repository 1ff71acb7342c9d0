// Package rpc is the API independent of a transport.
//
// Every transport reduces a call to a caller, a codec.Format and request bytes, and passes
// them to one table of methods that is derived from the service descriptors. Limits,
// validation, errors and metrics are therefore the same on all.
package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/server/session"
	"polaris.example/grantd/internal/server/watch"
	"polaris.example/grantd/internal/wire"
)

const (
	// MaxHeaderBytes limits the headers of a request.
	MaxHeaderBytes = 32 << 10
	// MaxRequestBytes limits a request that is not a batch.
	MaxRequestBytes = 1 << 20
	// MaxBatchRequestBytes holds 10,000 checks whose fields all have their maximum length.
	MaxBatchRequestBytes                     = 32 << 20
	minTypicalCheckBytes, typicalResultBytes = 64, 96
	// maxUnscheduledCheckBytes of checks cost less to decode than to schedule.
	maxUnscheduledCheckBytes = 2 << 10
	// maxPooledBytes is the largest buffer that a pooled Call keeps.
	maxPooledBytes = 4 << 20
)

var (
	// Services are the services of the API.
	Services = []*grpc.ServiceDesc{
		&pb.PermissionService_ServiceDesc,
		&pb.AdminService_ServiceDesc,
		&pb.GroupService_ServiceDesc,
		&pb.PolicyService_ServiceDesc,
		&pb.ElevationService_ServiceDesc,
		&pb.AuditService_ServiceDesc,
		&pb.SessionService_ServiceDesc,
	}
	callPool = sync.Pool{New: func() any { return &Call{} }}
)

// Backend answers every call that is not a check.
type Backend interface {
	// CallMethod runs a unary method such as "/grantd.v1.PermissionService/Grant". authn.GetCaller(ctx) is the caller.
	CallMethod(ctx context.Context, fullMethodName string, request proto.Message) (response proto.Message, err error)
	// Watch sends pages until it fails. It never returns nil.
	Watch(ctx context.Context, credentials authn.Credentials, request *pb.WatchRequest, send func(*watch.Page) error) error
	// ServeSessions serves one call of SessionStream.
	ServeSessions(ctx context.Context, credentials session.Credentials, transport session.Transport) error
}

// API is what a transport serves.
type API struct {
	Backend   Backend
	Checks    *check.Pipeline
	Admission *admission.Controller
	Metrics   *metrics.Registry
	// Methods holds the unary methods by their name without the service.
	Methods map[string]*Method
}

// NewAPI returns the API whose checks pass through checks, with its admission control and metrics.
func NewAPI(backend Backend, checks *check.Pipeline) *API {
	a := &API{Backend: backend, Checks: checks, Admission: checks.Admission, Metrics: checks.Metrics, Methods: map[string]*Method{}}
	for _, description := range Services {
		for _, generated := range description.Methods {
			a.Methods[generated.MethodName] = a.newMethod(generated)
		}
	}
	return a
}

// Method is one unary method of the API.
type Method struct {
	Name            string
	MaxRequestBytes int
	Class           admission.Class
	// handle reads Call.Request and appends to Call.Response.
	handle   func(ctx context.Context, c *Call) *apierror.Error
	checks   *check.Pipeline
	duration prometheus.Observer
}

func (a *API) newMethod(generated grpc.MethodDesc) *Method {
	m := &Method{
		Name:            generated.MethodName,
		MaxRequestBytes: MaxRequestBytes,
		handle:          a.newMessageHandler(generated),
		Class:           getClass(generated.MethodName),
		checks:          a.Checks,
		duration:        a.Metrics.GetCallDurations(generated.MethodName),
	}
	switch m.Name {
	case "Check":
		m.handle = a.handleCheck
	case "BatchCheck":
		m.handle, m.MaxRequestBytes = a.handleBatchCheck, MaxBatchRequestBytes
	case "BatchWrite":
		m.MaxRequestBytes = MaxBatchRequestBytes
	}
	return m
}

func isWriteMethod(methodName string) bool {
	return writekind.FindByMethod(methodName) != nil || methodName == "BatchWrite"
}

// GetPanicError returns the error of a call of m that has panicked.
func (m *Method) GetPanicError() *apierror.Error {
	if isWriteMethod(m.Name) {
		return apierror.New(apierror.OutcomeUnknown, "%s", check.ErrPanicked.Message)
	}
	return check.ErrPanicked
}

func getClass(methodName string) admission.Class {
	if kind := writekind.FindByMethod(methodName); kind != nil {
		if write, _ := kind.NewWrite(); writekind.IsRevocation(write) {
			return admission.Urgent
		}
		return admission.Write
	}
	switch methodName {
	case "Check", "BatchCheck":
		return admission.Check
	case "GetStatus":
		return admission.Urgent
	default:
		return admission.Bulk
	}
}

func (a *API) handleCheck(ctx context.Context, c *Call) (err *apierror.Error) {
	format := c.format
	if len(c.Request) > maxUnscheduledCheckBytes {
		format = chargeFormat(ctx, &c.Admission, c.format)
	}
	if c.batch.Checks, err = format.DecodeCheck(c.Request, c.batch.Checks); err != nil {
		return err
	}
	if err := a.Checks.DecideChecks(ctx, &c.Admission, &c.batch, false); err != nil {
		return err
	}
	c.Response = c.format.AppendCheck(c.Response, &c.batch.Checks[0])
	return nil
}

func (a *API) handleBatchCheck(ctx context.Context, c *Call) *apierror.Error {
	// Growing by appending would allocate five times as much.
	c.batch.Checks = slices.Grow(c.batch.Checks, min(len(c.Request)/minTypicalCheckBytes, codec.MaxBatchItems))
	request, err := chargeFormat(ctx, &c.Admission, c.format).DecodeBatchCheck(c.Request, c.batch.Checks)
	if c.batch.Checks = request.Checks; err != nil {
		return err
	}
	if err := a.Checks.DecideChecks(ctx, &c.Admission, &c.batch, request.AllowPending); err != nil {
		return err
	}
	if err := c.Admission.StartStep(ctx); err != nil {
		return err
	}
	c.Response = c.format.AppendBatchCheck(slices.Grow(c.Response, len(c.batch.Checks)*typicalResultBytes), c.batch.Checks)
	return nil
}

// newMessageHandler serves a method with generated message types. The generated
// handler allocates the request, and an interceptor passes it to the Backend.
func (a *API) newMessageHandler(generated grpc.MethodDesc) func(context.Context, *Call) *apierror.Error {
	isWrite := isWriteMethod(generated.MethodName)
	callBackend := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		return a.Backend.CallMethod(ctx, info.FullMethod, request.(proto.Message))
	}
	return func(ctx context.Context, c *Call) *apierror.Error {
		decodeRequest := func(request any) error {
			defer c.Admission.EndStep()
			if err := chargeFormat(ctx, &c.Admission, c.format).Decode(c.Request, request.(proto.Message)); err != nil {
				return err
			}
			return nil
		}
		response, err := generated.Handler(nil, authn.WithCaller(ctx, c.batch.Caller), decodeRequest, callBackend)
		if err != nil {
			return apierror.From(err)
		}
		byteCount := response.(interface{ SizeVT() int }).SizeVT()
		if isWrite && c.MaxResponseBytes > 0 && byteCount > c.MaxResponseBytes {
			response, byteCount = abbreviateResponse(response, c.MaxResponseBytes)
		}
		// A write has taken effect, so its response must not be replaced by a refusal.
		if err := c.Admission.AddMemory(byteCount); err != nil && !isWrite {
			return err
		}
		if isWrite {
			ctx = context.WithoutCancel(ctx)
		}
		if err := startCodecStep(ctx, &c.Admission, c.format, byteCount); err != nil {
			return err
		}
		c.Response, err = c.format.Append(c.Response, response.(proto.Message))
		// JSON is larger than the size that was charged.
		if len(c.Response) > byteCount {
			if refusal := c.Admission.AddMemory(len(c.Response) - byteCount); refusal != nil && !isWrite {
				return refusal
			}
		}
		return apierror.From(err)
	}
}

// Invoke admits the call, and only then lets receiveRequest set c.Request. That must reserve the
// request's memory in c.Admission first. The response's memory is reserved until c.Release.
func (m *Method) Invoke(ctx context.Context, c *Call, receiveRequest func() *apierror.Error) (err *apierror.Error) {
	defer panics.ContainPanic(m.checks.Logger, func() { err = m.GetPanicError() })
	if c.Admission, err = m.admitCaller(ctx, c.batch.Caller); err != nil {
		return err
	}
	if err := receiveRequest(); err != nil {
		return err
	}
	if len(c.Request) > m.MaxRequestBytes {
		return NewRequestSizeError(m.MaxRequestBytes)
	}
	start := time.Now()
	if m.Class != admission.Check || len(c.Request) > maxUnscheduledCheckBytes {
		if err := startCodecStep(ctx, &c.Admission, c.format, len(c.Request)); err != nil {
			return err
		}
	}
	err = m.handle(ctx, c)
	c.Admission.EndStep()
	m.duration.Observe(time.Since(start).Seconds())
	return err
}

func (m *Method) admitCaller(ctx context.Context, caller *wire.Caller) (admission.Request, *apierror.Error) {
	switch m.Name {
	case "GetStatus", "StageNode", "ConfirmDisks", "AcceptDataLoss":
		// These methods refuse a credential by themselves, also without a quorum.
		if !m.checks.Validator.IsCredentialValid(caller, 0) {
			return m.checks.Admission.StartRequest(authn.RefusedSubject, m.Class)
		}
	}
	return m.checks.AdmitCaller(ctx, caller, m.Class)
}

// RunHandler authenticates and admits a call that is not one of a Method, and then
// runs it. Its context holds the caller and the admission.Request.
func (a *API) RunHandler(
	ctx context.Context, credentials authn.Credentials, class admission.Class, handler func(context.Context) error,
) (err *apierror.Error) {
	defer panics.ContainPanic(a.Checks.Logger, func() { err = check.ErrPanicked })
	caller, err := credentials.AuthenticateCaller(ctx)
	if err != nil {
		return err
	}
	request, err := a.Admission.StartRequest(caller.GetSubject(), class)
	defer request.Finish()
	if err != nil {
		return err
	}
	return apierror.From(handler(admission.WithRequest(authn.WithCaller(ctx, caller), &request)))
}

// NewRequestSizeError refuses a request of more than maxBytes.
func NewRequestSizeError(maxBytes int) *apierror.Error {
	return apierror.NewForField(apierror.LimitExceeded, "body", "exceeds the limit of %d bytes", maxBytes)
}
