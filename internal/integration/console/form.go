package console

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/duration"
	"polaris.example/grantd/internal/model/apierror"
)

// nextField holds the page to which a form returns.
const nextField = "next"

type inputKind string

const (
	textInput inputKind = "text"
	// nameInput holds a name that is matched exactly, and linesInput one on each line.
	nameInput     inputKind = "name"
	linesInput    inputKind = "lines"
	checkboxInput inputKind = "checkbox"
	hiddenInput   inputKind = "hidden"
)

type input struct {
	Kind              inputKind
	Name, Label, Hint string
	// Value is the default, until renderForm replaces it with what was submitted.
	Value                        string
	IsRequired, IsWide, HasFocus bool
}

// GetRowCount returns the height of a linesInput, at which it hides no line of a usual value.
func (i input) GetRowCount() int {
	const maxRowCount = 20
	return min(strings.Count(i.Value, "\n")+2, maxRowCount)
}

// GetTextareaContent returns Value for a textarea, from which a browser drops one leading line break.
func (i input) GetTextareaContent() string {
	if strings.IndexAny(i.Value, "\r\n") == 0 {
		return "\n" + i.Value
	}
	return i.Value
}

// fact is a labeled value that a form shows above its inputs.
type fact struct{ Label, Value string }

// note is a consequence of a write, with an optional link to what it concerns.
type note struct{ Text, LinkLabel, LinkURL string }

// form is the view of a page that runs one write.
type form struct {
	Title, Description string
	Facts              []fact
	Notes              []note
	// Entitlement, Request and Revocation are optional descriptions of the write's target.
	Entitlement *pb.Entitlement
	Request     *pb.AccessRequest
	Revocation  *treeNode
	Inputs      []input
	SubmitLabel string
	// HasVersion marks a form that submits the version of what it shows. After Back, the browser must
	// not restore typed values, which would then be submitted for a newer version.
	HasVersion bool
	// IsBlocked marks a form whose write would be refused. It has no inputs and no button, and its notes say what to do.
	IsBlocked bool

	// The other fields are set by renderForm.
	OperationID, NextURL       string
	ReauthenticationURL        string
	IsRemoval, HasInvalidInput bool
}

// formHandler serves a form at one path: GET shows it, with any values in the query, and POST runs its write.
type formHandler struct {
	// describeForm returns a form even with an error if it can, so that an outage discards no typed value.
	describeForm func(*page) (*form, error)
	runWrite     func(p *page, operationID string) (*pb.WriteResult, error)
	// nameFields are the inputs in which a space can be a mistyped separator.
	nameFields []string
	// findDoubts optionally lists further values that need a confirmation.
	findDoubts func(*page) []doubt
	// summary is the notice of a removal whose result does not describe itself.
	summary string
	// describeOutcome is required for a form with an operation ID, whose result may be that of an earlier submission.
	describeOutcome func(*page, *pb.WriteResult) (notice, error)
	// isRemoval marks a write that only ends access. Each submission runs it anew, so that it never reports an earlier outcome.
	isRemoval bool
	// namesTarget marks another write that has no further effect when it is repeated.
	namesTarget bool
}

func (h formHandler) needsFormID() bool { return !h.isRemoval && !h.namesTarget }

var reasonInput = input{Kind: textInput, Name: "reason", Label: "Reason", Hint: "Optional. It is kept in the audit trail.", IsWide: true}

func newHiddenInput(name, value string) input {
	return input{Kind: hiddenInput, Name: name, Value: value}
}

// newConfirmation returns a form that shows and submits the fields of the URL with the given names, and asks for a reason.
func (b formBuilder) newConfirmation(title, description, submitLabel string, names ...string) *form {
	view := &form{Title: title, Description: description, SubmitLabel: submitLabel, Facts: b.listFacts(names...), Inputs: []input{reasonInput}}
	for _, name := range names {
		view.Inputs = append(view.Inputs, newHiddenInput(name, ""))
	}
	return view
}

func (b formBuilder) listFacts(names ...string) (facts []fact) {
	for _, name := range names {
		if value := b.GetField(name); value != "" {
			facts = append(facts, fact{capitalizeText(formatLabel(name)), value})
		}
	}
	return facts
}

func (p *page) getReason() string { return p.getTrimmedField(reasonInput.Name) }

