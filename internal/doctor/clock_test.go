package doctor

import (
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
)

func TestDiagnoseAnIntervalThatCoversAStep(t *testing.T) {
	for step, expectedCount := range map[time.Duration]int{-time.Second: 1, 100 * time.Millisecond: 0, 4 * time.Second: 1} {
		input := newHealthyInput()
		now, a1 := model.Time(input.Now.UnixNano()), input.Observations[0].Status
		a1.Interval = model.Interval{Earliest: now.Add(min(step, 0)), Latest: now.Add(max(step, 0))}.ToProto()
		for _, node := range a1.Nodes {
			node.Interval = model.Interval{Earliest: now.Add(step), Latest: now.Add(step)}.ToProto()
		}
		findings := Diagnose(input).Findings
		if len(findings) != expectedCount || expectedCount > 0 && findings[0].Code != "step_unconfirmed" {
			t.Errorf("a step of %v yields the findings %v, expected step_unconfirmed %d times", step, findings, expectedCount)
		}
	}
}

func TestSteppedWitnessesStopTheClusterOnlyIfNoNodeIsReady(t *testing.T) {
	for stepCount, expected := range map[int]string{stepQuorum: "the other nodes serve", 5: "the cluster refuses"} {
		input := newHealthyInput()
		for _, observation := range input.Observations[:stepCount] {
			observation.Status.Ready = false
			observation.Status.Error = evidence.NewRefusal(apierror.ClockDisagreement, evidence.CauseStep, "message").ToProto()
		}
		findings := Diagnose(input).Findings
		if len(findings) != 1 || findings[0].Code != "witnesses_stepped" || !strings.Contains(findings[0].Cause, expected) {
			t.Errorf("%d stepped witnesses yield the findings %v, expected witnesses_stepped with %q", stepCount, findings, expected)
		}
	}
}

// The decision intervals cover both times, but only three witnesses agree.
func TestOutvotedWitnessesLowerTheToleratedFailures(t *testing.T) {
	input := newHealthyInput()
	now := model.Time(input.Now.UnixNano())
	for _, observation := range input.Observations {
		observation.Status.Interval = model.Interval{Earliest: now, Latest: now.Add(time.Second)}.ToProto()
		for index, node := range observation.Status.Nodes {
			witnessed := now.Add(time.Duration(index%2) * time.Second)
			node.Interval = model.Interval{Earliest: witnessed, Latest: witnessed}.ToProto()
		}
	}
	if diagnosis := Diagnose(input); diagnosis.ToleratedFailureCount == nil || *diagnosis.ToleratedFailureCount != 0 {
		t.Errorf("the tolerance is %q, expected no tolerated failure", diagnosis.DescribeTolerance())
	}
}

func TestDiagnoseIgnoredIndependentCallers(t *testing.T) {
	input := newHealthyInput()
	input.Observations[0].Status.IndependentCallersIgnored = true
	findings := Diagnose(input).Findings
	if len(findings) != 1 || findings[0].Code != "independent_callers_ignored" || findings[0].Severity != Warning {
		t.Errorf("the findings are %v, expected the warning independent_callers_ignored", findings)
	}
}

func TestDiagnoseAFreezeOfAContinuousMachine(t *testing.T) {
	input := newHealthyInput()
	input.Observations[0].Status.FreezeDetected = true
	if findings := Diagnose(input).Findings; len(findings) != 1 || findings[0].Code != "freeze_detected" || findings[0].Severity != Critical {
		t.Errorf("the findings are %v, expected the critical freeze_detected", findings)
	}
}

func TestAdviceAfterAFreezeRequiresFourVoters(t *testing.T) {
	input := newHealthyInput()
	input.Observations[0].Status.FreezeDetected = true
	action := Diagnose(input).Findings[0].NextStep
	if !strings.Contains(action, "four voters") || !strings.Contains(action, "confirm-disks") {
		t.Errorf("the action is %q, expected that it names four voters and confirm-disks", action)
	}
}
