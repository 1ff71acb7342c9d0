# The console showed refused access as working, and the reverse

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A denied grant had a countdown, and its request "works at every site". My access omitted grants to everyone. A release reported no access although a conditional grant allowed.
- **Cause.** These pages read only the records of grants.
- **Fix.** The caller's grants are compared with its effective access, and those of others with the rules and conditions that it may read. My access lists the grants to everyone. A release looks up all grants.
- **Cost.** Two more reads for a list of grants, and up to 20 explanations if some are refused.
- **Test.** `TestPagesAccountForPoliciesAndPeople`, `TestGrantedRequestNamesTheRuleThatDeniesIt`, `TestReleaseNamesConditionalGrantsAndGrantsToEveryone`, `TestPolicyPagesInChromium`
