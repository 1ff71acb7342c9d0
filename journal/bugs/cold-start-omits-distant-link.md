# A cold start at distant sites did not wait for a link, and two faults then prevented an election

**Partly fixed.** A model found it with seed 9,008,400,002 of the simulator. It gives no wrong answer.

- **Symptom.** Six voters, 400 ms apart, lost their first leader and another voter 53 ms after the election of a cold start. The other four elected no leader.
- **Cause.** When a voter agrees to a cold start, it trusts the voters whose links have connected. It waits for the links that are still connecting, for 1 s plus eight times the measured extra delay.
  Only lease rounds measure that delay, so it is 0 once all voters have restarted. The link between c2 and a2 took longer than 1 s, and c2 ignored a2 until the first commit, which never came.
  c2 had the longest log, so it was the only possible leader, and it needed the vote of a2.
- **Fix.** In a cold start, a voter waits for at least 2 s. That covers the three round trips of a link at the longest supported distance, and ends before the attempt's timeout of 3 s.
- **What remains.** A link that is broken during the cold start is not trusted either. If two voters then fail before the first commits, the others can wait until one of those returns.
  Trusting that link later would need a proof that its peer is no memory image, and that proof is a commit.
- **Test.** `TestColdStartWaitsForADistantLinkThatIsConnecting` failed before, and has the mutant "cold start waits for no distant link". `TestColdStartAtDistantSitesCompletesBesideAOneWayLink` shows that the longer wait lets no attempt time out.
  `TestKnownIssueLinkThatWasBrokenDuringAColdStartPreventsTheSecondElection` is expected to fail.
- **Cost.** A cold start takes 1 s longer if a link between two voters works in only one direction.
