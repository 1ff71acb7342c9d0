# The SSH and PostgreSQL recipes

## Problem

`exec` needs the subject before its command starts, and `sshd` learns it only later. The first recipe therefore nested two servers: the engineer logged in to an outer
one as `root` with a forced command, which ran `sshd -i` under `exec`. Its one test showed that access ended, on a host without any rules of its own. On an ordinary host:

- The inner `sshd` ran on pipes and saw no address, so `DenyUsers user@ADDRESS`, `Match Address` and `from=` did not match.
- The outer one ran without PAM, and then refuses an account whose password is locked, as that of `root` usually is.
- `exec` ends all descendants when its command exits, so a logout killed background jobs.

## Options

Only the last was built. The verdicts on the others are from reasoning.

| Option | Verdict |
|---|---|
| Keep both servers, and give the outer one the host's configuration | It would refuse by address, but a `Match Address` block that restricts forwarding still misses the inner one. |
| One listening `sshd`, and a PAM hook that kills the connection's process | A daemon is reparented to init, and escapes. |
| The same, with a cgroup or a logind session | `pam_systemd` moves the process to a cgroup of its own, so this depends on the order of modules and on logind. |
| `SshdSessionPath` naming a wrapper | Debian 12's OpenSSH 9.2 has no such setting. |
| `sshd -i` on the accepted socket, under a supervisor that a PAM hook tells the subject | Chosen. There is one server, no login as `root`, and no client setting. |

The price is that systemd's limits replace `MaxStartups` and the penalties for each source, and that each connection starts two `grantd` processes before it has authenticated.
They connect to the cluster only at `admit`.

The hook is an `account` rule, because `auth` rules do not run for a public key. A missing rule would admit everybody, so the wrapper verifies the PAM file and `sshd -T` for
each connection, and `supervise` ends a command that nobody has admitted. A listening `sshd` that is left running has no supervisor, so `admit` refuses its logins.

A signal to `supervise` ends the whole tree. If it were only relayed, stopping the unit would end `sshd`, wait for the background jobs, and then kill
their supervisor, while the jobs continue in the cgroup of their login.

## PostgreSQL

PostgreSQL tells PAM the role and the address, but not the database. The first recipe checked one configured resource on a line for `all` databases, so a grant on `db/orders`
opened `payroll`. The backend's process title has the database, but names can contain the spaces that separate its fields. The PAM service is chosen by `pg_hba.conf`
and not by the client, so each database now has a line and a service. `all` does not match physical replication either, which therefore fell through to the server's later rules.
