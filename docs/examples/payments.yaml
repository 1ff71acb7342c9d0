owner: payments
default_ttl: 30d

groups:
  - name: payments
    description: The payments team
    admins: {subjects: "user:lead"}
  - name: on-call

action_sets:
  - name: deployer
    actions: [read, deploy]

conditions:
  - name: mfa
    expression: context.mfa == true

memberships:
  - group: payments
    subject: ["user:alice", "user:bob"]
  - {group: on-call, subject: "user:bob", ttl: 7d}

grants:
  - {group: payments, action_sets: deployer, resource: "services/payments/**"}
  - {group: payments, actions: write, resource: "ledger/**", condition: mfa}

deny_rules:
  - name: freeze
    actions: deploy
    resource: "services/*/prod"
    except_groups: on-call
    ttl: 3d

entitlements:
  - name: payments-db
    resource: db/payments
    actions: admin
    requesters: {stored_groups: payments}
    approvers: {stored_groups: on-call}
    required_approvals: 1

roles:
  - {role: checker, subject: "svc:gateway"}
  - role: issuer
    subject: "svc:controller"
    scopes: [{resource: "db/payments/**", max_ttl: 12h}]

tests:
  - {subject: "user:bob", action: deploy, resource: services/payments/prod, expect: allow}
  - {subject: "user:alice", action: deploy, resource: services/payments/prod, expect: DENIED_BY_RULE}
  - {subject: "user:alice", action: deploy, resource: services/payments/prod, after: 4d, expect: allow}
  - {subject: "user:alice", action: write, resource: ledger/2027, context: {mfa: true}, expect: allow}
  - {subject: "user:alice", action: write, resource: ledger/2027, expect: deny}
