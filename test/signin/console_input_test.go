//go:build integration

package signin

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// doubleClickGap is the time between the two clicks of a slow double click.
const doubleClickGap = 400 * time.Millisecond

// consoleSession is a browser that is signed in to the dev console as a subject of its own.
type consoleSession struct {
	*browser
	*fixture
	subject string
	isPhone bool
}

// runOnEachDevice runs test with a mouse at desktop width, and with a touch screen at phone width.
func runOnEachDevice(t *testing.T, test func(*testing.T, *consoleSession)) {
	harness.RunInParallel(t)
	for name, isPhone := range map[string]bool{"desktop": false, "phone": true} {
		t.Run(name, func(t *testing.T) { test(t, startConsoleSession(t, harness.GetSharedCluster(t), isPhone)) })
	}
}

func startConsoleSession(t *testing.T, cluster *devcluster.Cluster, isPhone bool) *consoleSession {
	s := &consoleSession{
		browser: startBrowser(t, cluster), fixture: &fixture{cluster: cluster}, subject: "user:" + newUniqueName(), isPhone: isPhone,
	}
	if isPhone {
		s.runSteps(chromedp.EmulateViewport(390, 844, chromedp.EmulateMobile, chromedp.EmulateTouch))
	}
	s.signInToDevConsole()
	return s
}

func (s *consoleSession) signInToDevConsole() {
	keyURL, err := s.cluster.GetConsoleURL("a1")
	harness.RequireNoError(s.t, err)
	s.deleteCookie("grantd-dev-identity-0")
	s.openURL(keyURL)
	s.submitDevSignIn()
}

func (s *consoleSession) deleteCookie(name string) {
	_, err := chromedp.Call(s.ctx, network.DeleteCookies, network.DeleteCookiesParams{Name: name, URL: s.getDevURL(0, "")})
	harness.RequireNoError(s.t, err)
}

func (s *consoleSession) submitDevSignIn() {
	s.runSteps(chromedp.Click(chromedp.CSS("summary")))
	evaluateScript[string](s.browser, fmt.Sprintf(`document.querySelector("input[name=subject]").value = %q`, s.subject))
	s.clickAndLoad("details button")
}

type point struct{ X, Y float64 }

