package migration

// PutNodePromotesSixthVoter lets PutNode make a check replica the sixth voter. Before it, the set of voters is fixed.
var PutNodePromotesSixthVoter = newRule(Format5, "PutNodePromotesSixthVoter")