// showForm keeps the form's operation ID in the URL, so that the browser's Back returns to the same ID.
func (h formHandler) showForm(p *page) error {
	query := p.request.URL.Query()
	if h.needsFormID() && !p.isInRetryWindow(query.Get(operationIDField)) {
		query.Set(operationIDField, p.newOperationID())
		http.Redirect(p.writer, p.request, p.request.URL.EscapedPath()+"?"+query.Encode(), http.StatusSeeOther)
		return nil
	}
	return h.renderForm(p, query.Get(operationIDField), nil)
}

func (h formHandler) submitForm(p *page) (err error) {
	var result *pb.WriteResult
	formID, write := p.GetField(operationIDField), func(operationID string) (*pb.WriteResult, error) { return h.runWrite(p, operationID) }
	if err := p.checkDoubts(h); err != nil {
		return h.renderForm(p, formID, err)
	}
	if h.needsFormID() {
		result, err = runFormWrite(formID, write)
	} else {
		result, err = p.runWrite(write)
	}
	outcome := describeResult(h.summary, result)
	if err == nil && h.describeOutcome != nil {
		outcome, err = h.describeOutcome(p, result)
	}
	if failure := apierror.From(err); failure != nil {
		return h.renderForm(p, p.chooseNextFormID(formID, failure), describeFormFailure(failure))
	}
	p.redirectWithNotice(sanitizeNext(p.GetField(nextField)), outcome)
	return nil
}

func (h formHandler) renderForm(p *page, formID string, submissionError error) error {
	view, err := h.describeForm(p)
	if err = cmp.Or(submissionError, err); view == nil {
		return err
	}
	p.Failure = apierror.From(err)
	view.OperationID = formID
	view.NextURL = sanitizeNext(p.GetField(nextField))
	view.ReauthenticationURL = formatReauthenticationURL(p.GetRetryURL(), formID)
	view.IsRemoval = h.isRemoval
	focusIndex := slices.IndexFunc(view.Inputs, func(i input) bool { return i.HasFocus })
	if err != nil {
		focusIndex = slices.IndexFunc(view.Inputs, func(i input) bool { return i.Kind != hiddenInput && p.IsInvalid(i.Name) })
		view.HasInvalidInput = focusIndex >= 0
	}
	for index := range view.Inputs {
		i := &view.Inputs[index]
		// A submitted form has its reason input, but no checkbox that is cleared.
		if p.request.Form.Has(i.Name) || i.Kind == checkboxInput && p.request.Form.Has(reasonInput.Name) {
			i.Value = p.GetField(i.Name)
		}
		if i.Kind == textInput && strings.ContainsAny(i.Value, "\r\n") {
			i.Kind = linesInput // A browser removes the line breaks from the value of an input.
		}
		i.HasFocus = index == focusIndex
	}
	if p.doubtsHash != "" {
		view.Inputs = append(view.Inputs, newHiddenInput(confirmedDoubtsField, p.doubtsHash))
	}
	return p.renderResult("form", view, err)
}

// formatReauthenticationURL returns a sign-in that leads back to formURL with formID, because a refused ID would be refused again.
func formatReauthenticationURL(formURL, formID string) string {
	path, rawQuery, _ := strings.Cut(formURL, "?")
	query, _ := url.ParseQuery(rawQuery) // ParseForm has accepted it.
	query.Set(operationIDField, formID)
	return formatURL("sign-in", "reauthenticate", "1", nextField, path+"?"+query.Encode())
}

// describeFormFailure rewords the refusals of an operation ID, which a person at a browser never sees.
func describeFormFailure(failure *apierror.Error) *apierror.Error {
	const advice = "Nothing was sent now. Go back to see the earlier result, or send this form again as a new one."
	switch failure.Reason {
	case apierror.RetryWindowClosed:
		return apierror.New(failure.Reason, "This form is too old for the cluster to know whether it was sent before. %s", advice)
	case apierror.OperationIDReused:
		return apierror.New(failure.Reason, "This form was already sent with other values. %s", advice)
	default:
		return failure
	}
}

// parseDurationField returns nil for an absent field, and refuses a blank one.
func parseDurationField(values url.Values, name string) (*durationpb.Duration, error) {
	if !values.Has(name) {
		return nil, nil
	}
	text := strings.TrimSpace(values.Get(name))
	if text == "" {
		return nil, apierror.NewInvalid(name, "must not be empty")
	}
	length, err := duration.Parse(text)
	if err != nil {
		return nil, apierror.NewInvalid(name, "%v", err)
	}
	if 0 < length && length < time.Second {
		return nil, apierror.NewInvalid(name, `%q is less than one second; the unit for minutes is "m"`, text)
	}
	return durationpb.New(length), nil
}
