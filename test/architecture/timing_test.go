package architecture

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"path"
	"testing"
	"time"
)

// timingRules lists the inequalities between timing constants on which the protocol depends. A constant is named by its
// package, also if it is not exported. toDuration converts one that counts ticks.
var timingRules = []struct{ inequality, reason string }{
	// Safety.
	{
		"lease.continuousHeldDuration + 2*lease.continuousHeldDuration/clock.driftDivisor < lease.continuousHonoredDuration",
		"a grantor honors a lease for longer than its holder uses it, if their clocks drift apart",
	},
	{"2*lease.mayFreezeHeldDuration <= lease.MaxHonoredDuration", "honoring also covers a caller's clock that stood still for a whole lease"},
	{"lease.continuousHonoredDuration <= lease.MaxHonoredDuration", "a restarted grantor waits for every lease that it has forgotten"},
	{"lease.MaxHonoredDuration == 800*time.Millisecond", "released versions request that duration, and wait only that long after a restart"},
	{"clock.maxAnchorAge <= lease.MaxHonoredDuration", "retained evidence trusts a caller's clock for no longer than a lease does"},
	{"3*clock.TickInterval <= clock.maxTickLead", "the lease clock can use the budgets of three ticks at one instant"},
	{"clock.maxTickLead <= toDuration(clock.deadTickCount-1)", "the lease clock stands still for as long as it can later gain"},
	{"protocol.timerMarginDivisor < clock.driftDivisor", "a timer fires after its deadline on the lease clock"},

	// The longest supported round trip. The other rules describe peers.BaseRoundTrip, and both of their sides grow with the extra delay.
	{"2*exchange.maxTimedDelay == peers.BaseRoundTrip", "the extra delay starts where the constants end"},
	{
		"2*(lease.continuousHeldDuration+peers.MaxExtraDelay)/clock.driftDivisor < lease.continuousHonoredDuration-lease.continuousHeldDuration",
		"a grantor also honors the longest lease for longer than its holder uses it",
	},
	{
		"lease.continuousHonoredDuration + peers.MaxExtraDelay <= lease.MaxHonoredDuration",
		"no measurement makes a lease outlast a restart wait",
	},
	{"lease.continuousHeldDuration + peers.MaxExtraDelay < check.maxLeaseAge", "a replica with the longest lease is ready"},
	{
		"witness.PollInterval + lease.continuousHeldDuration + peers.MaxExtraDelay < clock.preferredAgeLimit",
		"the evidence of a round is counted for as long as the longest lease is used",
	},
	{"peers.BaseRoundTrip + peers.MaxExtraDelay < clock.DefaultMaxUncertainty", "distance alone makes no interval too wide"},

	// Leases and subleases follow each other without a gap.
	{
		"2*toDuration(protocol.roundInterval) + 2*exchange.maxTimedDelay < lease.continuousHeldDuration",
		"a lease survives one lost round on the longest round trip",
	},
	{"lease.continuousHeldDuration <= lease.mayFreezeHeldDuration", "the rules for the shorter lease cover the longer one"},
	{"2*sublease.Interval <= sublease.MaxDuration", "a sublease survives one missed offer"},
	{
		"sublease.MaxDuration + toDuration(protocol.roundInterval) + 2*exchange.maxTimedDelay < lease.continuousHeldDuration",
		"the rest of a lease always covers a whole sublease",
	},
	{"toDuration(sequencer.tickEntryInterval) <= lease.maxProgressStep", "the lag behind an idle leader is counted in real time"},
	{"lease.sampleInterval + 2*exchange.maxTimedDelay < lease.maxLag", "distance alone is no lag"},
	{"toDuration(peers.RelayTimeout) + 2*exchange.maxTimedDelay < lease.maxLag", "a dead relay costs its check replicas no lease"},
	{"protocol.roundInterval < peers.RelayTimeout", "a live relay always has a recent reply"},
	{"lease.MaxHonoredDuration < lease.initialBackoff", "a back-off outlasts the lease that caused it"},
	{
		"2*lease.mayFreezeHeldDuration < lease.retainedRoundCount*exchange.minRequestInterval",
		"a holder remembers the round of every reply that can still give it a lease",
	},
	{"2*protocol.roundInterval < exchange.replyTimeout", "one lost reply removes no voter from the nearest quorum"},
	{"protocol.FlushInterval < clock.TickInterval", "a cooldown ends before the next tick"},

	// A replica refuses checks before they would be late, and no sooner.
	{"toDuration(exchange.maxRoundSilence) < lease.continuousHeldDuration", "a cut-off replica refuses before its lease ends"},
	{"lease.mayFreezeHeldDuration < toDuration(exchange.quorumTimeout)", "a replica with a lease has a quorum"},
	{"toDuration(exchange.quorumTimeout) < check.maxLeaseAge", "readiness by the clocks only adds the case of a pause"},
	{"2*exchange.maxTimedDelay < toDuration(exchange.maxApplyLag)", "the farthest replica does not count as lagging"},
	{"toDuration(exchange.maxApplyLag) < lease.maxLag", "a replica that lost its lease through lag refuses at once"},
	{"2*sequencer.maxQueueDelay < exchange.slowLag", "a bulk load alone makes no leader hand over"},
	{"2*lease.MaxHonoredDuration < waiters.Timeout", "a racing check outlasts the leases of two holders that fail in turn"},

	// Clock evidence.
	{
		"witness.PollInterval + lease.mayFreezeHeldDuration < clock.preferredAgeLimit",
		"the evidence of a round is counted for as long as its lease is used",
	},
	{"clock.preferredAgeLimit + clock.TickInterval + sublease.MaxDuration < evidence.Lifetime", "an estimate lasts until the next one"},
	{"toDuration(protocol.roundInterval) + 2*exchange.maxTimedDelay < clock.baselineTimeout", "every live voter's baseline arrives in time"},
	{"clock.DefaultMaxUncertainty < clock.maxBackwardStep", "uncertainty alone is no step"},

	// Memory images.
	{"continuity.maxLead + continuity.maxAnchorError < continuity.MaxGap", "a voter with fast timebases makes no correct peer seem behind"},
	{"2*(toDuration(protocol.heartbeatInterval)+exchange.maxTimedDelay) < continuity.maxAnchorError", "a healthy link renews its anchor"},
	{"witness.heartbeatInterval < continuity.maxAnchorError", "a pause of the replica alone leaves no lag"},
	{"continuity.MaxGap == clock.maxForwardStep", "the tracker rejects every witness that shows missed time"},
	{"2*election.RaftTimeout <= protocol.fenceDelay", "the slowest election costs no Raft ID"},
	{"protocol.fenceDelay < recovery.confirmationLifetime*protocol.recoveryInterval", "a voter that is fenced later gets the confirmation"},

	// Sync leases.
	{
		"synclease.HeldDuration + 2*synclease.HeldDuration/clock.driftDivisor < synclease.honoredDuration",
		"a grantor honors a sync lease for longer than its holder uses it, if their clocks drift apart",
	},
	{
		"lease.maxEndorsedHeldDuration + 2*lease.maxEndorsedHeldDuration/clock.driftDivisor < synclease.releaseDelay",
		"a pinned triple releases nothing during a read lease that an image has forgotten",
	},
	{"continuity.MaxGap + continuity.maxAnchorError < synclease.abandonmentDelay", "an image from before a confirmation is detected"},
	{"synclease.HeldDuration <= synclease.retainedRoundCount*toDuration(protocol.heartbeatInterval)", "every usable grant has a known round"},
	{
		"2*toDuration(protocol.heartbeatInterval) + 2*exchange.maxTimedDelay < synclease.maxLagRoundCount*toDuration(protocol.heartbeatInterval)",
		"distance alone excludes no voter",
	},

	// Elections and handovers.
	{"3*protocol.heartbeatInterval <= election.LeaderTimeout", "one lost heartbeat starts no election"},
	{"protocol.roundInterval < election.liveTimeout", "a live voter keeps its rank in the campaign order"},
	{"election.liveTimeout < election.LeaderTimeout", "a voter that failed with the leader has no rank"},
	{"4*exchange.maxTimedDelay <= toDuration(election.campaignSpacing)", "a pre-vote and a vote end before the next campaign"},
	{
		"election.LeaderTimeout + election.campaignDelay + 2*election.campaignSpacing < election.RaftTimeout",
		"three voters campaign in order before Raft's random timer fires",
	},
	{"election.LeaderTimeout < election.isolationTimeout", "a leader gives up only after its followers have"},
	{"protocol.roundInterval < election.successorTimeout", "a live successor always has a recent report"},
	{
		"peer.dialInterval + 2*(toDuration(protocol.roundInterval)+2*exchange.maxTimedDelay) <= toDuration(election.urgentDelay)",
		"a voter that returns causes no handover while the others learn of its links",
	},
	{"election.urgentDelay < election.placementDelay", "an urgent handover comes sooner"},
	{"election.RaftTimeout < election.firstRetryDelay", "Raft has abandoned a handover before it is retried"},
	{"lease.MaxHonoredDuration + clock.maxTickLead < toDuration(election.stallTimeout)", "one silent holder causes no handover"},
	{"election.ClocklessTimeout < protocol.clockWaitTimeout", "writes wait for the handover of a leader without a clock"},
	{"peer.readTimeout < toDuration(election.linkTimeout)", "the transport replaces a silent connection before its link counts as broken"},
	{"3*peer.heartbeatInterval < peer.readTimeout", "an idle connection stays open"},

	// Writes.
	{
		"toDuration(2*election.RaftTimeout+forwarder.resendInterval) + lease.MaxHonoredDuration < toDuration(forwarder.writeTimeout)",
		"a write outlasts the slowest election, a silent holder and one lost copy",
	},
	{"protocol.FlushInterval <= protocol.entryInterval", "a backlog shortens the interval between entries"},
	{"toDuration(sequencer.maxQueueDelay) + 2*exchange.maxTimedDelay < lease.maxLag", "a bulk load costs the farthest replica no lease"},
	{"sequencer.maxSharedQueueDelay <= exchange.maxApplyLag", "a bulk load beside other writes makes no replica refuse checks"},
	{"sequencer.stallTimeout < forwarder.batchResendInterval", "a hung replica causes no batch to be sent again"},
	{"protocol.maxPacedSilence < sequencer.stallTimeout", "bulk writes wait less for a dead replica than for a hung one"},
	{"lease.MaxHonoredDuration + clock.maxTickLead < toDuration(sequencer.shedDelay)", "one silent holder causes no grant to be refused"},
	{"protocol.entryInterval + 4*exchange.maxTimedDelay < toDuration(sequencer.throughputPeriod)", "distance alone limits no write"},
	{
		"toDuration(2*protocol.receiptInterval+protocol.roundInterval) + 2*exchange.maxTimedDelay < toDuration(forwarder.resendInterval)",
		"a slow write is not sent again, even if one receipt is lost",
	},
	{"forwarder.batchResendInterval < forwarder.writeTimeout", "a lost batch is sent again before it fails"},
}

