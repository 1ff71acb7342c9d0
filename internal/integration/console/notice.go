package console

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	pb "polaris.example/grantd/api/grantdv1"
)

// liveUpdateHeader marks a request of the script, which must not consume the notice of another tab.
const liveUpdateHeader = "Grantd-Live-Update"

// notice is the outcome of a form. A cookie carries it to the next page, which deletes it, so no URL or reload repeats it.
type notice struct {
	Text string
	// IsWarning marks a write that matched nothing, or left a member in its group through another.
	IsWarning bool
}

const noticeCookieName = "grantd-notice"

// redirectWithNotice ends a successful form submission.
func (p *page) redirectWithNotice(target string, outcome notice) {
	values := url.Values{"text": {fmt.Sprintf("%.500s", outcome.Text)}, "warning": {strconv.FormatBool(outcome.IsWarning)}}
	_ = p.noticeCookie.setValue(p.writer, p.request, values.Encode()) // The truncated text fits.
	http.Redirect(p.writer, p.request, target, http.StatusSeeOther)
}

func (p *page) consumeNotice() {
	if p.request.Method == http.MethodGet && p.request.Header.Get(liveUpdateHeader) == "" {
		values, _ := url.ParseQuery(p.noticeCookie.getValue(p.request)) // A damaged cookie has no text.
		p.Notice = notice{values.Get("text"), values.Get("warning") == "true"}
		p.noticeCookie.deleteChunks(p.writer, p.request, 0)
	}
}

// describeResult says what the write has ended, or else summary.
func describeResult(summary string, result *pb.WriteResult) notice {
	removal := result.GetRemoval()
	if removal.GetDescription() == "" {
		return notice{Text: summary}
	}
	return notice{capitalizeText(rewordMessage(removal.GetDescription())) + ".", !removal.GetMatched() || len(removal.GetRemainingPath()) > 0}
}
