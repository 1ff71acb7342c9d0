# The Helm chart

**Problem.** The earlier manifests needed `tar` through `kubectl exec`, and nothing could change a node's files afterwards. Pods had no temporary directory, and agents needed certificates.

## Placing nodes and ordering restarts

A node's site is fixed by `init`, and deleting a pod is a reboot, so the chart must both pin pods and restart them one at a time. The options were compared by reasoning, and only the last was built.

| Option | Pins a node to its zone | Restarts one at a time |
|---|---|---|
| A StatefulSet for each node or site | Yes | No. `helm upgrade` would reboot three or six voters at once. |
| The same with `OnDelete` and a hook that evicts | Yes | Yes, but it needs a Kubernetes client and a role. |
| One StatefulSet with spread constraints | No. Three voters of two declared sites could fail together. | Yes |
| **One StatefulSet, and claims of a StorageClass for each zone** | Yes | Yes |

The cost is that a deleted claim must come back through Helm. The StatefulSet's own template names a class that does not exist, so a pod waits instead of starting in a wrong zone.
`OrderedReady` cannot start a cluster, because no replica is ready alone. Under `Parallel`, an update restarts the last pod even if earlier ones are down, so [a hook](../bugs/rolling-update-costs-quorum.md) precedes it.

## Files

All pods share one template, so they share one Secret, which has only public files. An init container copies the pod's own files into memory, together with the private keys on its volume.
[A bug](../bugs/chart-gives-every-machine-all-keys.md) has the options for those keys.
Every change is therefore a rolling update, and a bad configuration stops after one pod.

## Founding

A volume without data opens as a lost disk, and only `prepare-pod` can make it a founding one. `.Release.IsInstall` would permit that on every reinstall, and a boolean value would stay in stored values.
So the permission is a deadline one hour ahead, which `helm-values` refuses to issue after `confirm-disks`. That command and the CA key remain necessary in any case.

## Service account tokens

The `oidc` section has one issuer, which people need. A TokenReview would put the API server on the path of every new connection. So `service_account_issuers` adds verifiers of the same
kind as that for sign-in, selected by the token's issuer. By default the chart's replicas read the keys from their own API server, and take the issuer from their own token.
The token of a deleted pod stays valid until it expires.

## Results

`test/helm` runs the real control plane. One run made 52,520 checks through two agents and 2,626 writes during a rolling update, a drain and the loss of a volume. None failed or was wrong.
It found one bug that `helm lint` and a first installation miss: `parameters: {}` in a StorageClass made every upgrade fail, because server-side apply takes it for a change of an immutable field.

No real kubelet was tried. It needs a container runtime, and changes kernel settings of the whole machine.