func TestTimingConstantsSatisfyTheirInequalities(t *testing.T) {
	constants := collectConstants(t)
	for _, rule := range timingRules {
		t.Run(rule.inequality, func(t *testing.T) {
			expression, err := parser.ParseExpr(rule.inequality)
			comparison, isBinary := expression.(*ast.BinaryExpr)
			if err != nil || !isBinary {
				t.Fatalf("expected a comparison; parse error: %v", err)
			}
			left := constants.evaluateExpression(t, "", comparison.X)
			right := constants.evaluateExpression(t, "", comparison.Y)
			if !constant.Compare(left, comparison.Op, right) {
				t.Errorf("%v %v %v is false; it ensures that %s", left, comparison.Op, right, rule.reason)
			}
		})
	}
}

// constantTable holds the expressions of top-level constants by PACKAGE.NAME.
type constantTable map[string]ast.Expr

func collectConstants(t *testing.T) constantTable {
	table := constantTable{}
	for name, unit := range map[string]time.Duration{"Millisecond": time.Millisecond, "Second": time.Second, "Minute": time.Minute} {
		table["time."+name] = &ast.BasicLit{Kind: token.INT, Value: fmt.Sprint(unit.Nanoseconds())}
	}
	for directory, files := range parsePackages(t) {
		for _, file := range files {
			for _, declaration := range file.Decls {
				if group, isGroup := declaration.(*ast.GenDecl); isGroup && group.Tok == token.CONST {
					table.addConstants(path.Base(directory), group)
				}
			}
		}
	}
	return table
}