// findTarget waits until an element accepts input, scrolls it into view, and returns its center.
func (s *consoleSession) findTarget(selector string) point {
	s.t.Helper()
	s.waitUntilTrue(fmt.Sprintf(`getComputedStyle(document.querySelector(%q)).pointerEvents !== "none"`, selector))
	return evaluateScript[point](s.browser, fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({block: "nearest", inline: "nearest"});
		const box = element.getBoundingClientRect();
		({X: box.x + box.width / 2, Y: box.y + box.height / 2})
	}`, selector))
}

func (s *consoleSession) waitUntilTrue(expression string) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		if isTrue, err := runAction(s.browser, chromedp.Evaluate[bool](expression)); !isTrue {
			return fmt.Errorf("expected %s (%w); the page says:\n%s", expression, err, s.getText("body"))
		}
		return nil
	})
}

// newPress returns a click or a tap on whatever is at target.
func (s *consoleSession) newPress(target point) chromedp.Action[chromedp.Void] {
	if !s.isPhone {
		return chromedp.MouseClickXY(target.X, target.Y)
	}
	return chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		return errors.Join(
			sendTouchEvent(ctx, input.DispatchTouchEventParams{
				Type: input.DispatchTouchEventTypeTouchStart, TouchPoints: []*input.TouchPoint{{X: target.X, Y: target.Y}},
			}),
			sendTouchEvent(ctx, input.DispatchTouchEventParams{Type: input.DispatchTouchEventTypeTouchEnd, TouchPoints: []*input.TouchPoint{}}),
		)
	})
}

// sendTouchEvent waits only briefly for the acknowledgement, which an event does not get if a page load replaces its page.
func sendTouchEvent(ctx context.Context, event input.DispatchTouchEventParams) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if _, err := chromedp.Call(ctx, input.DispatchTouchEvent, event); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// pressAndSettle presses at target, and waits long enough for a write that this might cause.
func (s *consoleSession) pressAndSettle(target point) {
	s.t.Helper()
	s.runSteps(s.newPress(target))
	time.Sleep(500 * time.Millisecond)
}

// doubleClick presses twice at one point. The second press reaches the page that the first one loads.
func (s *consoleSession) doubleClick(selector string) {
	s.t.Helper()
	target := s.findTarget(selector)
	ctx, cancel := context.WithTimeout(s.ctx, harness.Timeout)
	defer cancel()
	_, err := chromedp.RunResponse(ctx, s.newPress(target))
	harness.RequireNoError(s.t, err)
	s.pauseAnimationsAt(doubleClickGap)
	s.pressAndSettle(target)
	s.skipActivationDelay()
}

// pauseAnimationsAt shows the page as it is at age, however late a busy machine runs the next step.
func (s *consoleSession) pauseAnimationsAt(age time.Duration) {
	s.t.Helper()
	evaluateScript[bool](s.browser, fmt.Sprintf(`{
		for (const animationName of ["none", ""]) {
			for (const element of document.querySelectorAll("button, .button")) {
				element.style.animationName = animationName;
			}
			for (const animation of document.getAnimations()) {
				animation.pause();
				animation.currentTime = %d;
			}
		}
		true
	}`, age.Milliseconds()))
}

// createRequests returns count requesters, each with one request that waits for the session's subject.
func (s *consoleSession) createRequests(count int) (requesters []string) {
	name := newUniqueName()
	arguments := []string{"entitlement", "create", name, "read", "db/**", "--approver", s.subject}
	for index := range count {
		requesters = append(requesters, fmt.Sprintf("user:%s-%d", name, index))
		arguments = append(arguments, "--requester", requesters[index])
	}
	s.runAsAdmin(s.t, arguments...)
	for _, requester := range requesters {
		_, err := s.dialElevation(s.t, requester).RequestAccess(harness.NewContext(s.t),
			&pb.RequestAccessRequest{OperationId: client.NewOperationID(), Entitlement: name, AllActions: true, Justification: "incident"})
		harness.RequireNoError(s.t, err)
	}
	return requesters
}

// requireRequestStates compares the states of the requests of subjects, in order.
func (s *consoleSession) requireRequestStates(subjects []string, expected string) {
	s.t.Helper()
	var states []string
	for _, subject := range subjects {
		for _, request := range s.listRequests(s.t, subject) {
			states = append(states, request.GetState().String())
		}
	}
	if actual := strings.Join(states, " "); actual != expected {
		s.t.Fatalf("the requests are %s, expected %s; the page says:\n%s", actual, expected, s.getText("main"))
	}
}

func (s *consoleSession) createGrant(resource string) (grantID string) {
	return findMatch(s.t, `"grant_id":"(\w+)"`,
		s.runAsAdmin(s.t, "grant", s.subject, "deploy", resource, "--ttl", "8h", "--delegation-depth", "2", "--json"))
}

func (s *consoleSession) requireCheckReason(subject, resource, expected string) {
	s.t.Helper()
	requireText(s.t, harness.RunCommand(s.t, "check", subject, "deploy", resource, "--json", "--directory", s.cluster.Directory).Stdout,
		fmt.Sprintf(`"reason":%q`, expected))
}

func TestDoubleClickReviewsOneRequest(t *testing.T) {
	runOnEachDevice(t, func(t *testing.T, s *consoleSession) {
		requesters := s.createRequests(4)
		s.openURL(s.getDevURL(0, "approvals"))
		s.doubleClick(".review .primary")
		s.requireRequestStates(requesters, "ACTIVE PENDING PENDING PENDING")

		target := s.findTarget(".review .primary")
		s.runSteps(s.newPress(target))
		s.pressAndSettle(target)
		s.waitForText(".notice", "approved")
		s.requireRequestStates(requesters, "ACTIVE ACTIVE PENDING PENDING")

		_, err := chromedp.Call(s.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true})
		harness.RequireNoError(t, err)
		s.openURL(s.getDevURL(0, "approvals"))
		s.doubleClick(".review .danger")
		s.requireRequestStates(requesters, "ACTIVE ACTIVE DENIED PENDING")
	})
}

func TestDoubleClickRevokesOneGrantAfterConfirmation(t *testing.T) {
	runOnEachDevice(t, func(_ *testing.T, s *consoleSession) {
		s.createGrant("first")
		s.createGrant("second")
		s.openURL(s.getDevURL(0, ""))
		s.doubleClick("#grants .danger")
		s.requireCheckReason(s.subject, "second", "ALLOWED")
		s.requireCheckReason(s.subject, "first", "ALLOWED")
		s.waitForText("#confirmation", s.subject, "first")
		s.doubleClick("#confirmation .danger")
		s.waitForText(".notice", "Revoked the grant")
		s.requireCheckReason(s.subject, "first", "REVOKED")
		s.requireCheckReason(s.subject, "second", "ALLOWED")
	})
}

func TestFirstRevokeButtonIsForTheGrantInTheURL(t *testing.T) {
	runOnEachDevice(t, func(t *testing.T, s *consoleSession) {
		grantee, grandchild := s.subject+"-grantee", s.subject+"-job"
		childID := s.delegateGrant(t, s.subject, s.createGrant("app/**"), grantee, "app/web/**", "1")
		s.delegateGrant(t, grantee, childID, grandchild, "app/web/canary", "0")
		s.openURL(s.getDevURL(0, "grants/"+childID))
		s.clickAndLoad(".tree .danger")
		s.requireCheckReason(s.subject, "app/web", "ALLOWED")
		s.requireCheckReason(grantee, "app/web", "ALLOWED")
		s.waitForText("#confirmation", grantee, "app/web/**", grandchild)
		s.saveScreenshot("revoke-" + path.Base(t.Name()))
		s.clickAndLoad("#confirmation .danger")
		s.waitForText(".tree .selected", grantee, "revoked")
		s.requireCheckReason(s.subject, "app/web", "ALLOWED")
		s.requireCheckReason(grantee, "app/web", "REVOKED")
	})
}

func TestLiveUpdateMovesNoRequestUnderThePointer(t *testing.T) {
	runOnEachDevice(t, func(t *testing.T, s *consoleSession) {
		requesters := s.createRequests(2)
		s.openURL(s.getDevURL(0, "approvals"))
		target := s.findTarget(".review .primary")
		_, err := s.dialElevation(t, requesters[0]).CancelRequest(harness.NewContext(t),
			&pb.ReviewRequest{OperationId: client.NewOperationID(), RequestId: s.listRequests(t, requesters[0])[0].GetRequestId()})
		harness.RequireNoError(t, err)
		requesters = append(requesters, s.createRequests(1)...)
		s.waitForText("#live", requesters[2])
		s.findTarget(".review .primary")
		s.saveScreenshot("ended-" + path.Base(t.Name()))
		s.pressAndSettle(target)
		s.requireRequestStates(requesters, "CANCELED PENDING PENDING")

		// A comment neither stops the updates nor is lost by one.
		const nextForm = ".review:has(.primary:enabled)"
		s.runSteps(chromedp.SendKeys(chromedp.CSS(nextForm+" input[name=reason]"), "agreed"))
		s.waitForText("#live", s.createRequests(1)[0])
		s.clickAndLoad(nextForm + " .primary")
		s.requireRequestStates(requesters, "CANCELED ACTIVE PENDING")
		requireText(t, s.listRequests(t, requesters[1])[0].GetApprovals()[0].GetReason(), "agreed")
	})
}

func TestBackAndSendIsARetry(t *testing.T) {
	runOnEachDevice(t, func(t *testing.T, s *consoleSession) {
		name := newUniqueName()
		s.runAsAdmin(t, "entitlement", "create", name, "read", "db/**", "--requester", s.subject, "--approver", "user:bob")
		s.requestAccess(name, "5m", "incident")
		s.navigateBack(1, "Request "+name)
		s.setValues("ttl", "5m", "justification", "incident")
		s.clickAndLoad(".fields button")
		s.requireRequestStates([]string{s.subject}, "PENDING")

		// A form that is opened anew is a new request. Canceling it needs a confirmation.
		s.requestAccess(name, "5m", "incident")
		s.doubleClick("#requests .end :is(a, button)")
		s.requireRequestStates([]string{s.subject}, "PENDING PENDING")
		s.doubleClick("#confirmation .danger")
		s.requireRequestStates([]string{s.subject}, "PENDING CANCELED")
	})
}

func TestExplanationChecksNamesAsTyped(t *testing.T) {
	runOnEachDevice(t, func(_ *testing.T, s *consoleSession) {
		s.createGrant("app")
		for _, name := range []string{"action", "resource"} {
			query := url.Values{"subject": {s.subject}, "action": {"deploy"}, "resource": {"app"}}
			s.openURL(s.getDevURL(0, "explain?"+query.Encode()))
			requireText(s.t, s.getText("#verdict"), "Allowed")
			s.typeText(name, query.Get(name)+" ")
			s.clickAndLoad(".filters button")
			requireText(s.t, s.getText("main"), "Refused",
				fmt.Sprintf(`The %s "%s " starts or ends with white space`, name, query.Get(name)))
		}
	})
}

func TestClusterPageIsCurrentOrSaysThatItIsNot(t *testing.T) {
	harness.RunInParallel(t)
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	sessions := []*consoleSession{startConsoleSession(t, cluster, false), startConsoleSession(t, cluster, true)}
	for _, s := range sessions {
		s.openURL(s.getDevURL(0, "cluster"))
		s.waitForText("#live", "Ready")
		evaluateScript[bool](s.browser, `getSelection().selectAllChildren(document.querySelector(".nodes td strong")), true`)
	}
	for _, node := range []string{"b1", "b2", "c1"} {
		harness.RequireNoError(t, cluster.Kill(t.Context(), node))
	}
	for _, s := range sessions {
		s.waitForText("#live", "Refusing", "2 of 5")
		requireText(t, evaluateScript[string](s.browser, "getSelection().toString()"), "a1")
	}
	// A paused replica leaves the page's request unanswered. The warning must be visible wherever the page is scrolled to.
	harness.RequireNoError(t, cluster.Pause(t.Context(), "a1"))
	for _, s := range sessions {
		s.waitUntilTrue(`{
			scrollTo(0, document.body.scrollHeight);
			const box = document.getElementById("stale").getBoundingClientRect();
			box.height > 0 && box.top >= 0 && box.bottom <= innerHeight
		}`)
	}
	sessions[1].saveScreenshot("stale-phone")
	harness.RequireNoError(t, cluster.Resume(t.Context(), "a1"))
	for _, s := range sessions {
		s.waitUntilTrue(`document.getElementById("stale").hidden`)
	}
}
