terraform {
  required_providers {
    grantd = { source = "polaris.example/polaris/grantd" }
  }
}

resource "grantd_group" "payments" {
  name        = "payments"
  description = "The payments team"
  admins      = { subjects = ["user:lead"] }
}

resource "grantd_membership" "alice" {
  group   = grantd_group.payments.name
  subject = "user:alice"
  ttl     = "720h"
}

resource "grantd_action_set" "deployer" {
  name    = "deployer"
  actions = ["read", "deploy"]
}

resource "grantd_condition" "mfa" {
  name       = "mfa"
  expression = "context.mfa == true"
}

resource "grantd_grant" "services" {
  group       = grantd_group.payments.name
  action_sets = [grantd_action_set.deployer.name]
  resource    = "services/payments/**"
  condition   = grantd_condition.mfa.name

  delegation_depth = 1
  expires_at       = "2100-01-01T00:00:00Z"

  depends_on = [grantd_deny_rule.freeze]
}

resource "grantd_deny_rule" "freeze" {
  name        = "freeze"
  action_sets = [grantd_action_set.deployer.name]
  resource    = "services/*/prod"
  expires_at  = "2100-01-01T00:00:00Z"
}

resource "grantd_entitlement" "database" {
  name               = "payments-db"
  resource           = "db/payments"
  actions            = ["admin"]
  requesters         = { stored_groups = [grantd_group.payments.name] }
  approvers          = { subjects = ["user:lead", "user:bob"] }
  required_approvals = 1
}

resource "grantd_role" "controller" {
  role    = "issuer"
  subject = "svc:controller"
  scopes  = [{ resource = "db/payments/**", max_ttl = "12h", name_prefix = "payments." }]
}
