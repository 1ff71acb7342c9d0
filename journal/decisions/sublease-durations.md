# The durations of subleases

A parent sends a [sublease](subleases.md) at each interval, and every write waits out its duration. The difference of the two is the
delay that a sublease can suffer without a gap, in which checks are forwarded. That delay includes the anchor's way to the parent, so it is
a round trip, plus the time until the parent's turn comes to this agent. The interval sets the parent's packets.

## In the simulator

`TestDeadAgentsAddNothingToAWrite`, with an interval of 15 ms. `-agent-jitter` adds a uniform delay each way.

| Duration | Write p99 in ms; 123 without agents | Local, no jitter | Up to 10 ms | Up to 20 ms |
|---|---|---|---|---|
| 25 ms | 148 | 100% | 90% | 48% |
| 35 ms | 158 | 100% | 100% | 92% |
| 50 ms | 173 | 100% | 100% | 100% |

A write pays the whole duration, not the mean remainder of 27 ms that was expected, because all holders delay their reports alike.

## On separate machines

`grantd_agent_sublease_delay_seconds` of one agent on each of 100 machines, in the run of [agent-scaling](../measurements/agent-scaling.md), at 15 and 35 ms:

| Site, and agents of each parent | Delay up to 10 ms | 20 ms | 30 ms | Local checks |
|---|---|---|---|---|
| c, 200 | 96.9% | 99.9% | 99.96% | 99.9% |
| b, 200 | 89.7% | 99.0% | 99.6% | 99.5% |
| a, 200 | 52.8% | 97.6% | 99.5% | 99.0% |
| a, 400 after the death of a parent | 30.6% | 93.3% | 98.9% | 96.7%, with the failover |

## Choice

15 and 35 ms. They were the starting values, and the measurement came after the implementation, but it supports them: with a margin of 10 ms,
half of site a's subleases would leave a gap, and a margin of 30 ms would gain under 1% of the checks for 10 ms on every write.

Not tried: another interval, a duration that follows the measured delay, and promising only the keys that no uncommitted entry touches,
which would hide the duration behind the commit round.
