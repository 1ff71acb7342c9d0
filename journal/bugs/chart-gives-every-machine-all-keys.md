# The Helm chart gave every machine the private keys of all nodes

Found by a model that listed the limits in the documents of version 0.5.0.

**Symptom.** One compromised Kubernetes machine could act as every voter, every witness and every server.

**Cause.** The pods of a StatefulSet share one template, so all keys were in one Secret. A kubelet can read each Secret that one of its pods names, whichever container mounts it.

**Options.** They were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A Secret for each node, selected with `subPathExpr` | The template still names all of them. |
| A workload and a Secret for each node | Nothing orders the restarts, and the pods' DNS names change. |
| The pod reads its own Secret from the API | The pods share a service account, and a role cannot tell them apart. |
| A Job for each node copies its Secret to its volume | The Job can run on another node's machine, and cannot mount a volume that is in use. |
| The pod creates a key, to which `helm-values` encrypts | Each new volume takes two updates of the release, and an upgrade takes one for each pod. |
| The pod creates the node's keys | `init`, `node add` and a restore all need the public keys before a pod exists. |
| **The operator sends the keys to the pod's volume** | |

**Fix.** The values have only a digest of each node's keys. `deploy/helm/send-keys` pipes the keys through `kubectl exec` into a file on the volume that is named after that digest,
and `prepare-pod` waits for that file. A new digest causes the rolling update. Earlier files stay, so keys can be sent before an update, and `helm rollback` finds its own.
The chart refuses the values of version 0.5.0.

**Cost.** One more command after an installation, a rotation or the loss of a volume, which needs the permission to exec in the pods. The keys are on the volume, as they are on a VM's disk.
A machine that runs several nodes over time learns the keys of each.

**Test.** `TestReleaseWithSharedKeysIsUpgradedToIsolatedKeys` finds six nodes' keys on each machine under the chart of version 0.5.0, and one node's after an upgrade under load.
`TestReleaseServesThroughUpdatesAndRecoversFromLostVolumes` and `TestPodUsesOnlyTheKeysThatTheValuesIdentify` cover the rest. Test code takes the place of `kubectl exec`.
