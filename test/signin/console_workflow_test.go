//go:build integration

package signin

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

func testBundleLifecycle(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.openPage("entitlements?search=" + name)
	s.clickAndLoad("header .primary")
	s.submitValues("name", name, "resource", "db/orders/**", "actions", "read, write", "requesters.subjects", s.subject,
		"additional_resources", "login ssh/orders\ndeploy k8s/orders", "description", "Everything for an incident")
	s.requirePage("entitlement-form", "Approvers:")
	s.submitValues("required_approvals", "0")
	s.requirePage("entitlement-list", "1 entitlement", "ssh/orders")

	s.openPage("request")
	s.waitUntilTrue(`document.activeElement.name === "search"`)
	s.submitValues("search", "K8S "+name)
	s.requirePage("request-search", "1 entitlement")
	s.clickAndLoad(".tile")
	s.submitValues("ttl", "5m", "justification", "INC-4711")
	s.waitForCount("#grants time", 3)

	s.openPage("request?resource=ssh/orders&entitlement=" + name)
	s.requireValue("actions", "login")

	s.openPage("entitlements/edit?entitlement=" + name)
	s.runAsAdmin(s.t, "entitlement", "update", name, "--max-ttl", "1h")
	s.submitValues("max_ttl", "2h")
	s.requirePage("entitlement-conflict", "was changed while the form was open")
	s.openPage("entitlements/edit?entitlement=" + name)
	s.submitValues("max_ttl", "2h")
	s.waitForText(".notice", "updated")
	s.requireCheckReason(s.subject, "k8s/orders", "ALLOWED")
	s.clickAndLoad(`a[href$="/extend"]`)
	s.requirePage("extension", "ssh/orders")
	s.submitValues("ttl", "2h")
	s.requirePage("bundle", "Access extended")
	s.waitUntilTrue(`[...document.querySelectorAll("#grants time")].every((time) => /^1:5\d:\d\d$/.test(time.textContent))`)

	s.clickAndLoad("#grants .danger")
	s.submitValues()
	s.requirePage("released", "released by "+s.subject, "requested 2")
	s.requireCheckReason(s.subject, "k8s/orders", "REVOKED")
	s.clickAndLoad(`a[href$="/repeat"]`)
	s.submitValues()
	s.requireRequestStates([]string{s.subject}, "EXTENDED RELEASED ACTIVE")
	s.clickAndLoad("#requests .more a")
	s.clickAndLoad(`#events a[href*="request?"]`)
	s.requireValue("justification", "INC-4711")

	s.openPage("entitlements?search=" + name)
	s.clickAndLoad("td .danger")
	s.submitValues()
	s.requireCheckReason(s.subject, "k8s/orders", "REVOKED")
}

func testRequestFailures(s *consoleSession) {
	name := newUniqueName()
	creation := []string{"entitlement", "create", name, "deploy", "db/**", "--requester", s.subject, "--break-glass"}
	s.runAsAdmin(s.t, creation...)
	s.openPage("request?entitlement=" + name)
	s.submitValues("resource", "db/orders", "ttl", "2h", "justification", markup)
	s.requirePage("request-refused", "Duration: 2h is more than the entitlement's maximum duration 15m.")
	s.waitUntilTrue(`document.activeElement.name === "ttl" && !document.body.innerText.includes("PERMISSION_DENIED")`)

	s.runAsAdmin(s.t, "entitlement", "revoke", name)
	s.submitValues("ttl", "5m")
	s.waitForText("#failure", "does not exist")
	s.runAsAdmin(s.t, creation...)
	s.submitValues()
	s.requirePage("request-replaced", "was replaced")
	s.requireRequestStates([]string{s.subject}, "")
	s.submitValues()
	s.waitForText(".notice", "Access granted")
	s.waitForText("#grants", "break-glass", "db/orders", markup)
	s.openPage("?notice=granted")
	s.waitForCount(".notice", 0)
}

func testApprovalQueue(s *consoleSession) {
	requesters := s.createRequests(3)
	s.openPage("approvals")
	s.waitForText("#pending-count", "3")
	s.submitValues("search", requesters[1])
	s.requirePage("approval-search", requesters[1], "Requested (UTC)")
	s.waitForCount(".review", 1)
	approvalURL := evaluateScript[string](s.browser, `document.querySelector(".review").action`)
	s.clickAndLoad(".review .primary")
	s.requireValue("search", requesters[1])

	// A second submission reaches the server, as it does without the script.
	s.openURL(approvalURL)
	s.submitValues()
	s.waitForText(".notice", "Request approved")
	s.waitForText("#pending-count", "2")
	s.requireRequestStates(requesters, "PENDING ACTIVE PENDING")

	// An approver sees every part of a bundle.
	name := s.listRequests(s.t, requesters[1])[0].GetEntitlementName()
	s.runAsAdmin(s.t, "entitlement", "update", name, "--add-resource", "sudo=ssh/**")
	_, err := s.dialElevation(s.t, requesters[1]).RequestAccess(harness.NewContext(s.t),
		&pb.RequestAccessRequest{OperationId: client.NewOperationID(), Entitlement: name, AllActions: true, Justification: "incident"})
	harness.RequireNoError(s.t, err)
	s.openPage("approvals?search=sudo")
	s.waitForText(".review", "db/**", "ssh/**", "sudo")
}