func (c constantTable) addConstants(packageName string, group *ast.GenDecl) {
	for _, spec := range group.Specs {
		if values, isValue := spec.(*ast.ValueSpec); isValue {
			for index, value := range values.Values {
				c[packageName+"."+values.Names[index].Name] = value
			}
		}
	}
}

// evaluateExpression returns the integer value of an expression in the package packageName.
func (c constantTable) evaluateExpression(t *testing.T, packageName string, expression ast.Expr) constant.Value {
	switch node := expression.(type) {
	case *ast.BasicLit:
		return constant.MakeFromLiteral(node.Value, node.Kind, 0)
	case *ast.ParenExpr:
		return c.evaluateExpression(t, packageName, node.X)
	case *ast.SelectorExpr:
		return c.evaluateExpression(t, fmt.Sprint(node.X), node.Sel)
	case *ast.Ident:
		if definition, found := c[packageName+"."+node.Name]; found {
			return c.evaluateExpression(t, packageName, definition)
		}
	case *ast.CallExpr:
		// Any other call in a constant is a conversion.
		argument := c.evaluateExpression(t, packageName, node.Args[0])
		if fmt.Sprint(node.Fun) == "toDuration" {
			return constant.BinaryOp(argument, token.MUL, c.evaluateExpression(t, "clock", ast.NewIdent("TickInterval")))
		}
		return argument
	case *ast.BinaryExpr:
		operator := node.Op
		if operator == token.QUO {
			operator = token.QUO_ASSIGN // Selects integer division.
		}
		return constant.BinaryOp(c.evaluateExpression(t, packageName, node.X), operator, c.evaluateExpression(t, packageName, node.Y))
	}
	t.Fatalf("%v in package %q is no integer constant", expression, packageName)
	return nil
}
